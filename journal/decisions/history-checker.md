# The history checker

## Problem

The simulation runs the production protocol code, but on a simulated disk and network, without the
kernel's caches, and its model reads version numbers from the system under test. The promises also need
a check from outside: real processes, only the public interfaces, and a model written from the
documentation. The checker was written, by a model, without reading the implementation, which was
opened later to plant the bugs.

## Decisions

**One search, small objects.** Each rule could have had a checker of its own (monotonic reads, append
prefixes, torn cells). A general linearizability search over a sequential file model covers all of them,
and also their combinations with truncation, rename and delete. It is exponential in the concurrency, so
the workload keeps objects small: a file is used for 2 s by 5 threads, and its path is never reused.
Clients derive the paths from the reference time and need no coordinator. Direct rules remain only where
they give a clearer message (`fencing`, `refused_visible`). A unit test compares the search with all
permutations on 400 random histories.

**Clocks.** A fixed bound on wall clock error would be tens of milliseconds, which hides most stale
reads, and would break when a test steps the clock. Each recorder instead samples one reference
monotonic clock 5 times a second, and each call is widened by the tightest nearby samples plus 0.1% of
drift. An uncertain order is never a violation.

**Stalls.** The development machine had load averages of 100 to 200 on 32 cores, and `status` measured
round trips of 0.5 s on loopback. There "2 failed nodes" is not true, since every node is slow. The
recorders log their own stalls, and failed writes beside 0.5 s of them are reported as excused: 9 and 36
in the first two long runs. The evidence for the availability rules therefore comes from the separate
machines, where none was excused. A later run on one machine
excused 315, all in one period of 30 s, when the host stalled for about half of the time.

**Partitions on one machine.** All processes share one loopback address, so nftables cannot tell them
apart by address. Each process gets its own group id, and connection tracking marks a connection with the
group id of its opener. This gives one-way rules between any two processes.

## What went wrong

- The first model bounded an unknown write by the *end* of the client's next call. A hand-made history
  showed that this allows the write to apply just after that call has read. The search now has an explicit
  order constraint.
- The search gave up after a million configurations on a valid history from the overloaded machine.
  Three reductions were added together, so their separate gains are unknown: a read that returned a cell
  fixes the offset of its append, cells that nobody read are all equal, and unknown renames that nobody
  read are dropped. The whole history then took 1.8 s. Giving up counts as a violation.
- **The first version missed the acknowledgement at 11.** No write fell inside the 3 s with 11 nodes.
  Every thread mixed reads and writes, and a read blocks for 10 s when the cluster is down. The first run
  on separate machines had the same weakness: 23 writes without a quorum, and 81 refusals in all. With an
  append-only thread per client, the second run had 3,421 and 9,400, and the planted bug gave 805
  `quorum` violations and 10 unreadable files on one machine.

## Planted bugs

| Bug | Checker | Simulation before, of 20 seeds | After |
|---|---|---|---|
| `required_shard_count` 11 | 4 `quorum` and 5 `unreadable` on separate machines | 0 | 15 |
| Storage journal written through the page cache, no sync | 21 `unreadable` after one power loss on all nodes | 12 | not repeated |
| No generation comparison | 4 `fencing`, 4 `linearizability` | 0 | 20 |
| Extent queries without a read barrier | 20 `linearizability` | 20 | not repeated |

The simulation missed two. It never asserted a refusal below the quorum, and it ended generations only
by unlink, which removes the inode, so the generation number was never what fenced a writer. It now
has a scenario with 11 nodes, and half of its deletes are recreations.

## Findings in the system

No run found a lost write, a wrong answer or a missed deadline. On the overloaded machine:

- `gc run` failed twice with `overloaded` and no failed node, because it gave up after three attempts of a
  background proposal. It now repeats a step until 30 s pass without progress.
- With that change, `gc run` did not end under load; it was stopped after 5 minutes. A compaction step that
  failed at a watermark had made progress, and its repetition included the segments of the epochs that had
  closed meanwhile. The step is now limited to the run's own epoch. The merge step has no such limit.
- `status` reported a lowest redundancy of 0 with no unavailable data, while leaders changed.
- One `backfill wait` after two nodes were replaced took about 3 minutes for 48 MiB. The groups were
  changing leaders every one or two seconds (terms above 140 after 5 minutes). That is the likely
  cause, but it was not confirmed. The wait was never as slow on the separate machines.

## Runs

The first two ran on 20 nodes, before the last protocol changes. `83b612b` follows those changes. On separate
machines, its two histories used one cluster of 18 nodes. There, a killed or paused node counts as failed until
3 s after its return.

| Commit | Machines | Faults | Calls | Acknowledged writes | Violations | Excused |
|---|---|---|---|---|---|---|
| Earlier | 26 | Power loss, kills, pauses, partitions, capped disks, packet loss, clock jumps | 278,748 | 96,658 | 0 | 0 |
| Earlier | 26 | Wiped and rolled-back disks, power loss, silent failures, an isolated client | 265,669 | 111,269 | 0 | 0 |
| `83b612b` | 26 | 2 leaders killed or paused, 7 times; 4 leaders, 4 times | 161,227 | 70,352 | 0 | 0 |
| `83b612b` | 26 | Power loss on 1, 2 and all nodes, 3 partitions, capped disks, 9 paused nodes | 186,249 | 74,058 | 0 | 0 |
| `83b612b` | 1 | All 20 scenarios | 231,908 | 78,855 | 4 `deadline`, see below | 2,931 |
| `83b612b` | 1 | The same seed, with `clock_jump` corrected | 196,428 | 68,323 | 0 | 4,055 |
| `1481917` | 1 | All 20 scenarios, seed 2, as the load average fell from over 100 | 315,874 | 120,362 | 0 | 4 |

