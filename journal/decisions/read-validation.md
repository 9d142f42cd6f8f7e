# The cost of validating every read

[Read leases](read-leases.md) later replaced witnessed reads, extent hints, the reply limit and the pacer.

## Problem

Every read asks the file's partition, which took 515 µs. That capped 128 KiB calls at CephFS's rate, small
files at 1.1 times it, and 1,000 readers of one file raised write p99 2.8 times. Eight large readers reached
0.7 times CephFS. Caching the answer needs a lease, and so a clock or writers that wait, which P4 rules out.

## Where the time went

In a profile of repeated reads of one cached file, a validation cost the nodes about 1.3 ms of CPU time for
14 messages. 39% of the samples were in `sendmsg`, and 36% in waking or being woken, which on a virtual machine
means an interrupt to a halted core. The handler was not among the top 20 symbols. So the cost is hops and
messages, at 50 to 100 µs per hop.

| Program | Kernel requests | Validations | Shard reads |
|---|---|---|---|
| `open`, `read`, `close` of 13 KiB | LOOKUP, GETATTR, OPEN, READ, FLUSH, RELEASE | 2, and the data after them | 11 |
| Python's `read_bytes` | The same, 2 GETATTR, IOCTL, and a READ at the end of the file | 5 | 0 if cached |

Layouts are cached per segment, so a file needs no fetch. None of the validations can go: each `fstat` and
each `read`, also that at the end, may start after a write's acknowledgement. Nor can fewer than ten shards
supply a whole stripe. `FOPEN_NOFLUSH` would lose the notice that ends `fcntl` locks.

Profiles of the mount's loop after the changes, without polling, on a busy machine:

| Workload | `sendmsg` | Waking others, being woken | Copy to the caller |
|---|---|---|---|
| Cold small files, one process | 39% | 33%, 13% | Under 1% |
| Sequential 128 KiB calls | 38% | 30%, 11% | 10% |

## Changes, each by itself

An otherwise idle 32-vCPU machine, 18 local nodes, commit f08a412, with one switch changed. Small files: median
and range of three alternating runs. Transfers: one run, which proves little; see below.

| Setting | Cold small files/s, 1 process | 32 processes | `stat`, µs | Cached read, µs | `read_bytes`, µs |
|---|---|---|---|---|---|
| All | 484 (428-513) | 3,847 (3,601-4,182) | 383 (352-411) | 386 (366-388) | 2,342 (2,294-2,400) |
| No witnesses | 457 (446-469) | 3,981 (3,881-3,991) | 567 (492-571) | 730 (729-743) | 3,272 (3,210-3,441) |
| No extent hints | 462 (426-504) | 3,870 (3,618-3,952) | 380 (378-425) | 384 (348-402) | 2,230 (2,043-2,299) |

| Cold read, MB/s | All | `decoding_thread_count=0` | No witnesses |
|---|---|---|---|
| 1 x 4 MiB | 587 | 357 | 451 |
| 8 x 4 MiB | 1,698 | 677 | 732 |
| 1 x 128 KiB | 245 | 237 | 157 |

- **Witnessed reads** halve a validation. A smaller quorum is not possible: it must intersect every election,
  and elections must succeed with five of nine. Witnesses are not shared between clients, so they are only for
  serial readers, and a leader admits four.
- **Extent hints** overlap a small file's shard reads with its validation. The table cannot show it. Alternating
  between two mounts file by file, on a busy machine, the median was 2.34 to 2.44 ms against 2.70 to 2.80.
- **Decoding threads.** Checksums and the copy into the cache, with its page faults, were 34% of the mount's
  loop. Cancellation waits for a running job, so the output buffer needs no other owner.
  I took the table's 1,698 against 677 MB/s for their gain. The later comparison with CephFS gave 724 with them
  and 757 for version 0.1.0, so that row has two levels whatever the code, probably from the host's cache of the
  disk. What is shown: the loop fell from 0.7 to 0.4 cores at a higher rate, and together with the other changes,
  Python's 4 MiB reads rose from 966 to 1,517 MB/s and `get` from 910 to 1,271.
- **Shared read-ahead windows.** Eight windows of 32 MiB were the whole cache, and the first two took the whole
  budget for requests in flight. This has no switch and was not measured by itself.
- **Polling.** A serial reader wakes the mount for each kernel request and each response. In two alternating
  runs on a busy machine, polling for 200 µs after every event gave cached reads of 211 to 281 µs against 272 to
  458, `stat` 245 to 257 against 390 to 529, and 275 to 408 MB/s against 228 to 234 with 128 KiB calls. The
  loop then used 0.7 to 1.0 cores instead of 0.5 to 0.6. On a machine without idle cores that would slow the
  render jobs, so the mount checks the number of runnable threads first.

## One hot file

Under 1,000 readers the busiest node used 62% of a core, so the delay was not saturation. One barrier releases
every read that arrived during the previous round, and their replies, one `sendmsg` each and a quarter of the
nodes' samples, ran before the next input. A write passes through node loops about eight times.

