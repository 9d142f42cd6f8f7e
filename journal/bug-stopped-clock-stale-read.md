# A reader whose clock stopped returned old contents

**Found by** a model that tried the manual's clock assumption on a real cluster, with an imitation of a paused virtual machine.

**Symptom.** One second after another client's acknowledged overwrite, the resumed reader returned the old bytes.

**Cause.** The leader stops waiting for a silent holder when its read lease expires. The holder measures the same lease by its own clock, which had not moved.

**No fix keeps the leases.** A holder whose clock has stopped and that has received nothing is in the same state as before its pause, so it gives the
same answer. Either it sends a request for each use, which is no lease, or the leader waits for it without a limit, and a dead reader blocks a file for ever.
Wall clocks stop with the machine too. Detecting the pause from a later response was considered for directories and not built: the path has been resolved by then, other
threads are in the middle of theirs, and a cached `stat` of a directory has no response at all.

**Fix.** Leases on files need `client.use_file_read_leases`. Leases on directories stay on, so a path can still lead into a directory's old place for 0.9 s after such a pause.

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

**Tests.** `tests/cluster/test_stopped_clock.py`. The case of the directory is expected to fail.
