# A client kept a segment on a hung disk

**Found by** a model testing the runtime and the data path.

**Symptom.** With 12 of 14 nodes up and one hung disk, some clients failed every write, while new clients failed none.

**Cause.** A segment was replaced only by one on better nodes. The same nodes would have done, because a node puts no new fragment on a stalled disk.

**Fix.** A quorum that is overdue for 0.6 s replaces its segment even by the same nodes, within the rate limit for slowness. A node notices the stall within 0.5 s.
A first version waited 1 s for both, so the writes of that second failed.

**Cost.** The first write takes about 0.7 s, and fails if the client has used up that rate limit. Three disks that stay that slow, without a spare node, cost each client a segment per 10 s.

**Test.** `SegmentOnAHungDiskIsReplacedWithoutASpareNode`.
