# Final checks of 0.6.0

A model that wrote none of the code ran these checks, so the verdicts are model-labelled.
Clusters of 14 to 18 local nodes shared 7 cores of a loaded host with Linux 7.3, mostly on tmpfs. The runs on e612cdff had 10 cores, shared with other tests.
Each case ran once unless noted. No latency was measured.

## Faults found

| Fault on 8d226d7b | State |
|---|---|
| A mirror's target is briefly full. After a later successful run, 31 of 50 files lack their ACLs and extended attributes; none without the trigger | Fixed in 5860f859, and checked again on b45bf9c9 |
| After a clock step of 6 minutes, a write-once file freezes while another mount has it open for writing. That writer gets `EPERM` | Known issue `freeze-after-clock-step` |

These were seen on the same commit, and not changed:

- `mirror --to-directory` into a write-once tree of a mount fails with `EPERM` once a file changes. `--to-volume` works.
- Into a mounted volume with snapshots, it fails with `EROFS` if the source has a real `.snapshots` directory.
- `rm -r` takes 0.3, 1.8 and 12.9 s for 30, 100 and 300 nested directories. 1,200 did not finish in 120 s.
- An `O_TMPFILE` file that was opened before the conversion of its directory to a volume gives `EXDEV` when it is linked afterwards.
- With slow nodes, the log warned three times that a segment "has references but no record". The audit and `fsck` found no loss.
- `access(W_OK)` succeeds in a snapshot. The packaged manual has 12 links to files that the package lacks at those paths.

## Promises and cases

All ran on 8d226d7b. [The history checker](#history-checker) covers P1 to P4, locks, quotas, ACLs, credentials, snapshots and immutable trees under faults.

| Promise | Case | Result |
|---|---|---|
| A fresh clone builds and runs | `make run` and `make package`, with a warm compiler cache | Pass |
| The package works | After `dpkg -x`: a cluster, a mount, the Python module and a C++ program with `find_package` | Pass. The first attempt lacked `LD_LIBRARY_PATH` |
| Snapshots, mirrors, incremental backups and restores are exact | 950 and 2,290 random calls on two mounts and on tmpfs, beside 51 takeovers, 12 added partitions, 54 killed leaders and compaction | No difference. The second run ended early: after a killed mirror, the next gave the documented `busy` |
| A mirror equals its snapshot and is durable | Four writers, frozen and published trees, nested volumes, the same faults, one upgrade, and 68 power losses of the target | 82 mirrors equal; 78 snapshots unchanged |
| A restore keeps snapshots and volumes | Two chains of 13 backups, taken during snapshots, conversions and additions. Each was restored | 73 snapshots equal; `fsck` clean. The first run wrongly expected nested volumes in new snapshots; the corrected one passed |
| A quota's refusals end within 3 s | A cleanup of write-once files with a snapshot, and SIGKILL of partition 0's leader | 0.2 s |
| The default credential can be withdrawn under jobs | Takeover, revocation and 75 s, with a lock and open temporary, deleted, write-once and snapshot files | All kept |
| A credential allows only its rights | 12 commands with a read-only, scoped one | Pass |
| A failed takeover changes nothing | 24 takeovers with either process paused for 0.5 or 6 s | 4 refused; 12,766 appends exactly once |
| Bad input destroys nothing | Missing, corrupt and cyclic backup bases; `volume delete -r` with snapshots or nested volumes | Refused |

## Simulations

On 8d226d7b, seeds 971001 to 971300 passed, each in one of the 21 whole-cluster scenarios in rotation.
Seeds 970001 to 970004 passed in all 21. That took 4 minutes per seed, so the next four were stopped.

## Conformance

The packaged program of 8d226d7b ran beside repeated `gc run`.

| Suite | Default | `-o writeback` |
|---|---|---|
| pjdfstest 85a8aea | All 8,798 pass | All 8,798 pass |
| fsx 51346b3c, 40 s, `-S 901 -o 61440` | 11,468 operations pass | 10,738 pass |
| `-S 902 -E -l 33554432 -o 4194304` | 4,701 pass | 4,769 pass |
| `-S 903 -l 4194304 -o 262144` | **Fails** | **Fails** |

Both failures are the [documented](../../docs/mount.md#other-ways-to-read-and-write) `EINVAL` for an unaligned `copy_file_range` of over 60 KiB.

## History checker

The first four runs had added scenarios. A power loss was SIGKILL of all nodes, and a shutdown of their ext4 without a flush. An unsynced marker was lost in each.

| Commit | Seed and scenarios | Operations | Violations | Excused failed writes |
|---|---|---|---|---|
| 8d226d7b | 101: 700 ms of disk delay on one node and 300 ms of network delay on another, for 12 minutes. Other tests saturated the cores | 147,579 | 0 | 19 |
| 8d226d7b | The same, alone on 5 cores | 574,023 | 0 | 0 |
| 8d226d7b | 102: 30 power losses, also during additions of partitions, `gc run` and the replacement of two nodes | 147,323 | 0 | 0 |
| b45bf9c9 | 103: a rolling restart during a repair, then 4 losses; additions during takeovers and `gc run`; clocks up to 400 days off, with failovers | 294,007 | 0 | 0 |
| e612cdff | 111: 14 scenarios with kills, pauses, delays, takeovers and the upgrade | 67,496 | 0 | 0 |
| e612cdff | 112: 10 with wiped, old and corrupt disks, and failed clients | 97,121 | 0 | 0; 5 were late |
| e612cdff | 113: the other 11, with `--disks 2` | 102,207 | 0 | 0 |

The last three ran at once, with `--network-faults --libraries 1 --mounts 2` and without `--load`.
The checker refused their first start, because the loopback interface was already up.

In the first run, 8 of 31 mirror runs did not succeed. The second had no such failure and no refused write. The oldest sampled backfill debt of both was 2.2 s.

## Scripts that reproduce earlier faults

On b45bf9c9, 120 of the 126 passed, four at a time. Of 13 older ones, 11 passed; the two on overload ran on 893ebf97.

| Failure | Cause |
|---|---|
| Locks on directories, `syncfs`, refusals after an outage, a restart with four lost voters (older) | Known issues |
| autofs | The kernel lacks it |
| Two scripts with a mount in its own PID namespace | The mount refuses those callers, as documented. Copies without the namespace pass |
| 250 mounts each start a job and write 4 MB in one second (older) | **Not settled**; see below |

That last script failed three times on 7 cores, with `EIO`, `ETIMEDOUT` and writes of up to 5 s.
On 893ebf97, 250 jobs had an error on a disk and 249 on tmpfs. On 8d226d7b, 236 had one on tmpfs.
The symptoms match the known issue `starved-overload`. But the script passed on cb16c82, and no run with more cores or an earlier release has excluded a regression.

On e612cdff, 43 ran again on 2 cores: all 33 on mounts, 5 on backups and 5 of the 8 on data loss. A sixth of those was interrupted for lack of time.
38 passed, four failed as above, and **one hung**.
That script pauses three of 14 nodes, and then stores to a mapping of a hard mount. The store waited in `fuse_page_mkwrite` while the mount repeated a write, so the script never resumed the nodes.
It ended when they were resumed. A hard mount may wait in an outage, but what started the writeback so early is unknown. 4 of 4 repetitions passed.

## Not checked

`make test` from the clone, an installation with systemd, the two-hour night, and the history checker's four overload scenarios.
