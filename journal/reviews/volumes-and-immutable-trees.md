# Review of volumes, write-once trees and published trees

This is a model's review, by a model that wrote none of the code. It used two mounts, the command line and the Python module on 18 local nodes.
The host was busy, and all clusters but the history checker's were on tmpfs.

## Promises and cases

| Promise | Cases |
|---|---|
| A frozen generation never changes | Nine kinds of change, stores to mappings, appends just after `close`, two writing mounts |
| `O_TRUNC` starts a generation, and readers keep theirs | Ten kinds of replacement, three mount options, `gc run`, concurrent reads, links and renames; cp, tar, rsync and oiiotool |
| A published tree never changes, and is never partial | 35 kinds of change, publication during writes, a new tree of the same name, an interrupted `unpublish` |
| Usage is exact, and a refused write is not applied | Random changes, also during a conversion; buffered, mapped and copied writes at a limit; `fsck` |
| A tree deletion fences writers | 1,500 files, 300 of them open |
| A restore returns all of these to the backup | Frozen files, published trees, volumes and limits that changed after it |
| These, locks and watches survive faults | Four runs of 90 s with killed and paused leaders, full restarts and a rack maintenance: 52,626 steps without a violation |

The history checker ran its 31 default scenarios on 6114745f, with network faults and without `--load`: 510,484 operations, no violation.
It excused 9 failed and 9 late writes because of stalls.

## Faults found

Each repeated on 02ac601b, and passed without its trigger. After 40eb2922, all their reproducers passed in one run.

| Trigger | Effect |
|---|---|
| `stat` of a frozen file, then `O_TRUNC` through a bind mount | The open failed with `ESTALE`, and left the file empty |
| A series of `O_TMPFILE` files under a quota | Closed files counted for about 9 s. 40 of 50 got `EDQUOT` in an empty volume |
| `link` of a frame that the same mount renders again | `ENOENT` in 33 of 647 calls |
| `O_TRUNC` or `O_RDWR` during another `O_TRUNC` | `EPERM` or `ESTALE` in up to 2% of the opens |
| A file is moved out of a tree for temporary files | A deletion on the writer's mount did not fence it |

## Changed tests

| Test | Verdict |
|---|---|
| `test_failed_disks_consume_the_repair_reserve` | Weaker than its draft, which required 70% of the free space before the first `ENOSPC`. That failed in 2 of 4 runs, with 68% and 69.5%. Two more runs exceeded 50 s, undiagnosed |
| `RepairReserveTest` | Weaker: one tolerance rose from 2 to 18 blocks, the set-up repeats refused writes, and a former known issue gets 5 minutes instead of 1. The checks of redundancy are intact |
| `StepOfNewClientsToNinetyPercentFailsNoWrite` | An easier workload on one hardware model. The old one failed 2 of 7 seeds, and is now `UnequalPartitionsTest`, a known issue |
| `BusyLeaderStartsAtMost400RoundsPerSecondOnASlowNetwork` | Weaker: the limit was 250 |
| `OnlyALeaderWithClosedConnectionsIsReplacedBeforeTheLongTimeout`, `ReferencedSegmentWithoutARecordIsAdopted` | Only the set-up changed |
| io_uring tests of a79a4918, `FileWatchTest` | As strict about results. A client's first watch may now cost a log entry |

## Not covered

git, the expiry of writer registrations and of published caches, the expiry of a maintenance, a conversion during a failover, and overload.
