# Searching for queued appends only when a queue lasts

**Problem.** The kernel sends one append of a file at a time, so the mount [searches `/proc` for the waiting threads](../bugs/queued-appends.md) to keep their deadline.
It did so within 150 ms of any write that directly followed another thread's. A log with 9 appends per second and a latency of 23 ms has such a pair three times per second, so the night searched continuously.
In a profile of three mounts at 50 writes/s each, `getdents64` of `/proc` had 26% of the samples, and `getsid` 5%. The cost grows with the machine's number of processes.

**Observation.** No call has waited for longer than its file has been written without a gap. A queue that ends within 150 ms can endanger no deadline.

| Option | Result |
|---|---|
| Skip a search if the file is idle at that moment | A busy log is idle for only 70% of the time, so with four logs most searches would remain (calculated) |
| Search once the writes have followed each other for 150 ms, and count the waiters' ages from the start of that series | Chosen. Behind a write of 150 ms or more, nothing changes |
| Remember the threads of a session instead of listing `/proc` | It misses new processes, and adds an inference |

With fast writes, the first search comes up to 150 ms later than before, and dates its waiters up to that much earlier. A waiter can therefore be refused that much too early, but not later.
With 150 threads behind writes of 23 and 53 ms, three files each, the slowest call took 1.63 to 1.79 s, against 1.69 to 1.74 s before. As many succeeded.

**Gain.** Three mounts, 50 writes/s each, with every node's messages delayed by 4 ms, on a host that was saturated by builds and had thousands of processes. Runs alternate. CPU time is in us per write.

| | User | System | Of it: polling of the mount tables, which an idle mount does too | `getdents64` in the profile |
|---|---|---|---|---|
| Before | 741, 726, 809 | 1,205, 1,271, 1,297 | About 300 | 26% |
| After | 766, 844 | 943, 1,026 | About 300 | 7% |
| The library, with its load generator | 910 to 1,120 in all | | | |

The third run after the change gave no report, because of [another bug](../bugs/output-replaced-device.md). The two that remain had higher latencies than their predecessors (30 and 33 ms against 24 and 27), and so more queues.

## The searches fed themselves

On [separate machines](../experiments/tenth-of-0.8.0.md), the searches still took a sixth of the mounts' time after that change. Beside 100 lookups per mount and second they then caused a collapse:
generators spent 2.8 of their 5 cores in the mounts' system calls, 88 threads waited for a core, one write took 82 s, and the load did not recover when the lookups ended.

| Cause | Change |
|---|---|
| Any thread of the session that slept in a write counted as a waiter, also on another file system. A known waiter keeps the searches going, so 15 mounts kept each other searching | A waiter's descriptor must have an inode that this mount has written |
| The fleet tool started a generator's load processes in one session, so each mount read the status of all their threads | Each has its own session, as a job on a render machine has |
| Each search inspected every known waiter again, with three files and a hand-off each. Each refusal read the descriptors of other files' waiters | A search reads one file per known waiter, in one hand-off. A refusal considers only its own file |

With the first two, the same phase had a slowest write of 2.5 s and recovered, and a mount took 1,120 to 1,300 us per write in the night, against 1,420 to 1,630 before and 2,150 in 0.7.0. They were not measured apart.
The third was measured only on one host, with 400 appends per second to four files that take 70: the mount used 1.8, 2.0 and 2.1 s of CPU time, against 2.2, 2.4 and 2.9 s in 0.7.0, and the slowest call took at most 1.8 s against 2.0.
None of the three has a test of its own, because they change only CPU time.

Wrong guess: that the first change had removed the searches. On one host each load process had its own session, so the measurement could not show either of the first two causes.

**What remains.** After the first change, the mount took 1.7 to 1.8 times the library's time on one host, against a goal of 1.5. The poll of the mount tables reads `/proc/PID/ns/mnt` of every process every 2 s, and on Linux 7.3 also the empty table of each kernel thread.
The p99 stays about three times the median at this latency, as a queue with a utilization of 0.2 gives. Only a shorter write lowers it.

**Cost at full size.** Each mount has one record per file that it wrote in the last 3 s. Nothing depends on the cluster's size.
