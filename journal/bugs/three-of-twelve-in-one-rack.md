# A write to twelve nodes with three in one rack does not survive that rack

**Found by** a model that followed up the limits in the documents. It is still open.

**Cause.** Each node stores one shard of a stripe. Twelve shards less three are nine, and a read needs ten.

**Failed attempt.** The client refused a stripe that would not survive a rack's loss. That write then gave `unavailable`, although twelve nodes answered.
So did the write of `WriteWaitsForAThirteenthShardButNotBeyondItsDeadline`, with only two slow disks. That breaks the promise that twelve nodes suffice, so the change was removed.

**Not built.** A thirteenth shard on a node of another rack would keep both promises. Layouts, the index of a node's fragments and placement all assume one shard per node.
A leader of 0.6.0 also refuses such a segment, and backfill would have to move the extra shard before the stripe survives four losses.

**Test.** `WriteToTwelveNodesWithThreeInOneRackSurvivesThatRack` is expected to fail.
