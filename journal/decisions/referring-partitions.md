# Marking without all partitions

Every mark asked every partition. With 256 partitions, the daily sweep of 5 to 75 million segments is 15,000 to 220,000
seeks per second, by arithmetic. One partition without a majority also stopped everything: marks failed as a batch, hints for
its segments stayed at the head of the list, and a new leader could not learn which epochs were closed.

A closed segment's references only disappear, and an inode never changes its partition. So the first mark stores the partitions
that refer to the segment, and later marks ask only those. The first mark still asks all: about 10,000 seeks per second in the
whole cluster if 3,000 clients each open four segments per epoch.

## The set does not only shrink

`admin recover` returns a partition to the state of a lagging replica, and a restore combines snapshots of different
moments. Either can bring back a reference in a partition that has left the set. `fsck` would find nothing wrong, and a later
mark would delete the only copy.

| Option | Why not |
|---|---|
| Ask all partitions before a deletion, and require only the members' answers | The recovered partition may be the one that does not answer |
| The command clears the sets of all partitions | It would need all of them, and several can be lost at once |
| Never shrink the set after the first mark | The rollback can go back to before that mark |
| **A rollback epoch in the controller** | Chosen. Both commands already need the controller, and so does each deletion |

A set carries the lowest watermark of the mark that asked everybody. A partition had no watermark above the rollback epoch
before its rollback, so a higher one proves that it answered afterwards. A recovered controller may have forgotten a
rollback, and so announces one itself.

## What still waits

A segment without a first mark needs every partition, because one that does not answer may be accepting commits on the other
side of a network fault. A partition could register the newest epoch that it accepts with the controller, so that later segments
need not ask it. That puts the controller on the path of the first commit in each epoch and of write leases, and was not built.

## Planted bugs

Each of these failed a test in `marking_test.cpp`: a failed partition counts as having no reference; the set is never used; it keeps
only one partition; the map's rollback epoch is ignored; the controller's is ignored; no rollback is announced; undelivered hints
are cleared; compaction starts a segment that it cannot empty. The rollback tests write an obsolete set directly; none runs
`admin recover`.
