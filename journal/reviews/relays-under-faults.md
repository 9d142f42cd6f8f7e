# Relays under faults

A model-labelled review of `072f3c54`, by a model that wrote none of the code.

## Histories

18 nodes, 3 mounts and 3 libraries ran on 5 CPUs of a busy machine, with `--network-faults --fast-directories`. No run had a violation.

| Seed | Scenarios | Acknowledged writes | Excused: stalled machine | Excused: late in a stalled or paused client |
|---|---|---|---|---|
| 92101 | `fail_relays client_pause client_kill pause_leaders partition one_way_partition stale_leaders client_partition slow_network isolate_leaders` | 22,870 | 0 | 7 |
| 92102 | `fast_disk_loss wipe_2 wipe_4 absent_disks writers_wipe_2 fail_relays` | 27,547 | 1 | 11 |
| 92103 | `rolling_upgrade fail_relays client_pause pause_leaders client_partition packet_loss mount_takeover` | 6,952 | 83 | 3 |

The last run is weak evidence for `availability` and `definite_result`.

## P4 on a silent mount

One process appended to and truncated files, and compared every byte that a second mount returned to `pread`, AIO and `sendfile`. There was one run each of this code and of 0.7.0, with one partition.

| Fault | Result |
|---|---|
| The mount is cut off: fully, inbound, from the leader, or from all but the leader | No wrong read |
| Relays are delayed by 50 to 400 ms, or paused; the leader is paused; a snapshot is restored during a cut | No wrong read |
| The credential is revoked | `EACCES`, and no old data |
| The mount is paused | `sendfile` returned old pages 17 times, and 16 times in 0.7.0: the known issue `stale-size-on-silent-mount`. 0.7.0 also returned zeros 5 times |

No write failed, and the longest took 0.31 s. Mappings and forwarded changes were not tested: the first program had mappings, and blocked the thread that should have ended the cut in a page fault.

## Changed tests

| Test | Change | As strict as before |
|---|---|---|
| `ReadAheadDoesNotFloodTheLink` | No failures at 10 Mbit/s, a lower time limit, a limit on bytes | Stricter |
| `LeaderSendsFewerMessagesPerChangeThanTheFileHasWatchers` | A known issue became an assertion | Stricter |
| `test_history_under_faults_has_no_violation` | Adds `fail_relays` | Stricter |
| `SlowTargetTest` | Waits for the disk's backlog before it reads | For backfill, yes: the losses occur at the same deadline, and the backlog keeps its limit. It no longer requires reads within 20 s |
| `FakeStorageNode` | Uses the real read scheduler | Yes, but nodes without flow control are no longer the default |
| `rolling_upgrade` | From version 3 to 4 instead of 1 to 3 | Yes for this release. No history covers versions 1 and 2 |
| `conftest.py`, `tests/CMakeLists.txt`, `SimulatedCluster` | Order, isolation, fast disks, a second network thread | No limit, seed or assertion changed. Workers have 2 or more CPUs of their own, so less contention |
