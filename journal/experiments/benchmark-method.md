# How the benchmarks generate and verify load

## Problem

The headline figure is a tail latency, and every answer must be verified. The generator has to be
cheap, must not hide its own delays, and its results from many machines must merge.

## Decisions

- **No stored copy and no checksum list.** Bytes are a function of (file seed, sequence number), and a
  record starts with its encoded sequence. The expected state of a file is a write count plus the
  writes that were not acknowledged. One parser verifies logs, whose appends land in any order, and
  sequential files. It is also what makes a later read-back on another machine possible.
- **One histogram per second and operation.** Phases are ranges of seconds, computed afterwards, so
  `bench merge` can cut a run at the times when faults were injected from outside. Debian 12 packages
  HdrHistogram only for Go and Java; the sparse log-linear histogram here is 60 lines.
- **Healthy and slow phases alternate** within one run, because the speed of a shared machine drifts
  more than the 25% that is to be measured.
- The verifier is tested against an in-memory target with eight planted faults: a lost, duplicated,
  corrupted or torn write, a visible refused write, a false `file_gone`, a write after a delete, and a
  file that reappears.

## What went wrong

**The first generator was not open loop when it was busy.** It slept before every arrival, also
one that was already due, so it started one arrival per iteration of the event loop. With 300 clients
on one thread at 2,000 writes/s it fell more than 5 s behind, stopped at the end of the phase, and
reported no writes, no errors and exit status 0. Now due arrivals start without a suspension, all
that were due before the stop are issued, and a run in which every write fails exits with status 1.

**That thread was busy with TLS handshakes**, not with the generator: 63% of its samples were in
libcrypto, with big-number routines on top. The machine's OpenSSL configuration listed P-384 first
(`openssl speed`: 874 operations/s, against 23,344 for X25519). The transport now selects X25519.
Clients also connect, eight at a time per thread, before the clock starts. The 300 clients took 233 MB.

**A statistical test of the mix failed under load.** It measured a short, unseeded run. The model is
now sampled from a fixed seed in a unit test.

## Known bias

In `bench cleanup` the 2,000 scratch writers add 1,000 writes/s to the baseline and disappear during
the cleanup. That flatters the latency ratio unless `--rate` is much higher than that.

The comparison in `docs/performance.md` is of `926c6ff` against `c82f929`, which is 0.3.0.

## Further details of 0.6.0

By default the process runs `--clients` independent clients, each with its own session, connections
and segments, on `--threads` event loops. Their read caches share 1 GiB. With `--mount` it makes
`O_DSYNC` system calls in any POSIX directory instead; several `--mount` options must show the same
namespace.

Another client reads `--read-fraction` of the caches and frames as soon as they are finished. It follows
`--tail-fraction` of all files while they are written, with a read about every 0.5 s.

`--slow-percent` delays the disk or the network of that share of the nodes by 100 ms to 2 s, and
draws other nodes every 3 s. It needs the node key and nodes with `allow_fault_injection`, as in a
local cluster. To add a dead node, kill one yourself during the run.
A file that stays unreadable for 10 s is a failure. With `--retention`, files are verified just
An append that arrives before its log exists, as with `--warmup 0` or after a client crash, waits for the
creation. `write` includes that wait and the creation's errors; `write_call` has neither.
`--steal-percent` adds pauses of 10 to 60 ms to all nodes. `--system-call-us` gives the requests and handshakes of metadata nodes a cost.
`--snapshot-interval` adds quotas and periodic snapshots, and prints their durations and failed rounds.
The operations `lookup` and `remove` read the `*.samples` files of `populate_namespace` from the standard input.

ThreadSanitizer for the Python module, after the commands in docs/testing.md:

```sh
# The interpreter needs the sanitizer's runtime; its children have their own.
LD_PRELOAD=$(clang-19 -print-file-name=libclang_rt.tsan-x86_64.so) /usr/bin/python3 -c \
  'import os, sys, pytest; del os.environ["LD_PRELOAD"]; sys.exit(pytest.main())' \
  tests/cluster/test_python_module.py -k 'not forked_child'
```
