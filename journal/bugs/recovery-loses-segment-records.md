# Files of a healthy partition were unreadable for 20 s after a recovery

**Cause.** A segment has a random owner. Its recovery lost the record, and only the fragment sweeper recreated it, after its first sleep.
Adoption also needed a spare node for each missing shard, so with fewer than 14 nodes up it never succeeded.

**Fix.** The recovered leader adopts records before it starts maintenance, which `admin recover` waits for. Missing shards get placeholder locations.

Listing the nodes is not enough, by reading: a client's standby segment has no fragment yet, and a healthy partition accepted commits into it for another minute.
Adoption on a reader's request would cover that, but would leave unread data without backfill. The leader therefore first raises all commit watermarks.

**Test.** `LostRecordTest`.

## Returning members were promoted slowly

The replica mover considered a recovered group audited at 5 voters, and left the others to the round-robin audit: 2 s times the number of groups for each member.
It now remembers the members that are not voters, and acts when one is up. Polling such groups all the time was the alternative; it would never end without a spare node.
