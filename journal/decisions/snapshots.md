# Snapshots of volumes

## Problem

Getting back yesterday's file needed a metadata backup of the whole cluster. A volume spans all partitions, so a snapshot needs a
consistent cut across Raft groups, and no write may wait for the slowest of them.

## The cut

| Option | Verdict |
|---|---|
| Pause all proposals, as `admin backup` does | Not built. Every write would wait for the slowest partition |
| Timestamps | Not built. Safety would depend on clocks |
| Prepare everywhere, cut in partition 0, and let mutations in between ask partition 0 | Chosen |

The model `tests/model/test_snapshot_cut.py` found no violation in 1,500 runs with failovers, and one without each of its eight rules.
At first, the check at apply time seemed unnecessary in 5,000 runs. A mutation that arrives before its partition has applied the
preparation has begun before the instant. The rule matters only for a leader whose applied state lags, which the model then gained.

## Changes from the plan

| Plan | Built | Why |
|---|---|---|
| Add the snapshot id to `FileHandle`, directory references and every cache key | A separate method, client type, node table and handler table | No live cache, lease, claim or watch can see a snapshot, and no live call site changed |
| Preserve garbage and retained files with the stamp at their removal | Use the stamp of the change that made them dead | A snapshot just after a large deletion would otherwise retain data that it cannot show |
| The leader proposes the cut before a mutation | The command carries `cut_id` | It saves the mutation one replication round |
| Snapshots in `VolumeRecord` | Their own row per volume | `statfs` and the dashboard fetch that record |
| The repair of `admin recover` compares the catalog | The leader compares it periodically after any rollback | It also covers `admin restore`, and needs no running command |
| Share a retention record with backups | None | Preserved extents keep their `R` rows, which the backups' retention already reads |

Index rows for a later comparison of two snapshots are stored, including those for a directory whose entry has an older stamp.

## Cost without snapshots

Callgrind counted the instructions of `Partition::apply_command` in `partition_benchmark --files 1000 --log-extents 50000`, in one
run each: 1,356 million before and 1,375 million after, or 1.014 times. A birth id of 0 is not stored, so rows keep their size.

## Rounds under load

One mutation that skips its check fails the round, so slow nodes were expected to fail many. `slow_node_benchmark` showed otherwise:
no round failed in about 690 snapshots under 13 faults of one or two nodes. With 64 partitions and 1% of 300 nodes slow, 1 of 61 failed.
The p99 of writes was 0.96 to 1.07 times that without snapshots at an interval of 10 s, and 1.16 and 1.18 times at 0.5 s.

The real fault was a uniform delay. With 30 ms on every metadata node, each check exceeded its fixed 100 ms.

| Timeout of the check | Snapshots under load, for two seeds |
|---|---|
| 100 ms | None until the load ended |
| 8 times the leader's estimated commit time | None. The estimate is 0 unless rounds of the log are slow |
| Twice the longest check of the preceding round | 13 and 10 in 15 s, with 1 and 3 failed rounds. Continuous rounds raised the p99 from 330 to 550 ms |

With 60 ms, 40% of the writes failed in that run, and most rounds still failed.

## Reads

Snapshots at first had only the kernel's read-ahead. On a loaded host, `dd` read 57 and 87 MB/s from them, beside 89 and 150 MB/s from live files.
With the client's read-ahead, it read 133 and 150 MB/s, beside 115 and 164 MB/s.

## Do the tests fail?

| Temporary defect | Failed tests |
|---|---|
| No mutation checks the cut | 2 of 4 simulations |
| Entries use the participant's cut id | 4 of 4 simulations |
| A participant does not cut before it commits | 1 of 4 simulations |
| A garbage range forgets its cut id | 6 unit tests |
| A swap forgets the birth id | 6 unit tests |

## Timeouts, rows and recovery in 0.6.0

The timeout is twice the leader's longest check of the preceding round, and at least 100 ms. It leaves the mutation 600 ms.

| Row | Preserved by | Note |
|---|---|---|
| Inode | `InodeUpdate::change_attributes`, `delete_inode` | Not after the loss of its last link |
| Entry | `InodeUpdate::replace_entry` | With a lower stamp than its directory, it adds an `A` row for the directory's prefix |
| Extent | `ExtentStore::remove_extent_part` | Its cut id is the inode's `birth_id`, which a garbage range stores too |
| Extended attributes | `InodeUpdate::set_extended_attribute`, `delete_inode` | As one set per inode |

A swap preserves nothing. It keeps each byte's `birth_id` and layer, and finds preserved extents through their `R` rows.
The catalog keeps a deleted snapshot until 10 s after every partition has logged the deletion.

A fence discards the prepared round. In partition 0, it also raises `cut_id` to the generation floor, so that no id is used twice.
After a rollback, partition 0's leader compares the catalog with all partitions every 10 s. It marks each snapshot that either side lacks as damaged.

In the simulator, quotas and a snapshot every 10 s make the p99 of writes 0.98, 1.02 and 1.04 times that without, for seeds 1 to 3:

```sh
slow_node_benchmark --seed 1 --snapshot-interval 10 --partitions 64 --metadata-nodes 64 --storage-nodes 236 \
    --clients 300 --steal-percent 3 --rate 15000 --duration 12 net:500:percent
```
