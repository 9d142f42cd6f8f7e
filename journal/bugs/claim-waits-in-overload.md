# Readers lose deleted files in an overload

**Found by** a model testing overloads on the real cluster.

**Symptom.** 400 clients overloaded a partition, and its leader restarted twice. Connected readers then got `ESTALE` for 33 of 88 files that were deleted just after their open.

**Cause.** A deleted file waits 8 s for its first claim. An update of claims has the lowest weight in the leader's request queue, where it can wait for 15 s, be refused, and wait again.
The deletion is the leader's own task, and does not pass that queue.

**Fix.** A second in which the leader's node has a backlog of requests does not count toward the 8 s. Two runs then lost none of 200 files.
A higher weight would only move the limit, and take turns from commits. The rule has no time limit, because a claim can be refused for as long as the overload lasts.

**Cost.** While a leader has a backlog of 50 ms in every second, its deleted files keep their space. `gc run` waits at most 2 minutes for those of a partition, and then continues without them.

**Test.** `FirstClaimSurvivesALongWaitInTheRequestQueue` fails without the fix.
