# Which planted bugs the oracles find

A model planted each bug in a temporary build, and ran the tests with their default seeds unless noted.

| Planted bug | Test | Result |
|---|---|---|
| The [recreation of an unlinked file](../bugs/recreation-of-unlinked-file.md) of 0.6.0, by disabling its fix | `ReloadTest` | 5 of 30 seeds fail |
| | `TwoPartitionReloadTest` | **Missed** by its 6 seeds, which create fewer files |
| A snapshot's preserved bytes are not marked for the flush | `ReloadTest` | **Missed** |
| | `TwoPartitionReloadTest` | 6 of 6 fail |
| A restarted participant loads no prepared branches | `ReloadTest` | **Missed** |
| | `TwoPartitionReloadTest` | 6 of 6 fail |
| A frozen file accepts writes | `FeatureFaultsTest`, seed 1 | Fails |
| Rows are preserved for the oldest snapshot instead of the newest | `FeatureFaultsTest`, seed 1 | Fails: files are missing from a snapshot |
| A mutation does not check for the cut of a prepared snapshot | `FeatureFaultsTest`, seed 1 | **Missed.** Few of its changes depend on each other within one round trip |
| One field of the header differs among the replicas | The comparison at the end of a simulation | Fails |
| | The comparison at the end of a checker run | Fails |
| A key changes during `get`, without synchronization | `ThreadSanitizerReportsARaceOnAKey` | Reported in both orders. Without `SanitizedRead`, in neither |

## The reload tests

`ReloadTest` draws all 14 kinds of mutation from the schema, but has one partition and five other commands. It misses both bugs that need a transaction or a snapshot, so `TwoPartitionReloadTest` was added.
That passed 150 seeds. A seed commits about 15 to 80 transactions, and cuts about 30 snapshots.
Its first version committed almost none, because one random `expire_sessions` ended all later sessions.

Neither test has the commands of the snapshot catalog, `fence_epoch`, `raise_commit_watermark`, `correct_namespace`, or those of earlier releases.

## The features under faults

`FeatureFaultsTest` passed 60 seeds of both of its tests, and found no bug of the product. It has no recovery, no mirror and no exceeded quota.

## ThreadSanitizer

The suppression of RocksDB's frames stays, because a rule cannot tell its buffers from ours. `called_from_lib` would also ignore RocksDB's mutexes, which order the project's callbacks.
The store instead reports a read before and after each call, from a stack without RocksDB.

The first planted race, on a value of 4 KiB during `write`, was reported without that change too, probably because libstdc++ copies it, so that the stack has no frame of RocksDB.

The tests of the store and of real disks then passed 12 times under ThreadSanitizer, without a report.
