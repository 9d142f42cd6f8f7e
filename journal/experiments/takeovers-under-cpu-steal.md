# Takeovers on machines with CPU steal

**Correction.** The 5 to 9 elections per second at full size were not caused by steal time. [A later run](full-size-on-mounts.md) had about 1% of steal time, and still 7 elections per second and a p99 of 8 times the floor's.
The cause was the product's own: every 5 s, each leader probed all its segments' nodes at once on its commit loop. The changes below only made takeovers tolerate more.

**Problem.** Healthy runs on virtual machines had up to 4 elections in 10 s with 4 partitions, and 5 to 9 per second with 75. The takeover had been tuned with pauses of 3 ms on average.
`slow_node_benchmark --steal-percent` adds pauses of 10 to 60 ms, and reproduces that. All figures below are simulated.

| Finding | Change | Before | After |
|---|---|---|---|
| The tolerated pause halved every 4 s, so pauses that recur every few seconds were forgotten | Below 40 ms, the peak halves every 30 s | 165 elections in 20 s, with 75 nearly idle partitions on 30 nodes and 2% steal | 46, with all changes |
| Three demoted voters disabled the takeover for up to 10 s, and each needless election demotes one | Demotions alone do so only in a majority. The factor of a loaded group no longer multiplies the peak | p99 6.06 times the healthy one in the worst of 4 seeds, for `net:200:random` and 4% steal | 1.18 |
| One demoted voter disabled the takeover from a saturated leader. The searches of 3,000 clients then kept a slow leader saturated | Only a voter that was saturated itself counts | Takeover after 2.8 s, and 94 refusals | 105 and 144 ms, and none. These two runs had a longer warm-up |
| A moved group's rate started from its last second, and the others averaged 16 s. After a step of the load it seemed up to 16 times as busy, so each move caused the next | Followers average the commit rate | 15 to 17 elections in 6 s after one node of 9 with 18 groups failed | At most 5 |
| At full size, creations took 600 ms and commits a tenth of that. They shared one estimate. The 562,000 leader queries of that run are about two per creation | Commits have their own estimate | A comparison of routes for slow calls | None, in `CallsThatAreAlwaysSlowerThanCommitsStartNoSearch` |

A bootstrap of 76 idle groups on 30 nodes without steal has about 25 transfers in its first 4 s. That is the balancing itself, and it ends.

## What a takeover costs

Only the clients that call the partition react. Each sends two queries to followers, up to three route probes, and its repeated call. It also needs a handshake, unless it has a connection to the successor.
With 3,000 clients on 4 partitions, the successor has no connections, and the handshakes dominate: the slowest write took 356 to 390 ms, against about 150 ms with 40 clients.
With a leader on every metadata node, most of those connections exist.
