# Review of the changes for 0.6.0

Model-labelled, by a model that wrote none of the changes. It covers 77e9cc0 to 0a0a499. Verdicts come from reading, unless a run is named.

## Data loss, divergence and replay

| Change | Result |
|---|---|
| Completeness of backups (5c0b6bf) | **Fault, reproduced.** An absent counter row counted as 0, and the counters sort after most rows. `admin restore` accepted backups that were cut before the extents, the references or the sessions, and one without references |
| Replay of write leases (a627971) | **Fault.** 0.5.0 stored a granted lease's id in the session's result, and the replay did not. A replica that had applied the entry before the upgrade then differed from one that replayed it. `ReleasedLogTest` generated no write lease |
| Scans that ignore range deletions (5c0b6bf) | No fault found. A discarded data id is never reused, and the fragment index confirms each key |
| Retention scopes (eb53f9b) | No fault found. A missing scope retains more, and the controller is asked before a scope is erased |
| One path for mutations (c2983f2, 91d5a93) | No fault found. Each operation and step was compared with that of 0.5.0, including the order of its errors |
| Version gate (a190539) | No fault found. The inferred revisions match the flags that 0.3.0, 0.4.0 and 0.5.0 set |
| Lease migration | No loss found. It commits every write with 10 shards, and waits for unavailable disks |
| Conditional page writes (8cec198) | No fault found |
| Unconfirmed swaps (6fbf602) | No fault found. They keep their partition among a segment's referring partitions, and bind the sweep and adoption |
| Repair reserve (274b366) | No loss found. Wrong guess: that it made one failed disk stop all writes of 14 nodes that are 60% full. In a run, 0.5.0 does that too. A failed node stops none. The error now says "14 of 14 storage nodes are full" instead of "1 of 14" |

## Changed tests

Changes that are not listed add checks, follow a renamed option or signature, or remove a variant with write leases, file read leases or an uninspectable caller.

| Test | Verdict | Reason |
|---|---|---|
| `AbsentDiskLeaseTest`, `LeaseRecoveryTest`, `WriteLeaseTest`, `FenceTest` | **Weaker** | The migration keeps their recovery, with a rewritten scan. It has no test with absent disks, rolled-back disks or a leader change |
| `RepairReserveTest` (8567f2d, 02f0e99) | **Weaker**, after failures | Its set-up retries a real, transient `no_space`. The upper bound rose from 2 blocks to 18; that follows from a node accepting its last shard |
| `test_history_of_a_failover_in_an_overload_…` | Stricter, with a gap | A missing report now fails. An unfinished scenario counts as the expected failure |
| `test_buffered_trees.py` | Weaker, as designed | Other mounts now see buffered writes only after `fsync` |
| `test_size_is_not_too_small_during_a_concurrent_truncation` | Weaker claim, but it can fail | A size that is too large misleads no read |
| `test_lost_locks.py` (2 tests), `…after_a_signal_to_the_mount[SIGKILL]` | Now assert the documented scope | No fix. The `SIGTERM` case is stricter |
| `WriteAfterTwoIdleMinutes…` | Narrower, justified | Leader balancing is off, and the assertions are the same. A moved leader needs a connection, whatever the idle timeout |
| `CompactionSkipsOnlySegmentsOfAnUnavailablePartition` | As strict | Its old expectation was the deletion that lost data |
| `test_added_nodes_make_a_full_cluster_writable` | As strict | Two more nodes, which become the reserve |
| `DirectoryRemovalAndAnEntryInItExcludeEachOther`, `RepairTest`, `RetentionTest` | As strict | They now select the log format that they test |
| `read_lease_test.cpp`, `hot_file_test.cpp` | As strict for what remains | The cases for files are obsolete. No test replaces `OneRequestRenewsAllExpiredLeasesOfAPartition` for directories |
| `FileOperationsTest`, `ClusterSimulationTest` | As strict | The seeds give other histories, because one operation is gone and private appends always run |
| `PageWriterTest`, `test_page_conflicts.py`, `test_mappings_beside_calls.py`, `test_mount_lifecycle.py`, `SnapshotAfterMoreThan256Terms…` | Stricter | Expected failures became assertions, or more instants are tried |

