# One path for mutations, and one service per partition

## Problem

Quotas, snapshots, immutable trees and credentials each have to see every change of an inode. In `src/metadata`, 58 lines in 10
files branched on the kind of mutation, several functions computed separately which inodes a request changes, and nine files
obtained a mutable inode from the table. `MutationHandler` and `ServiceContext` had eight maps over all partitions of a node,
so no partition could move to another event loop.

## Operations

| Option | Verdict |
|---|---|
| One `run` function per operation, as in 3FS | Not built. A transaction here continues in other partitions and later log entries, so it needs resumable stages |
| A class hierarchy, with one base for transactions and one for single inodes | Not built. `SetAttributes` is both, depending on the inode |
| A constant `Operation` of function pointers per file | Chosen. A stage that an operation does not need is null |

Each kind of inode step belongs to one operation. So a transaction's step and a direct mutation use the same `authorize_change`
and `apply_change`, and a rename reuses the removal for the inode that it replaces.

| Later feature | Location |
|---|---|
| Refusing a change of an existing inode | `authorize_change` in `operation.cpp` |
| Refusing a change of a directory's entries | `prepare_entry` in `transaction_steps.cpp` |
| Preserving an inode for a snapshot | `InodeUpdate::change_attributes`. Swaps, locks and garbage collection do not call it |
| Preserving entries and extended attributes | `InodeUpdate::replace_entry`, `set_extended_attribute` and `delete_inode` |
| Charging usage | The lifetime of an `InodeUpdate`. The table's mutable access is private to it |
| A leader's verdict in the command | `MutationHandler::complete_command` |
| Inherited attributes | `prepare_entry` reads them, and `make_new_inode_step` applies them |

The order of the checks could not be unified. A direct mutation checks leases first, and a step checks read leases last. The
first error becomes the replicated result, so each order is part of the log's format. For the same reason, a committed
`SET_ATTRIBUTES` step is authorized again.

A request that a follower forwarded arrived with the node key. No handler read that yet, but a logged principal would have been
wrong, so the routing header now names the original caller.

## Replay

`released_log_test.cpp` was written first. Its checksums come from linking it with the libraries of `77e9cc0`. The refactoring
passed it unchanged.

## Partitions

`PartitionService` derives from `Partition`, because `GroupHost` hands each handler its state machine. With composition, every
user of the segment table would have needed another accessor. Two values were per node and are now per replica: the rotation
of `mkdir`, and the epoch observation that expires sessions. A replica that has never led its partition thus starts the session
retention anew, which only delays the expiry.

`GroupClient`, `ClusterView`, `RpcServer` and the replicas' journal and store are still shared and single-threaded. No partition
runs on its own loop yet.

Asserting the order of the deadline's margins found one inconsistency. A repetition after a conflict gives up as early as
64 + 96 ms before the deadline, but the leader aborted a repeated mutation only in the last 150 ms. That margin is now 170 ms.

## Cost

The expectation was a net deletion of about 300 lines. That was wrong.

| Change | Lines added to `src` | Deleted |
|---|---|---|
| Operations and `InodeUpdate` (`c2983f2`) | 1,634 | 1,323 |
| `PartitionService` (`91d5a93`) | 572 | 713 |

The logic was scattered, but little of it was repeated once write leases were gone. Nine files with their tables and two new
headers cost more than the branches did. 30 lines in 6 files still name a kind of mutation, mostly for the leader's queues and
for watches.

Times on the shared machine varied by more than 50%, so these are instruction counts of callgrind, one run each.

| Workload | `eb53f9b` | `91d5a93` | Change |
|---|---|---|---|
| `Partition::apply_command` in `partition_benchmark --files 1000 --log-extents 50000` | 1,291 million | 1,312 million | +1.6% |
| `SpillTest.FilesOfAHotDirectorySpreadOverThePartitions`, all nodes and clients, per mutation | 702,300 | 705,700 | +0.5% |
