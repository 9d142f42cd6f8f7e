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