Readers of a second cluster on the same machine take the same cores but share no loop. One run, write p99 in ms:

| Replies per iteration | Alone | Readers on a second cluster | On the same cluster | Reads/s |
|---|---|---|---|---|
| Unlimited | 7.2 | 10.0 | 44.3 | 56,900 |
| 4 | 8.1 | 11.2 | 14.1 | 75,500 |

Limits of 1, 2 and 4 could not be told apart on a busy machine.

**A fixed limit was a bug.** On a leader that is saturated with commits, an iteration takes milliseconds, so
four replies per iteration starved lookups: at twice the sustainable load, creates took 2.5 to 5 s. The limit
now grows with the iteration's duration.

**With that fix, the gain is not shown.** Three alternating runs gave a p99 of 40.7 ms (16.6-54.8), against 37.4
(32.0-52.2) for version 0.1.0. Either the 14.1 ms above was luck, or the reads' own time lengthens the iteration
and so raises the limit. On 20 cores of a shared machine, two runs each:

| Slots per iteration | p99 beside the readers, as a multiple of that alone | p50 |
|---|---|---|
| One per 50 µs (kept) | 5.0, 1.9; later 3.1, 1.9 | 1.7, 1.2; later 2.6, 2.1 |
| One per 250 µs | 1.4, 1.7 | 1.3, 1.4 |
| One per 50 µs beyond the first 1 ms | 3.4, 2.2 | 1.3, 2.0 |

One per 250 µs was not adopted, because it guarantees only 4,000 replies a second to all reads together.
`perf sched` also showed run queue delays of up to 15 ms with 14 of 20 cores busy.

### Timeline of the slow writes

On an idle machine, with 4 s for the readers to start, write p99 was 8.9 ms (6.7-10.2) alone, 10.1 (9.5-13.0) with
74,200 reads/s on a second cluster, and 40.7 (16.6-54.8) with 71,400 on the same one. A temporary build then logged
the stages of each write and every loop iteration over 2 ms, with nodes, readers and writers on separate cores.

| One run, 14 cores for the nodes | Alone | Beside 67,000 reads/s |
|---|---|---|
| Shard round, p50 and p90 in ms | 1.8, 6.7 | 3.4, 8.2 |
| Commit, p50 and p90 in ms | 1.6, 4.9 | 3.1, 7.3 |
| Node iterations over 2 ms, in 3 s | 4 | 447, of which 169 on one node |
| CPU time of a replica of the file's partition, two other runs | 22-48% | 51-80% |
| Its threads' time in the run queue, those runs | 2-9% | 34-49% |
| The same for the other nodes | 2-9% | 13-33% |

- **No single stage or iteration is the cause.** Both stages double, and the longest iteration was 6.6 ms. Only
  about a third of the long iterations' time was CPU time. Closed-loop readers keep nine loops runnable, so these
  wait for a core at each wakeup, and a write passes through them about eight times. Reordering replies within
  a loop cannot change that; only fewer reads can.
- **Connection setup.** The readers' generator was saturated with handshakes and first reads from 2.4 s to
  over 4 s after its start, which overlapped the measurement. The tool now waits 8 s.
- **Stalls of 20 to 30 ms with no CPU time** occurred in nodes and generators, also without readers. A process with
  several threads waits for an RCU grace period whenever its descriptor table doubles: in a test program, `dup`
  took 25 to 35 ms at descriptors 256, 512, 1024, 2048 and 4096. That the nodes' stalls were these is inferred,
  because the kernel has no kprobes. `main` now grows the table before it starts a thread. The effect of that on
  the p99 was not measured by itself.
- **The host.** Steal time exceeded 3 cores while a build ran on other vCPUs, and the p99 of a 4 s window without
  readers varied from 12 to 44 ms. Only cases that alternate within one run could be compared.
- Witnessed reads and hedges were not counted.

### Pacing one inode

`HotReadPacer` delays only the extent reads of an inode that 32 connections read, and only while the node commits
entries, so it cannot starve lookups. The delay precedes the barrier, where it is equivalent to network latency.
Releases are 4 ms apart, so that reads share wakeups. On tmpfs the write p99 beside the readers fell from 11.1 ms
(9.7-19.1) to 6.3 (5.7-8.4), and the reads from 22,200 to 9,200 a second; on the disk the ranges overlap.
 Readers with 100 ms pauses disturbed writes about
as much as closed-loop ones at a quarter of the rate, and pacing helped there at an almost equal rate, which
suggests that wakeups and barriers cost more than replies. Other rates and release intervals were not compared.

The first version of the test expected 1,000 reads/s from one node and got 2,580: the added delay made clients hedge
to other replicas. The retry budget bounds that, and the test now disables hedges.

Not done: `FileReader` never sets `known_version`, so each validation opens a RocksDB iterator. That was 3.7% of the
samples on the nodes' cores, against 10% for all sending. The `fstat` of a hot file is not paced.

