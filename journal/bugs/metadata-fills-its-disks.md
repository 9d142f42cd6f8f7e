# Metadata filled the disks of all voters at once

Found by a model testing the core.

## Symptom

On a full cluster, a client went on creating files with extended attributes. Seven of nine voters stopped with
`no_space`, and nothing could be read or deleted.

## Cause

Mutations were admitted whatever the free space, and the voters of a partition grow alike.

## Fix

A node reports when its metadata disk has less free space than a flush and a compaction need. With three such voters,
creations, links, commits and new extended attributes get `no_space`. The refusal is a replicated result, so that a
retry of an applied mutation still gets its first result. Appends under an existing write lease are not refused.

## Rejected and failed attempts

Deciding by the leader's own disk would miss full followers, and one full disk would stop the partition.

A model that tested the first version found that the refusals outlasted the deletion of every file: RocksDB frees space only
in compactions, which further writes would have started. A node that is low on space now compacts its store, for at most a
tenth of the time, and the limit is twice the space that this needs.

## Tests

`test_deletions_end_the_refusals_of_full_metadata_disks` and
`SpaceLimitTest.NearlyFullMetadataDisksRefuseGrowthAndAllowDeletion`.
