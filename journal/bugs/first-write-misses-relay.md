# A client's first write is refused if it cannot reach two other leaders (open)

Found by a model testing the deadlines.

**Cause.** Any partition can open a segment. The client asks a second one after 0.4 s and a third after 1.2 s, but a write has 1 s for its shards. The request looks for a relay only after 2 s, because it has a timeout of 6 s.

**Failed attempt.** The attempt asked a further partition every 300 ms. Busy leaders then opened more segments that stayed empty, and their probes exceeded the limit of `BusyLeadersBatchTheProbesOfOpenSegments`.

**Left to try.** Check the route as early as a commit does. That opens no further segment, and covers any number of unreachable leaders.

**Test.** `ClientWithoutASegmentWritesAlthoughItCannotReachTwoOtherLeaders`, which is reported as skipped while it fails.
