# Safety review

A model review, not a human one, by a model that wrote none of the reviewed code. It read reclamation,
repair, the client, the metadata state machine, Raft, replication, storage, RPC, TLS, backup and restore.
It did not read the event loop, the codec, placement, most of the controller and the mount, or the
benchmarks. Timings are from a machine at a load average above 100.

## Bugs that were reproduced and fixed

**One unreadable RocksDB block could delete a live segment from all 14 nodes.** After a read error the
group store finds nothing, and the node discards its responses and proposals. The fragment sweep does
neither: it took the absent record as proof of reclamation and sent the deletions before the replica
stopped. During `gc run` it handles 16 nodes at once. `is_reclaimed()` is now false after a disk error.
The simulated disk could not fail a read, so no seed could find this; now it can.

**An outage of five nodes destroyed data that only a backup referred to.** With nine shards reachable and
no reference, the segment looked complete and empty. Once the nodes were dead, its fragments were
"moved" with no bytes, the seal retired the old locations, and the returning nodes deleted them. Such a
segment is no longer sealed while a location does not answer.

`false_deletion_test.cpp` has both. Before the fixes, each ended with an unreadable file.

**A partition with about a million files slowed down sharply.** Unlinking them had not finished after
10 minutes. Wrong guess: tombstones. `strace` showed 1,170 reads of one 4,223,306-byte block in a second:
the Bloom filter of one table file was larger than a 4 MiB shard of the block cache, so it never stayed
there. Filters and indexes are now partitioned. `rocksdb_store_test.cpp` counts the bytes that 2,000
gets read: 10 GB without partitioning, against a limit of 20 MB.

| `partition_benchmark --files 1000000`, event loop CPU per operation | Before | After |
|---|---|---|
| Create | 8.3 us | 9.2 us |
| Append | 40.4 us | 6.3 us |
| Unlink a file of four extents | not finished when the run was stopped at 7 min | 58.5 us |

## Do elections sustain themselves?

A run on an overloaded machine had 398 `outcome_unknown` and terms up to 34. In the simulator, all 18
nodes were impaired for 30 s, under 4 clients. One seed; five groups.

| Impairment of every node | Leader changes | With one defence off | Acknowledged writes | Failed (`outcome_unknown`) |
|---|---|---|---|---|
| None | 0 | | 1,093 | 0 |
| Random pauses up to 100 ms | 44 | 0 (a) | 1,046 | 0 |
| Random pauses up to 400 ms | 45 | 18 (a) | 297 | 0 |
| Network delay 40 ms | 46 | 0 (b) | 530 | 0 |
| Network delay 80 ms | 51 | 0 (b) | 251 | 1 (1) |
| Network delay 140 ms | 59 | 14 (b) | 95 | 50 (9) |
| Disk delay 250 ms | 1 | 0 (b) | 146 | 15 (2) |
| Disk delay 400 ms | 0 | 0 (b) | 68 | 89 (5) |

(a) `active_election_timeout_ms=0`; (b) `slow_leader_threshold_ms=0`.

The 60 ms timeout explains high terms, but those elections failed no write, and at most two followed
the end of an impairment. Unknown outcomes come when a commit takes longer than its reserve, also with no
election. When every node is slow, hand-overs are useless and cost something: without them the 80 ms and
250 ms rows had 343 and 193 writes and no error. The defaults stay, because they serve the case of a few
slow nodes. The simulator charges no CPU time, so feedback through CPU load is not ruled out.

## Can the cluster simulation fail?

Bugs were planted in a copy, one at a time. The scenarios then gained a run with 11 nodes, `gc run`,
`fsck`, a final check that deleting all files leaves no fragment, store read errors, races with a slow
rewrite, and seeds without compaction, which can hide errors of repair by rewriting the data.

| Planted bug | Seeds of 6 that fail, before | After |
|---|---|---|
| Compaction swaps at 12 shards | 0 | 6 |
| A mark skips one partition | 6 | 6 |
| No deduplication | 6 | 6 |
| No commit watermark | 5 | 5 |
| Unconditional swap | 0 | 2 |
| Acknowledgement at 11 shards | 0 | 5 |
| Seal of an incomplete segment | 0 | 1 |
| No read barrier | 6 | 6 |
| No sweep of orphaned fragments | 0 | 6 |
| An abort keeps the new inode | 0 | 0; `AbortDeletesAPreparedInode` fails |
| A mark ignores a partition's error | 1 | 0; `NothingIsReclaimedWhileAPartitionDoesNotAnswer` fails |

## Two other checks

- `test_cleanup_floods_metadata_only_with_the_defence_off` turns hedging off and subtracts all retries of
  the client, so it would pass a client that retried `file_gone` itself.
  `MetadataRefusesExactlyOneRequestPerDeadHandle` now counts with the defaults and subtracts nothing.
- `tests/test_one_definition_rule.py` fails if two types with external linkage have one name. It does not
  cover functions.

## Suspected from reading

- `admin restore` accepts a backup that an earlier restore has invalidated, and it checks the retention
  only before the staging, which can take long. Either gives unreadable files without a warning.
  Both were fixed later, with tests in `test_recovery.py`.
- Read errors, a stale cluster map and clock jumps could discard data. All three were
  [reproduced and fixed](proof-before-deletion.md) later.