## The 25 known issues of 0.5.0

The rows are those under "Lost data or a wrong answer" in the README of 77e9cc0. The kernel source was `fs/fuse` of Debian's Linux 6.12; later kernels were not checked.

| Rows | Verdict | Reason |
|---|---|---|
| 4, 5, 7, 8, 22, 23 | Fixed | After a conflict (5), a program that only calls `munmap` gets no error, because `fuse_vma_close` returns none |
| 13 to 17 | Fixed, wholly or partly by a refusal | For 13, a short count would break fewer programs. Copies already return one at 8 MiB |
| 1, 2 | **Partly open** | An io_uring entry that is unreadable can still tear, or overwrite data with offset -1 in a process that also uses AIO. A refusal would prevent both |
| 3 | Limit of FUSE, and **partly open** | `fuse_direct_IO` returns 0 at `i_size`. The case after a change of leader has known fixes |
| 9 | Limit of FUSE, and **partly open** | `fuse_file_mmap` drops pinned pages. The exemption of processes with an AIO or io_uring queue is the mount's choice |
| 6 | Fixed for writes; otherwise a limit of FUSE | `fuse_file_fallocate` and `__fuse_copy_file_range` truncate pages without `invalidate_lock` |
| 18 | Limit of FUSE | `fuse_dir_operations` has no lock operation |
| 20 | Limit of FUSE without `FUSE_HAS_SYNCFS` | `fuse_sync_fs` sends no request. Buffered trees now reach this with default settings |
| 10, 21 | Outside the promises | Each needs 5 faulty nodes |
| 11, 12, 19, 24, 25 | Outside the promises | They concern advisory locks, an unacknowledged write, cached directories and the delay of a report |

## A write, a read and a rename

| Call | Path | Back and forth |
|---|---|---|
| Read | `handle_read`, `FileReader`, `ExtentQueryBatcher`, `handle_read_extents`, `DataPath` | None |
| Write, in the mount | `handle_write`, `write_or_append`, `write_request`, `write_call`, `write_atomically` | **Some.** `write_request` and `write_call` both update `split_writes`. Four structures describe one write, and `WriteArguments::offset` changes its meaning on the way |
| Write, below it | `FileWriter`, `DataPath`, `LockManager`, `MetadataSession`, `MutationHandler`, `Partition`, `commit_write.cpp`, `InodeUpdate` | None. `list_targets()` is recomputed at each stage |
| Rename | `handle_rename`, `MetadataSession`, `MutationHandler`, `TransactionCoordinator`, `rename_entry.cpp`, `transaction_steps.cpp`, `TransactionDriver` | **Little.** `rename_entry.cpp` calls up into `Partition` for the move queue. A rename between two links of one inode applies `create_inode.cpp`'s function, which changes nothing only because `create_inode` is empty |

`docs/architecture.md` names every module, and the includes follow its order.

## Second reading, up to f90c077

| Finding | State |
|---|---|
| Completeness of backups | Fixed in 98ee7cd. In a run, all seven truncated backups were refused |
| Replay of write leases | Fixed in 5de8f64, which has the logic of 0.5.0 |
| Tests of the lease migration | 9d56255 adds unavailable disks and a leader change |
| Rows 1, 2 and 9 | Narrowed by bd33c05 and e7edc81. A first io_uring read at offset -1 still does not advance it. A write of over 128 buffers with an unreadable entry can still tear |

`OneRequestRenewsAllExpiredLeasesOfAPartition` has no equivalent for directories. A version with 20 siblings counted 20 requests after an expiry, and one with a path of 21 directories counted 21.
No renewal extends a directory's cached attributes, and each component of a path needs them. That costs requests, and gives no wrong answer.