`bench night` ran beside the recorders on the separate machines, and its final verification found no failure:

| Faults | Acknowledged writes | Errors other than `file_gone` | Longest write |
|---|---|---|---|
| 2 leaders | 302,676 | None | 0.402 s |
| 4 leaders | 166,022 | 79 `unavailable` | 1.125 s |
| Power loss and the rest | 375,506 | 40,530 `unavailable`, 449 `outcome_unknown` | 1.935 s |

**The 4 late writes came from the fault injector.** They took 3.4 s on one mount, which answered nothing from the
start of `pause_half` until the nodes continued. The first guess was a blocked log write, but the log showed that the
timers themselves had fired 2.4 s late. That mount was the only one that `clock_jump` had left with a negative
offset. libfaketime 0.9.10 applies its offset to absolute `timerfd_settime` times on `CLOCK_MONOTONIC` too, even with
`FAKETIME_DONT_FAKE_MONOTONIC`: in a test program, a 1 s timer was armed for 61 s at an offset of -60 s, and expired
at once at +3 s. So the mount's timers ran only when a message woke its loop. The scenario now moves clocks
forward and then back to 0. No rule changed. On the separate machines, which have no libfaketime, 9 paused nodes
delayed no write beyond 2 s.

## After the performance work

Large shards had lost their journal write, checkpoints synced their files in groups, and serial reads were validated
by witnesses. A model that had written none of that checked the promises again.

**The workload did not reach the new paths.** Its largest write was 700 KB, and rare. Its clients ran 8 threads
each, and only a client with at most 2 concurrent reads uses witnesses: on separate machines, three such mounts
counted 0 witnessed reads. Each client now also writes a stream of large appends, and a serial reader's mount
counted 10,676 witnessed reads in the same run. A mount with `-o writeback` was added too.

**A client that ignored its witnesses passed** `pause_leaders` and `isolate_leaders` (20,130 calls). An isolated
leader steps down at about the time when its successor is elected, and a client leaves a paused leader after at
most 50 ms. A stale read needs a leader and a client that have both missed the election. `stale_leaders` pauses both,
and resumes them while the leader is still cut off.

| Planted bug | Machines | Result |
|---|---|---|
| No sync after a direct write | 20 | 14 `unreadable` after 3 power losses on all nodes; `fsck` found 27 problems |
| No sync of a checkpoint's files | 20 | **Not found** in 3 power losses on all nodes. 9 tests of `storage_test` fail |
| An intent is reused after a checkpoint released it | 1 | `backfill wait` did not end after `kill_all`; `fsck` found 11 problems |
| Witnesses are ignored | 1 | 5 `linearizability` in `stale_leaders` |
| A lookup's extents are read without validation | 1 | 16 `linearizability` |
| No generation comparison | 1 | 31 `fencing`, 6 `linearizability` |
| Acknowledgement at 11 shards | 1 | 2,432 `quorum`, 27 `unreadable` |

The likely reason for the miss: these machines keep `O_DIRECT` data through a power loss, and the sync of the index,
which follows, commits ext4's journal and with it the files' sizes. A disk with a volatile cache was not available.

The separate machines had 2 cores each: 16 nodes, 3 with the clients, and one for the clock, audits and `bench night`.
A node counts as failed until 3 s after its return, or 6 s after a power loss on all nodes.

| Commit | Machines | Faults | Calls | Acknowledged writes | Longest write | Violations | Excused failures |
|---|---|---|---|---|---|---|---|
| `1100957` | 20 | Power loss on 2, 4 and 5 nodes, a client, and 4 times on all nodes; 2 or 4 leaders killed or paused 6 times, 3 of them with 20 ms more per round trip; 3 partitions, capped disks, a paused client | 276,442 | 100,691 | 1.902 s | 0 | 0 |
| `1100957` | 20 | Streams at 2.5 times the rate; 4 power losses on all nodes; 4,000 more writes/s for 10 s; packet loss | 93,636 | 36,215 | 1.901 s | 0 | 0 |
| `674fe3d` | 1 | All 26 scenarios | 401,906 | 146,273 | 1.901 s | 0 | 28 |
| `b1c8358` | 20 | As the first, with 5 power losses on all nodes, a mount with `-o writeback`, and 5,600 more writes/s for 10 s | 251,217 | 90,000 | 1.901 s | 97, see below | 0 |
| `b1c8358` | 1 | All 26 scenarios, seed 2 | 486,532 | 181,307 | 1.901 s | 5, see below | 18 |
| `b1c8358` | 1 | The same seed, later | 545,075 | 200,809 | 1.902 s | 0 | 0 |

