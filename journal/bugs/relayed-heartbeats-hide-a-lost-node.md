# Relayed heartbeats keep an unreachable node up

Found by a model testing the fix for one broken link to the controller's leader, which causes it.

**How it shows.** A storage node reaches five followers of the controller, and no other process. It stays `up`, so its sealed fragments and its voters are never rebuilt. `status` shows that it does not respond, and 13 shards.
After four further losses, files were unreadable. 0.6.0 declared that node dead and repaired its data in 3 of 4 runs.

**Cause.** One link to one follower now carries the heartbeats. A leader checks the sealed segments of a node only when the map changes that node's state.
0.6.0 has the same gap for a node that reaches only the controller's leader.

**Fix.** Each node probes one other from time to time, and a fixed sample of 32 after a failure. If most are silent although the controller keeps them up, its heartbeats report it as down, so it is dead after the usual timeout.
The probe does not queue, so an overload does not count as silence.

**Failed.** Probing only while heartbeats are relayed. In the first run of the real test, a reachable follower became the controller's leader, and the node stayed up.

**Rejected.** A random sample: one lucky draw restarts the dead timeout. Marking relayed nodes in the map for the partitions' leaders: that would move fragments only after 20 minutes, and no replicas.

**Cost.** One request per node in 30 s. If two parts of a cluster reach the controller but not each other, the smaller part is down for clients too.

**Tests.** `test_fragments_of_an_unreachable_node_are_rebuilt`, `IsolatedNodeTest`, `NodeStaysUpWhileMostOthersFail`.
