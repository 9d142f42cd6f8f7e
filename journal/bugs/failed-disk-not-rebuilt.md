# A disk that returned EIO was not counted as failed

Found by a model testing storage and repair.

## Symptom

The file systems of four disks were shut down. Nothing was rebuilt, and one later node loss made 12 to 48 of 300 files
unreadable.

## Cause

Only a failed journal write or sync marked a disk. Every error of `open` counted as a lack of descriptors, so
checkpoints were retried for ever and refused all writes before they reached the journal. An idle disk got no write at
all.

## Fix

Only EMFILE, ENFILE, ENOMEM and ENOSPC are retried. Each disk also gets an empty journal record per checkpoint interval,
which is the cost: one small write every 10 s.

## Rejected and failed attempts

Failing the disk on any other error of `open` would let [one corrupt inode](inaccessible-fragment-file.md) take a
whole disk. The blocks of that file are dropped instead. The drop is a journal record, which fails if the disk has.

## Tests

`DamageDetectionTest.IdleDiskThatFailsIsCountedAsFailed`.
