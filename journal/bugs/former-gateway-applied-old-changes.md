# After a failover, the former gateway applied its old changes

**Found by** a model testing the gateways, also in 0.6.0.

**How it showed.** A gateway was cut off with a WRITE and a REMOVE in progress. The workstation repeated both at the next gateway, and then stored newer data. When the link returned, the first gateway overwrote and deleted that data.

**Cause.** A hard mount repeats an unsent change without a limit. The manual did not say to stop the failed gateway.

**Fix.** The manual requires that. In addition, a hard mount with `device_minor` probes the controller's members twice per second, and checks their last answer before each attempt of one of Ganesha's changes:

| Silence | The change |
|---|---|
| Under 4 s | Is sent. Its timeout of 10 s ends before a failover may start |
| Up to 11 s | Waits |
| Longer, and the 5 s after that | Gives `EAGAIN`, which Ganesha turns into `NFS3ERR_JUKEBOX` or `NFS4ERR_DELAY`. A workstation that still uses this gateway repeats it |

| Rejected by reading | Reason |
|---|---|
| Limit the age of each request | Old ones also wait in lookups, behind kernel locks and in Ganesha, so they reach the mount late |
| Refuse all changes while any request is old | The outage of one partition would stop the changes of all |
| Refuse queries, or changes of times and modes | They also follow a creation, whose repetition would give `EEXIST` |
| An epoch per device number, checked by the partitions | It is exact, but needs a new field in every mutation and a table that all partitions share |

**Cost.** 18 small requests per second and gateway. After a silence of 11 s, changes resume 5 s later, and a client that does not repeat them, such as libnfs 4.0, gets `EAGAIN`. A gateway makes no changes while it reaches no member of the controller.

**Still open.** The changes of that third row are not refused. Nor are any on a gateway that still reaches a member of the controller, whose clock stops with it, or that is paused within an attempt.

**Tests.** `test_nfs_isolation.py`. Its mode change is expected to fail. No test has a kernel's NFS client.
