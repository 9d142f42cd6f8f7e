# Backfill of a large file onto a slow disk exceeded 10 minutes

**Found by** a model that checked histories of requests against the promises.

**Symptom.** One of 14 nodes had a disk delay of 2 s. A client wrote 1 GB while another appended 20 lines per second. Backfill added 95 KB/s, and the file still had 13 shards after 610 s.

**Cause.** A fragment is rebuilt one piece at a time, and a piece takes up to two disk latencies. The slow disk always had client writes in progress, so the pacer cut pieces to 246 KiB, whatever the urgency.

**Fix.** The pieces of backfill grow with its urgency, and at full urgency a step of 2 MiB is decoded at once. The same run then ended after 327 s. With pieces of at most 1 MiB it took 397 s for 66 MB, which
left little margin for a full fragment of 107 MB. Cost: urgent backfill receives 20 MiB at a time, also on a saturated node.

**Slower disks.** A step now has 8 MiB. It is decoded in parts of 2 MiB, so the sources need no more memory, and written at once. That passed the unit test with a delay of 8 s, but changed nothing on real processes:
10 minutes after a write of 1 GB, the node had 20 of 101 MiB, as before. The test bypassed a second cause. A probe verifies file lengths on the disk within 2.25 s, and the planner started no rebuild on a node without an answer.
It now does once relocation is due and has no target. The node then had all 101 MiB after 325 s (one run). Cost: up to 32 MiB of urgent backfill wait for one disk instead of 8, so below 1.6 MB/s its steps can time out and are repeated.

**Rejected.** Concurrent steps would queue for the target's memory limit and time out. Answering probes from memory would hide deleted files and hung disks.

**Still open.** Such a disk's shards count as missing, and `backfill wait` does not end, until it answers probes. A fragment gets 8 MiB per one or two disk latencies, for at most four fragments at a time, so a larger burst or a still slower disk exceeds the deadline.
With delays of 15 and 30 s, 1 GB took 410 and 580 s. A model testing the fix found a much smaller trigger: of 400 segments of 100 KB in one partition, only about 130 were complete after 540 s at a delay of 8 s,
because the four jobs are counted whatever their size. A limit in bytes was not tried.
Admission control looks at the age of debt, and reacts only after 4 minutes. It would have to limit the bytes of debt by each node's measured rate, which I did not attempt.

**Tests.** `SlowTargetRebuildTest`, `BackfillTest.DiskThatIsTooSlowForProbesIsBackfilledWithoutASpareNode`.

## A limit in bytes for small segments

Once backfill is urgent by its age, a job counts with its length, between 128 KiB and 2 MiB, against 8 MiB per partition and target. That allows 49 small jobs, and still four large ones.
Younger backfill and repair keep their counts, so the first two minutes after a failure have no more background requests than before.

The concern was a disk that serves one operation at a time, on which more jobs could all time out. The table has the completed segments of 800 after 10 minutes, from one simulation each.

| Disk | Before | After |
|---|---|---|
| Delay of 8 s | 296 | 800, at about 300 per minute |
| Serial, 100 ms per operation | 800 | 800 |
| Serial, 400 ms | 729 | 800 |
| Serial, 700 ms | 281 | 800 |
| Serial, 1 s | 128 | 619 |
| Serial, 1.5 s | 1 | 1 |

The incomplete runs on serial disks had stopped making progress, in both versions. That was not investigated. Large bursts are unchanged, and the change was not measured on real processes.

**Test.** `ManySmallSegmentsAreBackfilledInTimeOntoASlowDisk`.

## A failed attempt at the stall on serial disks

The guess was that probes, which are not cancelled at their deadline, arrive faster than such a disk serves them. Making a probe wait while another is overdue was tried, and removed again.
A new simulation, with 800 small segments and 1.5 s per operation, did not show the stall: the file survived four losses after 10 minutes with and without the change.
The change only sped up the first five minutes, by about half. In both versions the disk's queue grew to over 300 s in the last minutes, from operations that were not identified.

## The stall on serial disks

A trace of the stored bytes showed that those 800 segments were complete after 270 s. The table counted them as missing because their probes timed out. The disk's queue then grew to 330 s after 10 minutes.
Reads and deletions, like probes, continue after their deadline, and their callers repeat them. The earlier attempt had limited only the probes.

A disk now starts no such operation while eight are overdue. In the same simulation, its queue was below 50 s from minute 15 to 25.
A write at minute 15 survived four losses 10 minutes later with and without the change, so no broken promise was shown, and the test limits the queue.
Cost: on such a disk, requests wait and can give `overloaded`.

Large bursts onto a disk with a latency of many seconds remain open. Longer steps only move the limit, and refusing writes by each node's measured rate was not attempted.

**Test.** `SlowTargetTest.BackfillUsesADiskThatServesOneOperationAtATime`.

## Longer steps for `backfill-onto-slow-disk`

With a step and an urgent piece of 16 MiB instead of 8, a full fragment at a disk delay of 30 s took 384 s instead of 768 s, extrapolated from one simulated step. The limit is 360 s.
The time is inversely proportional to the step, so every step has a delay or a burst that exceeds the deadline. A longer step also needs more memory per disk, and times out sooner on a slow link. The change was removed.
