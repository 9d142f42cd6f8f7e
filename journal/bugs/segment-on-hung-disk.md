# A client kept a segment on a hung disk

**Found by** a model testing the runtime and the data path.

**Symptom.** With 12 of 14 nodes up and one hung disk, some clients failed every write, while new clients failed none.

**Cause.** A segment was replaced only by one on better nodes. The same nodes would have done, because a node puts no new fragment on a stalled disk.

**Fix.** A quorum that is overdue for 0.6 s replaces its segment even by the same nodes, within the rate limit for slowness. A node notices the stall within 0.5 s.
A first version waited 1 s for both, so the writes of that second failed.

**Cost.** The first write takes about 0.7 s, and fails if the client has used up that rate limit. Three disks that stay that slow, without a spare node, cost each client a segment per 10 s.

**Test.** `SegmentOnAHungDiskIsReplacedWithoutASpareNode`.

## The rate limit kept the segment for up to 10 s

**Symptom.** On a loaded host, one client of one run had 15 refused writes. Five more runs, at load averages of about 40, had none.

**Cause.** Two quorums that are merely late use both tokens of the rate limit, and the next token takes 10 s. If a disk hangs in that time, all writes fail until then, and not only the first.
Two pauses of one node for 0.85 s, ending 3 s before the first write to the hung disk, repeat the symptom: 4 and 5 of 8 clients had 6 to 9 refusals in two runs.
That this also caused the original run is an inference: 15 refusals took about 7 s, and that test's earlier writes precede the hang by 3 s.

**Fix.** A write that times out already starts a probe of its silent nodes. If a node answers that probe while the older shard is still pending, it has a working disk, and the segment is replaced without a token.
A node whose disks are all slow answers the shard first, so the rate limit still applies to it.

**Not built at first.** A probe at each expired quorum would save the first write too. But probes pass through the journal, so they could overtake the large shards of an overloaded disk, and add segments to the overload.

**Tests.** `SegmentOnAHungDiskIsReplacedAfterTheRateLimitIsExhausted` had 8 failed writes of 10 without the fix. `NodeThatIsAlsoSlowForProbesCausesNoSegmentsBeyondTheRateLimit` checks the cost.

## The first write is still refused (open)

This is the known issue `first-write-to-hung-disk`. The probe starts only when that write times out.

**Failed attempt.** In dc097308, it started when the quorum expired, for members that had answered nothing on that lane since the shard was sent.
On a real cluster, two pauses of 0.85 s used up the tokens before a disk was frozen. 4 of 8 clients then had one refusal each, and none with that change.

A model testing it slowed 3 of 14 disks to 700 ms per sync. 47 of 85 writes were refused, against 10 of 96 before. By reading, the probe's own sync pushed the next shard beyond 1 s.
That is worse than the old bug, so the change was reverted.

**Test.** `SegmentOnAHungDiskIsReplacedAfterTheRateLimitIsExhausted` is expected to fail.
