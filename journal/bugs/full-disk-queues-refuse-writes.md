# Three hung disks with full queues make clients refuse every write

Found by a model testing the deadlines.

**How it showed.** Three of 18 disks hung, and other jobs filled their queues. Clients that appended once per second got `overloaded` for every write, although 15 nodes were healthy.

**Cause.** A full queue refuses a shard at once. The client repeated it for 140 ms and then failed the stripe. With peers of 20 ms, that ended before the node counted as slow, so the segment was never replaced.
A node that refused was thus treated better than one that stayed silent.

**Fix.** The client repeats a refused shard, with a doubling delay, for as long as a write waits for it. The shard stays pending, so the existing detection of slow nodes replaces the segment and hedges the stripe.

The report suggested counting a final refusal as a stall. That would have been a second way to mark nodes, with its own rule for a cluster in which all nodes refuse.

**Cost.** If all nodes refuse, a write fails after 1 s instead of 140 ms, and sends each shard up to three more times.

**Test.** `StalledNodeTest.SegmentOnThreeDisksWithFullQueuesIsReplaced`.
