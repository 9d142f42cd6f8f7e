# Readers lose deleted files in an overload

**Found by** a model testing overloads on the real cluster.

**Symptom.** 400 clients overloaded a partition, and its leader restarted twice. Connected readers then got `ESTALE` for 33 of 88 files that were deleted just after their open.

**Cause.** A deleted file waits 8 s for its first claim. An update of claims has the lowest weight in the leader's request queue, where it can wait for 15 s, be refused, and wait again.
The deletion is the leader's own task, and does not pass that queue.

**Failed attempt.** A second in which the leader's node had a backlog of 50 ms did not count toward the 8 s. Two runs then lost none of 200 files.
A model testing that showed that any closed-loop load has such a backlog. No file was deleted, and its small cluster was full after 70 s.
A limit of 8 such seconds per counted one still filled that cluster, and lost files in a longer overload.

**Fix.** After a second with a backlog, the deletion takes a turn in the claims' own queue, so it waits as long as they do. It tries again after 10 s, because claims may then be refused.
A higher weight would only move the limit, and take turns from commits.

**Cost.** While claims wait for over 10 s, deleted files keep their space. `gc run` waits at most 2 minutes for those of a partition, and then continues without them.

**Not changed.** `write-once -r on` waits a fixed 8 s for the claims of writers. By reading, such an overload can make it freeze a file whose writer then gets `EPERM`.

**Tests.** `FirstClaimSurvivesALongWaitInTheRequestQueue` fails without the fix, and `SteadyBacklogDoesNotKeepAnUnclaimedFile` with the failed attempt.

## A node that leads many partitions

A client's updates for all partitions of one node are one flow, so the last waits for one round per partition. Each partition's deletion had a flow of its own, and waited for 8 rounds in all.
With 144 partitions on 9 nodes and rounds of 0.9 s on one of them, a simulated reader lost 45 of its 144 files.

The deletions of a node now share one flow too, and the reader lost none (`FirstClaimSurvivesBehindThoseOfOtherPartitions`).
During a backlog, a deleted file thus keeps its space for 8 rounds per partition that the node leads: for 8 rounds times 8, with 256 partitions on 32 nodes.
