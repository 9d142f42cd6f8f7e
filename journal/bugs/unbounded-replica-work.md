# A replica copy restarts, and one query could stall a partition

## Symptom

Found by a model that read the project's own records, and reproduced in simulations. A receiver that restarted after 60% of a copy
received all of it again. One query of 1,024 uncached inodes delayed appends by 0.3 s at 200 µs per read, and by 8.3 s at 8 ms.

## The query

A replica runs one query or command at a time. A query that yields would no longer be atomic with its grant of read leases.
[Prefetching](../decisions/metadata-cache-misses.md) did not cover it, for two reasons. It began only after 8 misses, when the query was already in the strand.
And the whole query was one prefetch, so on a real disk it would count as hung after 100 ms.

A query of over 32 inodes is now always prefetched, with one prefetch per inode and four in flight. It does not enter the strand after its deadline.
Cost: a second lookup of each inode of such a query, which was not measured. If no prefetch of the node ends for 100 ms, the query still enters the strand, which is how a hung disk is detected.

`SlowQueryTest.AppendsMeetTheirDeadlineOnHardDisks` has keys that never become cached, so its query expires.
`RepeatedLargeQueriesSucceedWithoutBlockingAReplica` has a cache that fills. Both failed before the fix.

## The copy

The receiver stored no position. It now writes one after each page, and a start keeps the staged records that have one for 30 s.
The store keeps a prefix of its batches in a crash, so a position never exceeds its records.

- The position's key is the prefix of the staged records, so the range deletion that erases them erases it too. By reading, 0.5.0 does the same, so it needs no feature version.
  A key of its own could outlive the records in a downgrade, and the resumed copy would lack them.
- A start reads it with `get()`, because scans ignore range deletions.
- The store is flushed after 4, 8, 16, ... pages. A flush per page would fill level 0.
- A cancelled copy erases its records only after 30 s, because a graceful stop cancels it too.

`CatchUpTest.CopyResumesAfterARestartOfItsReceiver` now passes.

**Still open.** The snapshot exists only in its source's memory. `CopyResumesAfterARestartOfItsSource` is expected to fail.
