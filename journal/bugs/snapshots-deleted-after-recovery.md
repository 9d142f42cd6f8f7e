# A recovery deleted a volume's snapshots

Found by a model reviewing the design, and reproduced by another.

## Symptom

Partition 0 was recovered from a voter that lacked the volume. After the next removal, the snapshots were erased.

## Cause

With a read-only partition, the repair was completed without a check of the catalog. The coordinator then took a volume that the catalog lacked as deleted.

## Fix

That check includes the catalog. The coordinator deletes such snapshots only if the root's partition confirms that the volume has no root, and otherwise lists them as damaged.

## Tests

`test_snapshot_of_a_volume_that_the_catalog_lacks_is_kept`, which uses `--skip-repair`

## Cost

Removals stay refused until the partitions are writable, if the catalog needs a correction.