- The 28 excused refusals fell within 2 s, while builds shared the run's 12 cores and successful writes took up to 1.5 s.
- **Overload gave `outcome_unknown` with no failed node** ([later runs](#after-the-priority-of-commits)). 16 generators on the nodes' own
  machines offered 5,600 writes/s. The median recorded write rose from 25 ms to 500-730 ms, and partitions 2 and 6 changed
  leaders; partition 2 went from term 25 to 29. Three recorded writes missed their commit deadline at that time, and
  the circuit breakers of two of those clients then refused 94 writes within 2 s. The generators had 669 `outcome_unknown`
  beside 45,668 acknowledged writes. Failures ended with the overload, and every verification passed. At 4,000 writes/s
  there was none. The congestion windows start unlimited, so they are the likely reason why a step of 512 new clients is
  not absorbed; that was not confirmed. `docs/guarantees.md` states the limit.
- The 5 `availability` violations on one machine were immediate refusals by one client's open circuit breaker. Two of
  its writes had just missed their shard deadline with 2 nodes paused, and were excused by 0.7 s of stalls; the refusals
  had 0.46 to 0.50 s. Other jobs saturated the cores, and the median write took up to 0.8 s before the pause began.
  The threshold was not changed.
- The overload's generators reported writes of up to 4.5 s (2.2 s at 4,000 writes/s). They ran with `--warmup 0`, where
  a log's first appends wait for its creation, and `bench` counts that wait. Creations took up to 5 s. `bench` does not
  record the two parts separately, so the evidence for the deadline is the recorders': none of their writes was late.

## The overload scenarios

A model that wrote neither the client nor its fix added them, before the fix.

**Which results are allowed.** P2 asks for success or a definite error within 2 s. Forbidding `unavailable` was considered,
since no node has failed. But it is as definite as `overloaded`, and neither a mount's errno nor Python's exception
class separates the two. It is counted instead, because `-o writeback` repeats only `overloaded`. A system that
refused everything would then pass, so `starvation` requires an acknowledgement for each recorder every 10 s: the time for
which `put` and `-o writeback` retry.

**When the overload ends.** The first version waited for the generator's exit. With the nodes on 3 cores, it exited 25 s after
its last arrival, because its creations and their writes kept the cluster saturated. So a collapse extended its own
allowance. The allowance is now at most one creation timeout. The recorders alone nearly saturated 3 cores (a median write
of 45 to 94 ms, against 12 to 20 ms on 6), so the nodes got 6.

The client and Raft of 0.2.0 fail all three scenarios, in one run each. No write was late, and nothing was excused.

| Scenario | Recorders: `outcome_unknown` | Longest time without an acknowledgement | Generator: acknowledged | `outcome_unknown` | `unavailable` | `overloaded` |
|---|---|---|---|---|---|---|
| `overload` | 18 | 15.1 s | 17,452 | 6,656 | 31,844 | 21,013 |
| `overload_kill_2` | 19 | 11.0 s | 15,103 | 4,473 | 37,032 | 17,010 |
| `overload_pause_2` | 20 | Under 10 s | 22,865 | 5,078 | 25,328 | 24,118 |

In `overload`, most unknown outcomes fell in the first 3 s. Most of the recorders' refusals came from the circuit breaker of a partition,
and they continued for about 10 s after the last arrival.

`bench` now reports `write_call` beside `write`. The longest of the generator's calls took 1.92 s, so its earlier reports of 4.5 s
are consistent with the wait for a log's creation. A new operation name needs no new format version, so old reports merge.

## After the priority of commits

A model that had not written `edc4414` checked the promises again. `ead9057` adds [the review's one fix](../reviews/safety-review.md#a-latency-spike-slowed-failover).
No history had a wrong answer or a late write, no failure was excused, and every violation fell in an overload.

### Separate machines

The 20 machines were laid out as before. The first history, of `ead9057`, has 340,526 calls and the faults that
`docs/testing.md` lists. A generator's interval with an unknown outcome counts as one violation, which gave 3.

| Overload of 10 s | Acknowledged | `overloaded` | `unavailable` | `outcome_unknown` | Longest call |
|---|---|---|---|---|---|
| 5,600 writes/s, 512 clients; `b1c8358` had 45,668 acknowledged and 669 unknown | 41,466 | 3,550 | 4,885 | 0 | 1.277 s |
| 11,200 writes/s, 1,024 clients | 19,622 | 38,912 | 28,313 | 0 | 1.393 s |
| 5,600 writes/s, 518 clients; 2 leaders lose power after about 4 s | 34,919 | 6,975 | 6,326 | 6 | 1.945 s |

- The 6 writes began at most 1.4 s before the first power loss, or up to 0.5 s after it. The recorders had no unknown outcome in an overload.
- Twice the offered load halved the acknowledged writes. The generators shared the nodes' cores, so this is not the cluster's own limit.
- `bench verify` found no failure in the generators' files, after the last power loss and with 2 nodes off. `fsck` found no problem.
- The background `bench night` reported 4 verification failures, all `unavailable`. It reads files throughout the run, and their
  segments date from about 20 s, its retention, before the outages of 5 and of all nodes. At the end, `get` read all 4 with 4 nodes off; their bytes were not compared.
- A second history tested whether the new classes let metadata requests starve shards. 512 clients kept 2,048 calls of `bench namespace` in
  flight for over 55 s. None of the recorders' or the background's writes was refused. The generators were interrupted before they finished.

### One machine

The runs had 20 of 32 cores. Builds and sanitizer tests used the others during at least the first four rows. Each cell is the
generator's `outcome_unknown` and acknowledged writes, of about 90,000.

| Commit | Run | `overload` | `overload_pause_2` | `overload_kill_2` | Recorders' violations |
|---|---|---|---|---|---|
| `edc4414` | All 29 scenarios, seed 2; 580,391 calls | 3; 14,555 | 16; 10,546 | 0; 18,848 | `starvation`, 10.2 s |
| `ead9057` | Seed 1 | 226; 18,785 | 6; 16,760 | 178; 9,447 | |
| `ead9057` | Seed 2 | 0; 19,309 | 65; 16,882 | 90; 13,235 | `starvation`, 12.4 s; 1 `definite_result` |
| `ead9057` | All 29 scenarios, seed 2; 629,274 calls | 162; 14,860 | 16; 12,811 | 94; 13,925 | `starvation`, 10.1 s; 1 `definite_result` |
| `edc4414` | Seed 3 | 22; 20,853 | 35; 27,307 | 20; 20,851 | |
| `ead9057` | Seed 3 | 0; 25,604 | 9; 12,236 | 58; 10,456 | |
| `edc4414` | Seed 4 | 0; 22,690 | 0; 21,895 | 38; 15,994 | |
| `ead9057` | Seed 4 | 8; 24,844 | 7; 13,648 | 331; 17,607 | `starvation`, 12.5 s |
| `edc4414` | Seed 5 | 23; 19,395 | 7; 31,482 | 364; 19,750 | `starvation`, 10.1 s; 2 `definite_result` |
| `ead9057` | Seed 5 | 5; 22,190 | 122; 37,770 | 129; 18,101 | 2 `definite_result` |

0.2.0 had 4,473 to 6,656 in each scenario, so unknown outcomes are rarer by a factor of about 60, but **the scenarios still fail**.
No rule was changed.

- Most unknown outcomes come in bursts: in the first two seconds, around the failure of a leader, and at an election with no failed node.
  During the 226, a leader lost its term 2, and its successor won term 4. Why it lost the term was not found.
- The first rows suggested that `ead9057` was worse than its parent, so the last six alternate them. They have 509 and 669 unknown
  outcomes (medians of 22 and 9), and 200,217 and 182,456 acknowledged writes. The spread between runs is larger than either difference,
  so a cost of about 10% is neither shown nor excluded.

## Two wrong redundancy reports

Each has a test in `backfill_test.cpp` that failed before `83b612b`.

- After `admin restore --allow-expired`, `backfill wait` succeeded for a referenced segment with no shard on any
  node. The check asked the reverse indexes only about ranges that some node held, and then sealed the segment as
  empty. It now asks about an unsealed segment with no shard too. Asking before every seal would also find a lost
  range beside complete ones, but costs a query of all partitions for every segment; `fsck` finds that case.
- The lowest redundancy counted stripes in flight. A range of an open segment now counts below 12 only if the
  previous check saw it, or if fewer than 12 nodes answered. Lost shards of a newer range are reported one check later.

## The storage model test

Its runs with injected corruption had been relaxed to accept any range that was ever sent, because a
crash can undo the drop of a damaged block. That keeps the promises: a range has one value for ever, every
read is compared, and a corrupt disk counts as a lost node. But it was weaker than necessary. A node that
discarded everything after one flipped bit passed, and no mode checked that a deletion lasts.

A drop can be undone only if it is not durable yet, or if its journal record is itself corrupt. The test
now waits for a group commit after verifying, and has a mode that corrupts fragments only. That mode has
the strict upper bound and the usage total, and may lose one block per flipped bit. With an intact journal,
an acknowledged deletion must survive a crash. The relaxed bound remains for journal corruption. 600 seeds
of each mode pass.

## After the reports of saturation

A model that had not written them reviewed `7066fe0..3dfc8c4` and checked the promises again. No history had a wrong answer or a late write.

**The review** found one defect. At the poller's smallest scale one event fills an iteration, so a blocking wait never ended the
backlog, and a nearly idle node kept reporting saturation. `29c1fb2` fixes that. Of 20 mutations, 5 passed the overload tests,
and `c88f942` adds tests for the first four:

- Two made clients ignore the flags of shard responses. `ReportsOfStorageNodesShortenTheirQueue` caught both before it moved to
  nodes with both roles, and neither afterwards. `TwoSaturatedStorageNodesDelayNoWrite` is as strict as before.
- One refused a commit at its send deadline although it had been sent, which is a wrong answer. Another set no send deadline.
- One keeps the poller's scale from one backlog to the next. It still has no test.

**One machine.** Each cell is the generator's `outcome_unknown` and acknowledged writes. The host took 15% of the processor time in
one sample. A light rehearsal of scripts, on 3 cores for 40 s, overlapped the start of the first row's `overload_pause_2`.

| Commit | Run | `overload` | `overload_pause_2` | `overload_kill_2` | Recorders' violations |
|---|---|---|---|---|---|
| `3dfc8c4` | All 29 scenarios, seed 2 | 0; 620 | 0; 2,691 | 0; 2,204 | `starvation`, 11.7 s |
| `3dfc8c4` | Seed 1 | 0; 3,801 | 0; 3,363 | 0; 1,728 | |
| `3dfc8c4` | Seed 2 | 0; 1,828 | 2; 2,958 | 0; 1,442 | `starvation`, 12.5 s |
| `3dfc8c4` | Seed 3 | 9; 2,552 | 0; 1,715 | 2; 2,408 | `starvation`, twice 10.1 s |
| `3dfc8c4` | Seed 4 | 0; 2,396 | 0; 1,891 | 50; 1,416 | 1 `definite_result` |
| `3dfc8c4` | Seed 5 | 0; 1,297 | 0; 3,882 | 0; 1,927 | `starvation`, 10.6 and 11.4 s |
| `c88f942` | All 29 scenarios, seed 2 | 0; 1,749 | 0; 3,490 | 0; 1,905 | |

60 of the 63 unknown outcomes fell in an overload's first two seconds, before any node failed. The six runs after the poller's fix
had no violation, but they are too few to credit the fix.

These rows have a tenth of the acknowledged writes of `ead9057`. To separate the machine from the code, `overload` alternated with 0.3.0:

| Seed | 0.3.0 | `29c1fb2` |
|---|---|---|
| 1 | 11; 10,689 | 0; 1,438 |
| 2 | 59; 6,813 | 0; 4,772 |
| 3 | 57; 8,467, and one `starvation` | 0; 2,660 |

So the machine was slower, and **the definite answers cost two thirds of the acknowledged writes** of this overload.

**Separate machines**, with `29c1fb2`. `docs/testing.md` has the history. A fault lasted until 1.5 s after `status` was healthy, or 6 s for the partition.

- All 239 unknown outcomes began within a second of the partition or of a power loss on all nodes.
- The second overload was meant to lose two leaders, but one of them had just handed over its partition.
- The 261 refusals after it coincide with leader changes in three partitions, during which writes took up to 0.63 s. The likely
  cause is that windows stay limited until 10 s have passed without congestion. That was not confirmed.
- In both overloads, fewer than 500 writes were acknowledged in the fifth second, and about 5,000 per second near the end.
- Right after `backfill wait` had succeeded, `status` showed 2.6 KiB of debt and a lowest redundancy of 10. 20 s later it showed none and 14.
  Two nodes had just returned, so the first report was probably old.
- The run stayed in its first epoch, so reclamation was checked only on one machine.

## After deferred requests

A model that had not written the code checked `8a566b9` on one machine, and reran nothing. [The tables below](#histories-of-030) have the 27 runs: seeds 730419, 84101 to 84109,
84201 to 84209, 85101 to 85104 and 85201 to 85204. The full run's 13 unknown outcomes were in `kill_all`, `pause_half` and `one_way_partition`, which allow them.
The longest gap between a client's acknowledged writes was 8.8 s, against the limit of 10.

The host acknowledged 11,000 to 21,000 generated writes per run, about five times as many as in the previous check, and `41cc477` also passed six such runs on it.
So these runs alone do not show the gain; [those with stolen processor time](overload.md#each-change) do.

Its own checks:

| Check | Result |
|---|---|
| Writes under `flock` in an overload | No lock was lost in 1,903 competing attempts, and all 48 files held exactly the acknowledged appends |
| Rename, move, replacement, `rmdir` and `chmod` of directories under readers: 848 trials, some with paused leaders | No read that began after the call had returned saw the old state |
| The old state after another client saw the new one, during the call | Library: 0 of 427. Mount, with other clients reading continuously: 0 of 160. Mount, with no other client: 34 of 130, for at most 4.2 ms. Mount, with one 1.35 s earlier: 7 of 131, all moves that took 0.8 to 2.6 s |
| `rm -r` of 211 directories on a mount | 2.2 s alone, 4.3 to 4.8 s right after another mount's walk, and a second per directory while that walk repeats |

It has no evidence for power loss, several machines, or refusals later than 6 s after an overload.

The simulation passed 300 seeds from 43000. ThreadSanitizer reported nothing in 756 tests, which ran beside that simulation. One of them failed:
`ScanOverDeletedKeysDoesNotWaitForAStalledWrite` needs two scans to end within a stall of a few seconds on the real clock, and the stall ended first.
Its code has not changed. Nodes and clients of `41cc477` and `8a566b9` ran a verified load together in both combinations.

## Histories of 0.3.0

| Commit | Machines | Faults | Calls | Acknowledged writes | Longest write | Violations | Excused |
|---|---|---|---|---|---|---|---|
| `8a566b9` | 1 | All 29 scenarios with `--load 500 --seed 730419` | 662,270 | 232,801 | 1.901 s | 0 | 0 |
| `29c1fb2` | 48 | Power loss on 2 storage nodes, on 4 leaders, and 3 times on all nodes; 2, 3 and 4 leaders paused; a partition; 2 capped disks; 2 overloads | 508,423 | 201,092 | 1.904 s | 15 `availability` | 0 |

The 48 virtual machines were 9 metadata nodes with 2 cores, 30 storage nodes with 1, 8 client machines with 3, and the clock.
The clients ran 4 mounts, 4 libraries, 2 serial readers and `bench night` at 3,000 writes/s. Two audits read every file of the
history: with 2 storage nodes still off after the last power loss, and with 4 off after `backfill wait`. With those 4 off,
`bench verify` found no failure in the generators' files, and `fsck` afterwards found no problem.

In each overload there, 1,520 new clients offered 40,000 writes/s for 15 s, with the metadata nodes confined to one core.

| Overload | Acknowledged writes/s | `overloaded` | `unavailable` | `outcome_unknown` | Longest call |
|---|---|---|---|---|---|
| Alone | 3,697 | 271,464 | 117,260 | 0 | 1.254 s |
| Power loss on a leader and a follower | 2,701 | 282,073 | 122,567 | 0 | 1.473 s |

The 15 violations are 261 `overloaded` results of the background load, 9 to 15 s after the second overload's generators had
exited. No node had failed, the metadata nodes were still confined, and leaders were changing.

On one machine, with 32 virtual cores on a shared host, `8a566b9` ran the overload scenarios two at a time on 16 cores each. The generator attempts
about 90,000 writes per run. No run had a violation or an `outcome_unknown`.

| Scenario | Runs | Generator: acknowledged | Longest write |
|---|---|---|---|
| `overload` | 6 | 14,667 to 20,946 | 1.165 s |
| `overload_kill_2` | 6 | 11,298 to 17,756 | 1.231 s |
| `overload_pause_2` | 6 | 11,004 to 18,527 | 1.298 s |
| Variants that kill or pause two partition leaders | 8 | 12,690 to 19,619 | 1.350 s |

- `starvation` then allowed 10 s, and exempted `-o writeback`. In 3 of these 26 runs, a writeback mount gave up with `EIO` after its 10 s of retries.
  In the variants, 6 of 48 additional writers of one file each were refused for 10.6 to 11.5 s.
- **Slower nodes still failed.** With a real-time process taking 20% of each of the nodes' cores, goodput is that of a busy shared host, and 3 of 12 runs failed:
  two with one refusal outside the overload, and one with `starvation` of up to 14.2 s. With 30%, 3 of 6 runs had 1 to 8 such refusals.
  With 33%, a build shortly before `8a566b9` had 3 unknown outcomes in one of 12 runs.

## The check of 0.4.0

This check is model-labelled, by a model that wrote none of the changes. No history had lost or wrong data.

### Histories

Each run had the 26 scenarios without overload, `--network-faults` and `--load 300`. Other work shared its 16 cores, at load
averages of 80 to 220. Seed 700002 ran on tmpfs. A late write is excused if its client was paused or stalled.

| Commit | Seed | Calls | Acknowledged writes | Longest write | Violations | Excused: failed, late |
|---|---|---|---|---|---|---|
| `efe7bb0` | 700001 | 241,860 | 71,695 | 1.902 s | 103 `availability` | 348, 5 |
| `efe7bb0` | 700002 | 213,278 | 66,281 | 1.902 s | 18 `availability` | 49, 5 |
| `80de238` | 700003 | 342,442 | 109,114 | 1.907 s | 0 | 1, 4 |
| `1cfe1b0` with the fix below | 700001 | 360,073 | 111,787 | 1.915 s | 0 | 1, 4 |
| The same, with write leases | 700005 | 343,991 | 113,115 | 1.902 s | 0 | 2, 3 |
| `4d86b8f` | 700006 | 471,528 | 150,071 | 1.907 s | 2 `availability` | 1, 1 |

**The 121 violations of `efe7bb0` were two bursts of immediate refusals, by one client each.** The machine was saturated, and a write failed with
`overloaded`. Its query for a deleted file then timed out, which the client took for an unreachable partition. It refused all writes
to that partition until a probe succeeded, which took 5.1 s in the first burst. Since `8d019f6`, the query of an overloaded write
does not count. `LateQueryOfAnOverloadedWriteLeavesTheCircuitBreakerClosed` failed first, with the histories' error. The later runs
do not show the fix's effect: their machine was less busy, and `80de238` passed without it.

**The 2 violations of `4d86b8f` were appends to a deleted file that got `EIO` instead of `ESTALE`,** against P3. Nothing was written.
Both followed a transfer from the file, so the first guess was the page cache, but about 100,000 appends to deleted files, with and
without transfers, did not reproduce it. What mattered was the transfer's `fstat`. An append of 2 cells had failed at the kernel's size of
131 cells, `fstat` raised that size to 133, and the mount took the next asynchronous append for a further part of the failed call.
A failed synchronous call now has no further parts. `test_aio_append_is_no_part_of_an_earlier_failed_write` failed first. No history was
recorded after this fix.

`gc run` took 126 s in the first run, while leaders changed 27 times. Its cause was not isolated.

| Promise | Evidence in each history | Not covered |
|---|---|---|
| P1: 12 shards before the acknowledgement | None of at least 964 writes without a quorum succeeded | Power loss |
| P1: any 2 losses, and any 4 after backfill | The audits of `wipe_2`, `wipe_4`, `rollback` and `corrupt`, and the final one with `fsck` | The 10 minutes without `backfill wait` |
| Reported health | None; two reproduction scripts cover `status` | The dashboard and metrics |
| P2: a definite answer in 2 s | No `deadline`, `definite_result`, `refused_visible` or `hung` | Overload, `no_space`, `-o hard`, writeback's 12 s |
| P2: success with 12 nodes | The violations above | |
| P3: fencing, and open files | None of at least 3,748 writes after a delete succeeded. No `resurrection` or `open_file_lost` | Files that stay open for long |
| P4: one order, and directory changes | At least 63,755 reads were linearizable and byte-exact | Mappings |
| Locks | No `mutual_exclusion` in at least 1,983 changes under a lock | Restores |
| Clocks | `clock_jump` | Suspension |

### Simulation and reproduction scripts

`efe7bb0` passed 51 simulation seeds between 700000 and 700054, and `80de238` with the stricter model passed 6 from 700100. None failed.
A seed takes over 25 s of processor time, so this check did not run the intended 2,000.

The eight scripts that reproduced faults of 0.3.0 exit 0 on `efe7bb0`, and on `1cfe1b0` with the fix: two rollbacks, false redundancy,
undetected fragment loss, a restore after a drain, asynchronous I/O, a deleted file's errno, a full disk and a leader's blocked port.

### Replaced tests

| Test | Verdict |
|---|---|
| Reads after a delete, in the simulation | Weaker: it accepted `file_gone` at any time. It now requires the retention of 5 s, and fails with a shorter one |
| The same in the checker | Weaker: any interruption excused the loss of a file that was open for 5 s. Now only one in the first 2 s does, unless the file was open for over 60 s |
| Tests that wait for deferred deletion | As strict, except `RecreateEndsOnlyTheOldGeneration`, which wrote the new generation only after the old one was gone. It now reads both while they coexist |
| The lock request that spans the expiry | Cuts the network for 13 s again. It passes with the request 6, 7, 8 or 9 s into the cut |
| The split of `PausedStoppedAndEmptySourcesAreReplaced` | The wait for an eleventh source is needed, but an empty source had lost its limit of 490 ms. A third test restores it |
| `BytesAreNotReportedOrAcknowledgedBeforeTheirSync` | As strict: the delay ends only after the assertions about unsynced bytes |
| `PausedVoterDoesNotDeliverTheMutationOfADeadClient` | As strict: it fails with forwarding. But no client or replication simulation failed without the leader's check of the term. `LeaderRefusesARequestForAnotherTerm` now does |
| `RequestFloodTest` | Weaker: other work had become free, and a queue of 2 s was below the 4 s after which a node is down. Every work item costs 500 us again, and the queue is 5 s. All five tests pass, and fail with a single queue |
| The overload intervals of `test_promises.py` | The rule is stricter. Two cases just after the overload had not moved with its end, and now have. A new case covers a starved writeback client |

## Leases and datagrams as defaults

This check is model-labelled. The model had written none of the write and read leases, datagrams, journal pacing, compaction on storage
nodes or strands. It did write the fix below, which has had no independent review. No history had lost or wrong data.

| Commit | Machines | Faults | Calls | Acknowledged writes | Longest write | Violations | Excused: failed, late |
|---|---|---|---|---|---|---|---|
| `80f7861` | 34 | See below | 545,576 | 177,632 | 1.902 s | 0 | 0, 0 |
| `a6737fb` | 1 | 29 scenarios, seed 810001 | 466,938 | 130,280 | 1.903 s | 83 `availability` | 454, 29 |
| `cb16c82` | 1 | 29 scenarios, seed 810002 | 458,030 | 137,289 | 1.902 s | 18 `availability` | 380, 17 |
| `41dccdd` | 1 | `holders_wipe_2`, `holders_rollback`, `kill_everything`, `wipe_2`, `wipe_4`, seed 810003 | 76,839 | 17,141 | 1.346 s | 0 | 22, 18 |

**The 101 violations are four bursts of immediate refusals by one client's open circuit breaker,** at load averages of up to 155. Around
the first run's bursts, all recorders together had fewer than 30 acknowledged writes per second. A write missed its partition's deadline and was
excused by the client's stalls; the refusals that followed had less than 0.5 s of them. No rule changed. With this many excused
failures, these runs say little about P2; the separate machines had none.

### Power loss

16 storage nodes, 9 metadata nodes and 8 client machines had 2 cores each. The clock, audits and a monitor ran on a machine without faults.
The clients were 4 libraries, 3 mounts, a mount with `-o writeback`, 2 serial readers, and `bench night` with 32 clients at 1,200 writes/s.
Histories were on a disk that the power loss did not affect. A fault lasted until 1.5 s after `status` showed all nodes and voters, or 6 s for the partition.

| Fault | Times | Refused, unknown, interrupted writes |
|---|---|---|
| Power loss on 2 or 4 metadata nodes, of which 1 to 3 led a group | 3 | 0, 0, 0 |
| Power loss on all nodes and clients | 3 | 0, 0, 60 |
| The same, with 2 storage nodes that stayed down or had been down | 2 | 0, 0, 56 |
| The same during `gc run` with 14 disks capped at 600 operations/s, and again 2 s after the restart | 2 | 0, 0, 36 |
| Power loss on 14 storage nodes | 1 | 1,835, 0, 0 |
| Power loss on a library, a mount and 2 storage nodes, which never returned | 1 | 0, 0, 6 |
| A partition of 4 metadata nodes, 2 storage nodes and 2 clients for 6 s | 1 | 256, 6, 0 |

- In each loss of everything, the last calls of the 8 recorders were within 0.06 s of each other, and each had an append acknowledged in its last 0.15 s.
- The metadata nodes' counters, sampled across their restarts, sum to 1,234 recovered leases with 39,342 writes, including those of the load.
  142 writes with fewer than 10 shards were dropped.
- One `gc run` under load rewrote 1.6 GiB and deleted 870 segments.
- Two final audits read every file: with 2 storage nodes off, and with 4 off after `backfill wait`. `fsck` found no problem.
- These machines keep `O_DIRECT` writes through a power loss, so a missing flush of a disk's cache would not show. The load's own files were not verified.

### A recovery without a bound

The history passed, but one audit took 15 s instead of 3. After the power loss of everything with 2 storage nodes that stayed down, two files with
58 and 176 uncommitted appends could not be opened until those nodes returned, 17 s later. An audit retries for 40 s, so only the nodes' logs showed it.

This is [the limit that the model found](../experiments/write-lease-model.md#a-limit-that-remains): no restarted node is continuous, so a write in flight with 8 or 9 shards
is undecidable. The docs described it as several seconds with 3 or more failed nodes. In fact one node that does not boot sufficed, and the wait lasted until `admin remove` and the next epoch.

| Option | Consequence |
|---|---|
| Wait for the removal | An operator must act, and `status` does not say so |
| Drop the write at once | A node that boots slowly counts as lost, so two of them and one rolled-back disk lose an acknowledged write |
| Drop it if all silent nodes are dead, and they and the holders are fewer than 12 | 11 nodes that are off for 5 minutes and one lost disk drop a write that their return would restore |
| **Drop it if the only silent nodes are 1 or 2 dead ones** | An acknowledged write then has had at least 3 losses, which P1 does not cover. The file waits for 5 minutes |

`RecoveryAfterAPowerLossWaitsForOneNodeUntilItIsDead` failed first. `status` still does not list a lease that waits.

### Other checks

| Check | Commit | Result |
|---|---|---|
| The eight scripts that reproduced faults of 0.3.0 | `a6737fb` | All exit 0. A restart with four lost voters stays unavailable, and `status` names the cause and the remedy |
| 250 mounts that start a job in one second, and 400 new clients beside existing mounts; three times each | `cb16c82` | No system call failed |
| Simulation | `41dccdd` | Seeds 810000 to 810039 pass. A seed takes over 2 minutes of processor time, so the intended 150 did not fit. Seeds 810010 to 810018 first hit the script's timeout of 600 s with a quarter of a core each, and passed when repeated |
| AddressSanitizer | `41dccdd` | 1,077 of 1,211 tests ran and passed, with all 562 outside the simulations |
| ThreadSanitizer | `41dccdd` | 988 tests ran without a report, with those 562. `ScanOverDeletedKeysDoesNotWaitForAStalledWrite` failed [as before](#after-deferred-requests) |
| The 29 scenarios without overload, on an idle host | `2ab8cf4` | No violation in 1,080,427 calls |

## The workload and scenarios of 0.6.0

| Path | Calls |
|---|---|
| Shared files | Overlapping writes, appends, truncations, reads, `stat` and listings. 40% are deleted or replaced while in use |
| A log per client | Appends, which continue while other calls are blocked |
| A stream per client | Appends of up to 7 MB, which bypass the storage journal and cause compaction |
| `locked`, `locked_log` | Changes under `fcntl` locks and under `flock` |
| `jobs/` | All mounts try to claim one file by the same rename |
| `published` | All clients rename new files over it, and read it |
| `*.idle` | All clients keep reading a file, and one changes it every 1.5 s |
| `swapped/` | One client swaps the directory, and all read a file two levels below it |

Every write has unique contents, and every byte that is read is compared. An *audit* reads files with
a new client, so no cache can hide a loss. A *serial reader* opens and reads the shared paths one call after
another. With `-o writeback`, each write includes an `fsync`.
Mounts use every way to read and write except mappings, which are not atomic.

Node faults include at least one leader, except in `wipe_2`.

| `--scenarios` | Fault |
|---|---|
| `kill_2`, `kill_4`, `kill_all`, `pause_2`, `pause_4`, `pause_half` | SIGKILL or SIGSTOP for 2.5 to 6 s |
| `pause_leaders` | SIGSTOP of up to 4 leaders for 0.2 to 0.8 s, 5 times |
| `rolling_restart` | SIGTERM and restart of 3 leaders, one at a time |
| `rolling_upgrade` | Starts at feature version 1. Upgrades the nodes two at a time with SIGKILL, downgrades two, upgrades the clients, and finalizes while two nodes are down |
| `slow_disk`, `slow_network` | 0.1 to 2 s of delay on 1 to 4 nodes |
| `wipe_2` | Writes with 12 nodes running, then 11; then 2 of those lose their disks; audit |
| `wipe_4` | 4 nodes lose their disks right after `backfill wait`; audit |
| `rollback`, `corrupt` | 2 nodes get an old copy of their disk, or flipped bits in fragments and the storage journal; audit |
| `mount_takeover`, `mount_takeover_2` | New processes take over the mounts, in the second while two leaders are killed or paused. No call may fail for it |
| `client_pause`, `client_kill` | With every round trip slowed, so that calls are between their shards and their commit. The pause spans a `gc run` |
| `writers_wipe_2`, `writers_rollback` | Writers are killed, paused or cut off from the leaders, and 2 nodes lose their disks or get old ones; audit |
| `kill_everything` | SIGKILL of all nodes and clients; audit |
| `absent_disks` | After a backup and SIGKILL of everything, half of the nodes run for 10 s with one disk. Then 5 drains, an audit without 4 nodes once `status` reports 14 shards, and a restore of a deleted file. Needs `--disks` above 1 |
| `add_partitions` | Two additions of partitions. No write may fail in the first, and two nodes get SIGKILL in the second |
| `rack_maintenance` | `admin maintenance start`, and SIGKILL of the rack's two nodes |
| `gc`, `backup`, `drain` | `gc run`, `admin backup` or `admin drain`. No write may fail |
| `clock_jump` | Wall clocks of nodes and mounts move forward by up to 15 minutes, and back. Needs `libfaketime` |
| `overload`, `overload_kill_2`, `overload_pause_2` | 512 new clients, alone or with 2 nodes that fail 2.5 to 6 s later. Need 16 cores |
| `overload_few_clients` | 32 clients that offer 60,000 writes/s. Needs 16 cores |
| `partition`, `one_way_partition`, `client_partition`, `packet_loss` | Dropped packets. Need `--network-faults` |
| `isolate_leaders` | As `pause_leaders`, but they are cut off from the other nodes and clients still reach them. Needs `--network-faults` |
| `stale_leaders` | The leaders are also paused, with the serial readers, and both resume before the partition ends. Needs `--network-faults` |
