# A client kept a segment on a hung disk

**Found by** a model testing the runtime and the data path.

**Symptom.** With 12 of 14 nodes up and one hung disk, some clients failed every write, while new clients failed none.

**Cause.** A segment was replaced only by one on better nodes. The same nodes would have done, because a node puts no new fragment on a stalled disk.

**Fix.** A quorum that is overdue for 1 s replaces its segment even by the same nodes, within the rate limit for slowness. A node takes that long to notice the stall.

**Cost.** The writes of the first second still fail. Three disks that stay that slow, without a spare node, cost each client a segment per 10 s.

**Test.** `SegmentOnAHungDiskIsReplacedWithoutASpareNode`.