### Pacing, with pinned cores

These figures are for the code of commit 710c983, and "unpaced" is commit a1679fd. The nodes had 13 cores, the
readers 3 and the writers 4, while other jobs ran on the rest of the machine. Signals stopped and continued the
readers every 2 s, so each run covers all three cases on one cluster. Latency is a write's shard round plus its
commit.

| Nodes' data | Readers | Write p50 ms | Write p99 ms | p99 ratio | Reads/s | Unpaced: p99 ms | Ratio | Reads/s |
|---|---|---|---|---|---|---|---|---|
| tmpfs | None | 1.5 (1.5-1.8) | 5.1 (4.6-7.8) | | | 5.5 (4.2-5.8) | | |
| tmpfs | Closed loop | 1.9 (1.7-2.3) | 6.3 (5.7-8.4) | 1.24 (0.74-1.82) | 9,200 (8,500-11,200) | 11.1 (9.7-19.1) | 2.3 (2.0-3.3) | 22,200 (20,300-23,600) |
| tmpfs | 100 ms pauses | 1.9 (1.5-2.3) | 5.7 (5.4-7.7) | 1.07 (0.73-1.67) | 5,100 (4,600-5,200) | 10.9 (9.1-13.9) | 2.2 (2.0-2.4) | 5,400 (5,000-6,100) |
| Disk | None | 4.9 (4.8-5.3) | 25.6 (25.3-46.3) | | | 24.7 (22.3-25.2) | | |
| Disk | Closed loop | 6.9 (6.0-7.6) | 24.5 (22.9-29.4) | 0.96 (0.49-1.16) | 7,900 (7,700-9,500) | 32.7 (24.1-33.3) | 1.3 (1.1-1.3) | 25,700 (23,700-29,800) |
| Disk | 100 ms pauses | 6.4 (5.6-6.5) | 25.4 (24.2-29.6) | 0.99 (0.52-1.17) | 6,000 (5,200-6,000) | 25.7 (25.0-30.1) | 1.1 (1.0-1.2) | 7,100 (6,500-7,100) |

The target for the ratio is 1.25. The medians meet it, but that does not establish it: one run on tmpfs gave 1.8,
ratios below 1 show the noise, and on the disk the p99 without readers is high enough to hide most of their effect.
On an idle machine with that p99 at 8.9 ms, and with the readers' connection setup partly inside the measurement,
the unpaced ratio was 4.6. Repeated there, pacing gave 1.8 against 3.6 (`docs/read-performance.md`), so the target is missed.

Pauses of 100 ms allow at most 10 reads a second per reader; the rates include the readers' start-up. Pacing raises
these readers' median latency from 2.5-4.1 ms to 11-14 ms. Connection setup, about 2 s for 1,000 new clients, is not
paced.

## Slow nodes

[stragglers.md](stragglers.md) blamed slow followers for a read p99 of 1.6 to 2.4 times the healthy one. A
temporary driver in the simulator attributed each read to the hedge that it needed: 100 production nodes, 4
readers of the night's record sizes, 25 sets of 5 slow nodes, about 10,300 reads for each of three seeds.

| Version | Healthy p99, ms | p99 at 5% slow | Hedged on a follower | Hedged shards, 256 KiB or more | Late witness |
|---|---|---|---|---|---|
| Witnesses after 8 reads | 1.10-1.12 | 1.84-2.47 | 17-27 | 46-74 | 40-43 |
| After 32 reads, and a spare shard | 1.09-1.11 | 1.33-1.45 | 17-31 | 8-11 | 0 |
| The same, validation on leaders | 0.91-0.93 | 1.18-1.21 | 0-3 | 8-11 | 0 |

So followers were the smallest of three causes, and one of the others was new. Reads of 256 KiB or more asked
for exactly ten shards, of which one is slow 40% of the time. They now ask for an eleventh while hedges win.

## Interfaces

Python's `read()` and `write()` of 384 MiB in one call ran at 399 and 334 MB/s on a busy machine, while 4 MiB
reads reached 1,253 and `put` 768. `read()` joined 64 MiB blocks, which faults in every byte three times, and
`write()` waited for one stripe at a time. They now use 4 MiB blocks in a growing buffer, and blocks that grow to
16 MiB. A small `get` or `put` is mostly process start: `quorumfs --version` takes 35 ms on that machine, half of
its samples in the dynamic loader. That was left alone.

## Checking the proof

With the witnesses' answers ignored, `ResponseFromADeposedLeaderIsDiscarded` failed, but 12 seeds of the
cluster simulation, the replication simulation and 70 s of partitions under the history checker all passed.
The stale window is only about 200 ms, and needs a client that reaches the old leader and has not yet seen the
new one. The replication simulation now cuts leaders from their followers only, and fails for 9 of 10 seeds.

Its new assertion that some read is witnessed then failed for seed 8: early faults had raised the client's
backoff to 8 s. Only a refusal by the leader now backs off that far.
