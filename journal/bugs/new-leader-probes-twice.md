# A new leader probes each open segment again, with a request per fragment

Found by a model whose unrelated changes of the client took `BusyLeadersBatchTheProbesOfOpenSegments` beyond its limit of 224 requests.

**How it showed.** Seeds 1 to 8 gave 72 to 295 requests, and any change of the timing drew a new number.

**Cause.** A log of each probe showed that the regular checks always cost 18 requests per leader, one for each node. The rest followed a change of a leader, of which seed 1 had one and seed 6 three.
A new leader's first check of an open segment probes it, and then reads its references. Those include the writes since the probe, so it probes again.
Each answer is assessed in its own turn of the admission queue, which took 1 s for 14 segments. The second probes were thus sent for one or two segments at a time.

**Fix.** That check reads the references first, so one probe covers them. If a partition does not answer, it proceeds as before.

| Requests | Before | After |
|---|---|---|
| The test above | 72 to 295 (8 seeds) | 72 to 108 (16 seeds) |
| All leaders hand over | 363 to 428 (4 seeds) | 90 to 160 (16 seeds) |

**Not chosen.** A shared turn for the second probes would still cost two or three rounds per change, which I estimated at about 200 requests for seed 6.
The changes themselves remain: at 88% of the capacity, the busiest leader has twice the round trip of the others and hands over, although its load follows it.
That rule also replaces a leader with a slow processor, which looks the same.

**Cost.** A new leader's first probe of an open segment waits for one round of reference queries, or for its timeout while a partition is down.

**Test.** `NewBusyLeadersBatchTheProbesOfOpenSegments`.
