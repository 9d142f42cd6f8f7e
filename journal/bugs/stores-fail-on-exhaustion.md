# A full file system, or a minute without descriptors, failed disks until a restart

## Symptom

Found by a model that read the project's own records. Within 10 s after another program had filled the file systems, most of 14
disks had failed and reads gave `unavailable`. The replicas stopped at their next checkpoint, and stayed stopped once space was
free. The case of descriptors follows from the retry limit in the source.

## Cause

Any failed flush of RocksDB counted as a failure of the disk.

## Fix

RocksDB resumes by itself once a memtable fits, so the same batch is repeated. Reads and deletions continue meanwhile. Replicas
that wait for a minute are replaced. The wait for a descriptor has no limit; reads need none.

A bad sector that a restart has to verify still fails its disk, because the node cannot tell what the sector held. That is one
loss, and is rebuilt.

My first version marked the whole disk as hung during that wait. A model testing it found that its fragments then became unreadable.

It also found that the scrubs took a minute without descriptors for damage. They now wait too.

## Tests

`test_disks_survive_checkpoints_on_full_file_systems`, `test_replicas_survive_checkpoints_on_full_file_systems`,
`RocksDbStoreTest.StoreSurvivesMoreThanAMinuteWithoutAFreeDescriptor`.
