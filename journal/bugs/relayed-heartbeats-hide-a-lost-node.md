# Relayed heartbeats keep an unreachable node up (open)

Found by a model testing the fix for one broken link to the controller's leader, which causes it.

**How it shows.** A storage node reaches five followers of the controller, and no other process. It stays `up`, so its sealed fragments and its voters are never rebuilt. `status` shows that it does not respond, and 13 shards.
After four further losses, files were unreadable. 0.6.0 declared that node dead and repaired its data in 3 of 4 runs.

**Cause.** One link to one follower now carries the heartbeats. A leader checks the sealed segments of a node only when the map changes that node's state.
0.6.0 has the same gap for a node that reaches only the controller's leader.

**Why the fix stays.** Without it, a single broken link stops backfill and makes a working node dead. This case needs nearly all links of a node to fail.

**Left to try.** Mark relayed heartbeats in the map, and let each partition's leader probe such a node.

**Test.** `test_fragments_of_an_unreachable_node_are_rebuilt` is expected to fail.
