# The scrub read the index from a cache

Found by a model testing storage and repair.

## Symptom

Bytes of an index's table file were changed on 8 running nodes, two at a time, with five scrub passes in between.
Nothing was reported. After a restart, 5 or 6 nodes exited and no file was readable.

## Cause

The block cache is sized to hold the whole index, and the scrub read rows through it.

## Fix

Once per `scrub_interval_ms`, each table file is verified with direct reads, and the manifest by opening the store a
second time. This is independent of the pass over the fragments, which takes weeks on a large disk.

A damaged index is copied row by row into a new store, which replaces it by an atomic exchange of the directories.
Cached rows survive. An unreadable partial block is dropped and rebuilt from other nodes, and an unreadable range set
fails the disk, as before. Checkpoints wait during the copy.

The identity files had the same gap, and are rewritten at that interval. Their checksum now covers the format version,
because one changed bit there stopped the whole node.

## Rejected and failed attempts

Failing the disk would rebuild terabytes for one block. A RocksDB compaction rewrites a damaged table only if every
block is cached, and otherwise stops the store.

The first version also created an absent identity file. A model that tested it showed that this marked the bare mount point of
a detached disk as a disk of the node.

## Tests

`test_store_scrub.py`, `DamageDetectionTest.ScrubReplacesADamagedIndexAndDropsOnlyTheUnreadableBlocks` and
`NodeIdentityTest.DamagedVersionFieldFailsOnlyItsDisk`.
