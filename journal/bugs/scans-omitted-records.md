# One flipped bit truncated new replicas and backups

Found by a model that compared our assumptions with the source of RocksDB 7.8.3.

## Symptom

One bit was flipped in a leader's table file, and another voter was drained. Once the new voter led, 1,130 of 2,800 sampled
entries were unreadable while `status` said healthy. 5 of 24 backups lacked records.

## Cause

`MergingIterator::SkipNextDeleted()` pops an invalid child without reading its status, and `SeekImpl()` resets the status. The first
runs at every file boundary of a level, even without range deletions. The scan then omits the rest of that level and succeeds.
Nothing compared a copy with anything.

## Scans

`ignore_range_deletions` bypasses both functions. The price is that scans see discarded ranges until a compaction. A data id is never
reused, so replicas are unaffected. The index repair reused its range and now deletes rows one by one. An index that 0.5.0 repaired
can still have such a range, so the scan at a start confirms each row with a get. `ReadRangeDelBlock()` only logs a damaged block, so
relying on range deletions was unsafe anyway.

## Evidence of completeness

| Option | Cost per commit | Outcome |
|---|---|---|
| A digest that every flush updates | A read before each blind write. Estimated, not measured: 2 new rows x 9 replicas x 1.5 us, and disk reads once the filters exceed the cache | Rejected. It would also certify a replica that is already truncated |
| A descending scan of each page | None. A copy reads each block a second time, from the cache | Used for every page. It misses a fault that omits the same records in both directions |
| Another replica's digest at the same index | None. It needs a pause of the group | Used for backups, which pause anyway, and for `admin verify-replicas`. Not for replica copies, which must also work from a single survivor |
| The partition's counters of inodes, extents and segments | None, because they exist | Used for backups, also those of earlier releases. Entries have no counter. Not for replica copies: a truncated last survivor could never be recovered |

`verify-replicas --replace` refuses to overwrite a replica that has more records than the majority, because one damaged source can have
produced most of the copies.

## The scrub

`VerifySstFileChecksum()` skips filter partitions unless the open pins them. RocksDB also takes a manifest record with a damaged length for a
torn write, so the second open succeeded with an older state. The scrub now compares that state's sequence number with the live tables.

The new test then found one more bit. The footer has no checksum, and with `format_version` 1 instead of 5 the verification passes but
no block decompresses after a restart. The scrub reads that byte itself.

## Tests

`rocksdb_damage_test.cpp` flips a bit in every block of a small store, in the footers and in the manifest. `replica_copy_test.cpp` and
`test_truncated_replicas.py` cover the comparisons.

In one run, 0.5.0 itself truncated a replica to 45,466 of 56,005 records (109 MiB), and 1,054 of 2,800 sampled entries were unreadable. After the
upgrade, `verify-replicas` named that node in 2.7 s and `--replace` took 2.1 s. All sampled entries were then readable, and `fsck` found no problem.
