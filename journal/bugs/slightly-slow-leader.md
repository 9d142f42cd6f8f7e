# A slightly slow leader is never replaced

**Found by** a model testing the deadlines. It was the known issue `slightly-slow-leader`.

**Symptom.** All nodes delay their packets by 10 ms, and the leader by 28 ms. It keeps leading, and the median write takes 78 ms instead of 42.

**Cause.** A [takeover](../decisions/leader-takeover.md) needs twice the round trip of the other voters, plus 46 ms if the group counts as loaded. Any round trip over 10 ms counts as load.
Those limits exist because a leader near its capacity is slower than its followers, and so would its successor be.

**Fix.** A queue raises the mean round trip, but rarely the shortest one of a whole second. A delay of the network raises both.
So each voter also compares the shortest round trips. After three seconds in a row with 1.5 times that of its peers plus 3 ms, it counts a ping as late once it takes 3 ms longer than those of the peers.
The existing takeover follows, which needs a quorum of such voters. A saturated leader is exempt. No message changes.
On the real cluster, the median is back at 42 ms.

A first version had no margin, so its timer was due at once. `GroupStaysSafeAndConverges` rejected that on about 1 seed in 100, although on none of its default ones. 2,400 seeds pass now.

**Cost.** While the leader's round trip exceeds 9 ms, each follower pings the other followers once per second. A faster network sends nothing more.

**What remains.** A smaller delay is tolerated, by design. So is one that lasts for under about 5 s in a loaded group.

**Tests.** `SlightlySlowLeaderOnASlowNetworkIsReplaced`, which passes with the seeds 1 to 20. `LastingDelayOfAllNodesOrOfThreeLinksCausesNoElection` checks for needless elections.
