# Incremental backups, and interrupted restores

## Problem

A backup of 5 billion files was computed at 1 TB or more, every day. An interrupted restore left all partitions suspended until a person repeated it.

## Incremental backups

| Option | Result |
|---|---|
| Copy new RocksDB table files | Rejected. The groups of a node share one store, and the source replica changes between backups |
| A change index in each partition | Rejected. It adds a write to every commit, and the check of a backup's completeness needs all records anyway |
| The `A` rows of snapshots | Rejected. They exist only in volumes with snapshots, and omit the segment table |
| Compare pages by the existing record digest | Rejected. It misses a changed value with a probability of 2^-32, and a backup compares millions of pages |
| Compare pages by SHA-256, and store changed records | Chosen |

The file grows with the changed records, and the traffic with the changed pages. Two replicas still scan each partition, and the command reads the base twice.
`BackupReader` returns complete pages, so no user of a backup has changed.
The first version stored the name that `--base` gave. A model that tested it found that a symbolic link `latest` then broke the chain when it moved. Links are now resolved.

## Interrupted commands

The switch of a restore needs only the node and import id of each staged copy, so these are now in the map. The command and the controller's leader run the same function on them.
An import does not survive a restart of its node. That case still needs the file, and so a person.

A recovery can be interrupted between its announcement and the start of its lineage. Starting again whenever no reachable replica has that lineage would lose data:
the lineage may have accepted writes on nodes that are now down. The controller therefore requires that each member either answers with an older lineage or has been down since before the announcement.

An interrupted backup is not resumed. Its file is on the command's machine, and its snapshots expire after 30 s. It blocks nothing.
The next backup [removes its file and its retention](../bugs/interrupted-backup-leftovers.md).
