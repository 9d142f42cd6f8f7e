# An abandoned `replication` directory rolled the metadata back

Found by a model testing storage and repair.

## Symptom

Each node ran once without its first disk. After `directories` was reordered, a written file was gone and a deleted one
was back.

## Cause

The run without the first disk created a second `replication` directory, and a start took the first one that it found.

## Fix

A node that finds no replicas while a directory is unusable runs without its metadata role, so it creates no second
directory. If an earlier release has left several, the unused ones are renamed. Cost: such a node hosts no replicas
until the disk is mounted, replaced or removed from `directories`.

## Rejected and failed attempts

Numbering the directories and taking the newest loses everything if all nodes start once without their first disk after
a power loss: the newest directories are then empty.

## Tests

`NodeIdentityTest.ReplicasAreNotCreatedWhileTheirDiskMayBeAbsent` and
`UnusedReplicasOfAnEarlierReleaseAreNeverSelected`.
