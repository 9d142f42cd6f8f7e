# A reader whose clock stopped returned old contents

**Found by** a model that tried the manual's clock assumption on a real cluster, with an imitation of a paused virtual machine.

**Symptom.** One second after another client's acknowledged overwrite, the resumed reader returned the old bytes.

**Cause.** The leader stops waiting for a silent holder when its read lease expires. The holder measures the same lease by its own clock, which had not moved.

**Each use needs a request.** A holder whose clock has stopped and that has received nothing is in the same state as before its pause, so it gives the
same answer. Either it sends a request for each use, or the leader waits for it without a limit, and a dead reader blocks a file for ever.
Wall clocks stop with the machine too.

**Fix for files.** Leases on files need `client.use_file_read_leases`.

**Cost.** Medians and ranges of three alternating runs of 2 s, with 14 nodes and 4 mounts on 8 cores of a heavily loaded machine. CPU time is that of all nodes, with their idle load.

| Workload on an idle file of 8 KiB | File leases | Default | No leases |
|---|---|---|---|
| One thread rereads it, per second | 42,900 (40,100-64,400) | 1,040 (1,020-2,040) | 1,280 (1,230-1,350) |
| 200 threads on 4 mounts reread it, per second | 20,200 (18,900-27,000) | 8,290 (8,040-9,120) | 7,450 (7,020-10,900) |
| The same, node CPU per read in µs | 14 (9-14) | 123 (112-137) | 148 (85-163) |
| `stat` of its path below five directories, per second | 25,300 (21,400-30,400) | 542 (478-750) | 54 (52-75) |
| The same, node CPU per call in ms | 0.008 (0.008-0.011) | 1.6 (1.6-1.6) | 16 (12-18) |

Without directory leases, every call by path takes ten times as long and as much of the nodes' time, and each one starts in the root's partition, for all clients. That is why they stay on.
Hundreds of separate clients were not measured; each sends one extent query per read, to a replica of its choice.

**Fix for directories.** A path could still lead into a moved directory for 0.9 s. The first analysis concluded wrongly that a request for each use is no lease: the request need not go to the lease's partition.
Any running clock can tell whether the lease has expired, and one answer covers all components of a path.

| Design | Verdict |
|---|---|
| Renew with each partition of the path | Needs no clock, but every call reaches the root's leader |
| Let the response for the last component prove the time | No further request. But `stat` of a directory has no such response, a change must be refused before it applies, and a mount cannot restart the kernel's path walk: the kernel discards the error of a revalidation |
| A logical time that all partitions share | Every change of a directory whose holder is silent would wait for all partitions |
| **Sample one node's clock before the use** | Chosen. The request involves no Raft group, and clients spread over all nodes |

The cost is one round trip per path for a library, and one per directory for a mount whose kernel has not cached it. These are the median times in ms of `stat` below five directories,
in three alternating runs of 2 s with 14 nodes, at a load average of about 300. Only the last row exceeds the noise.

| Caller | Before | After |
|---|---|---|
| Library, in a loop | 1.15, 0.57, 1.11 | 0.89, 1.19, 0.50 |
| Mount, in a loop | 3.31, 0.89, 1.37 | 1.19, 1.24, 0.66 |
| Mount, every 30 ms | 3.37, 4.46, 4.41 | 5.63, 5.02, 4.79 |

**Still open.** A mount's kernel keeps a directory for 20 ms by its own ticks. A client and its reference node on two virtual machines that are paused together are not detected.
`test_stat_sees_a_directory_mode_after_a_pause_with_the_reference_node` shows that with real processes: the mode was old in 4 of 5 runs, and in 0 of 5 if the paused node's clock kept running.
The test lengthens the lease to 4 s, and keeps the client's clock stopped until the node has answered. A resumed machine would wait only about 5 ms for that answer.

No choice of clocks fixes it. The client and the nodes that it asks are in the same state as before their pause, so they give the same answer. Those nodes must therefore include one without which the partition
cannot acknowledge a change, so they must intersect every majority of its voters. That costs as much as a read without a lease, which `client.use_read_leases = false` selects. Two or three reference nodes would only make the case rarer, and were not built.

**Tests.** `tests/cluster/test_stopped_clock.py` and `ReferenceClockTest`. `LeasedPathResolvesWithoutRequestsUntilTheLeaseEnds` asserted an answer without any request, and now sets `use_file_read_leases`.
