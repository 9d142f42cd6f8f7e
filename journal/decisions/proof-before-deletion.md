# Only proof may discard data

The [safety review](../reviews/safety-review.md) suspected several ways to lose data without reproducing them. Each
got a test first, and each test failed as predicted. The options that were not chosen were not built.

## A read error is not corruption

With reads failing briefly on five nodes, one read of a file made all five drop their blocks, and the file
stayed unreadable after the fault had ended. A restart with such an error also forgot an acknowledged
direct write.

| Option | Why not |
|---|---|
| Drop on `EIO` only | A controller reset and a bad sector both give `EIO` |
| Never drop, and do nothing else | A bad sector would count as a durable shard for ever |
| Drop after the error has lasted | Any duration can be exceeded on five nodes at once |
| **Keep the block, and have the segment rewritten** | Chosen. The old fragments go only after 14 new shards are durable |

The node reports only if a second read fails a minute later. Otherwise a scrub during a reset would have
every segment of the disk rewritten. The price: a bad sector costs the copy of a segment instead of one
block, a segment that only a backup refers to keeps its bad sector, and a bad sector under a direct write
that a restart must verify fails the whole disk.

## Retention trusted one node's map and two wall clocks

A leader whose map predated the backup deleted the segment at once. The owner now asks the controller,
after it has collected the references; in the other order a backup could start in between.

Setting all wall clocks 48 hours ahead also ended the retention. Epochs are no substitute, because `gc run`
starts them at will. A partition leader's monotonic time restarts with every election, so with daily
backups a segment might never be freed. The controller instead adds its monotonic time to a replicated
counter, in steps of 1% of the period, between 1 s and 1 min. Every error of that clock lengthens a period,
except that a reading lags, for which the comparison has a margin of four steps.

## A recovered partition swept segments that it had forgotten

After `admin recover`, ids that the surviving replica never saw count as allocated and gone. Their
fragments were deleted although files of other partitions referred to them. Keeping them would not have
been enough, since no reader finds a fragment without the layout. So the sweep asks for references and
recreates the record. The tests erase the record directly; none runs `admin recover` with a lagging replica.

## `gc run` could repeat a step for ever

Progress restarted the retry timeout, and writers supply a merge with endless progress. The number of
restarts is now limited, for all steps. Still unbounded: a new leader starts a running step again, so leaders
that keep changing faster than a step takes prolong the command.

## Further rules of 0.6.0

Listings of each node find the fragments that outlive their segment, such as late shards.
A fragment is deleted only if its location was retired, or if its segment id was allocated and all partitions confirm that the segment is closed and unreferenced.

A recovery can also lose the record of a segment that files refer to. Before any other maintenance, the leader raises every partition's watermark to the rollback epoch,
so that no client commits into such a segment. It then recreates the records from the nodes' fragment lists, which needs ten shard indexes of each.

On a full cluster, merging stops, and compaction writes into the nodes' reserve. Without a reserve no segment could be emptied, so three rules protect it:

- A partition has one group of segments in the reserve at a time.
- The groups are small enough for those of all partitions to fit. This assumes the default reserve of 5%.
- A node with an exhausted reserve is avoided. With fewer than 14 others, compaction fails with `no_space`.

A step is repeated after transient errors until it has made no progress for 30 s. Progress restarts that timeout at most 9 times, and an election at most 10 times.
If a step fails, the others still run, and the command exits with the first error.
