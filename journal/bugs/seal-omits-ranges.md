# A seal omitted ranges of files and backups

Found by a model testing storage and repair. A model testing the operator's tools showed the case of dead nodes.

## Symptom

Nodes ran without some disks while a segment was sealed or checked. With the disks back everything was readable, but a
later drain of five nodes destroyed 9 to 15 of 120 files, or most of a backup. A backup's unsealed segment was also lost
when all its nodes were dead and then returned.

## Cause

A check considered only ranges with a visible shard, and asked the reverse indexes only if none was recoverable. A later
seal could shrink the sealed ranges but never extend them. Relocation copies only those ranges, and then deletes the
source.

## Fix

Every range on ten shards is recoverable, sealed or not, and sealed ranges only grow. That also heals the records of
earlier releases, because the restart of an upgrade checks every segment. The first seal needs the references of all
partitions.

The cluster lacks a backup's references. For a segment that the retention covers, a range therefore counts as live if it
was sealed, was seen recoverable, or could have 12 shards together with the nodes that are silent or lack a disk. Such a
range blocks the seal, and with it the deletion of any source. The retention is read from the controller, and only when
there is such a range.

Cost: one more scan of a segment's references before its first seal.

## Rejected and failed attempts

Counting a range that could have 10 shards would turn an abandoned write on 9 nodes into a reported loss as soon as one
node is dead. With 12 it takes three such nodes. Blocking the seal without regard to backups would have stalled drains
for garbage.

## Tests

`AbsentDiskTest`, and `RandomAbsentDiskTest`, which combines several disks, absent disks, backups and drains.
