# A client's first write is refused if it cannot reach two other leaders

Found by a model testing the deadlines.

**Cause.** Any partition can open a segment. The client asks a second one after 0.4 s and a third after 1.2 s, but a write has 1 s for its shards. The request looked for a relay only after 2 s, because it has a timeout of 6 s.

**Failed attempt.** Asking a further partition every 300 ms fixed the case. But busy leaders then opened more segments that stayed empty, and their probes exceeded the limit of `BusyLeadersBatchTheProbesOfOpenSegments`.

**Fix.** The first request has the timeout of a write, so it looks for a relay as early as a commit does. That opens no further segment. The later requests keep 6 s, for the queue of an overloaded leader.
With one partition, the only request keeps 6 s too.

**Test.** `ClientWithoutASegmentWritesAlthoughItCannotReachTwoOtherLeaders`. 11 of its 40 clients were refused without the fix.
