# A client's first write is refused if it cannot reach two other leaders

Found by a model testing the deadlines.

**Cause.** Any partition can open a segment. The client asks a second one after 0.4 s and a third after 1.2 s, but a write has 1 s for its shards. The request looks for a relay only after 2 s, because it has a timeout of 6 s.

**Failed attempts.** Both fixed the case, and both took `BusyLeadersBatchTheProbesOfOpenSegments` beyond its limit of 224 probes.

| Attempt | Probes |
|---|---|
| Ask a further partition every 300 ms | 225 |
| Give the first request the timeout of a write, so that it looks for a relay as early as a commit does (`dcba8abb`) | 241. Busy leaders refuse that request sooner, and 86 segments were requested instead of 80 |

The first guess was that more empty segments cause the probes. That is at most a part of it: with seeds 1 to 8, the unchanged client has 72 to 295 probes, and the second attempt 72 to 241.
So seed 6 exceeded the limit without either change. [That cause](new-leader-probes-twice.md) is fixed.

**Fix.** The request keeps its timeout of 6 s, but checks its route as often as a commit does during its first second. One early check would not suffice, because a newly found leader is not checked for 300 ms.

**Cost.** Route probes of clients that wait over 300 ms for a segment.

**Test.** `ClientWithoutASegmentWritesAlthoughItCannotReachTwoOtherLeaders`.
