# Three slow disks failed most writes

**Found by** a model testing the runtime and the data path.

**Symptom.** On 18 nodes in 7 racks, three disks of 700 ms failed 9 writes in 10. Without racks, 8 of 400 failed when the three slow disks changed every 3 s.

**Cause.** Placement ranked the rack limit above slowness, so every successor had the same slow nodes. And a segment could be replaced for slowness only once per 10 s.

**Fix.** A slow node whose shard is overdue for 350 ms counts as stalled. Three stalled members are replaced without a rate limit, and beyond the rack limit
if necessary. Mere slowness does neither: in a busy cluster every node is slow now and then.

A write to a segment with an oversized rack waits for the shards that let it survive that rack. Both promises cannot always hold. With racks of 3, 3, 3, 3, 2, 2 and 2 nodes
and the six disks of the small racks stalled, the 12 nodes that answer are in four racks, and the loss of one leaves 9 shards. The write then succeeds, and
`client_rack_exposed_stripes_total` counts it.

**Cost.** Fragments are moved back once the disks recover. A write to such a segment can wait 0.5 s for its 13th shard.

**Tests.** `StalledRackTest` and `WritesSucceedWhileThreeStalledDisksChangeEveryThreeSeconds`.
