# A recovered partition stayed read-only although enough nodes ran

**Found by** a model that wrote a test of [link counts](link-counts-beside-renames.md).

**Symptom.** After a recovery with 4 nodes, 6 more started. The partition refused changes for over 180 s in 7 of 8 runs, although `backfill wait` ran, as `status` advised. In a reproduction, the controller also stayed at 2 voters.

**Cause.** Members that are down were replaced only when dead, or at the request of a command. `admin recover` had already returned. `backfill wait` makes that request in its last step, and a read-only partition
does not answer the earlier ones. A recovered controller also lists the lost nodes as up for 4 s, and starts moves to them. Such a move blocked even the promotion of members that had returned.

**Fix.** The controller polls each group with fewer than 5 voters. If it has no member to promote, or its joining node is down, nodes that are down count as dead for that group.
Cost: a member that is only restarting then can lose its place, and another node copies the replica.

**Rejected.** Reversing every move to a node that is down would also undo nearly finished moves of healthy groups in each power loss. An earlier request by `backfill wait` would still need an operator.

**Test.** `test_recovered_partition_is_writable_once_a_fifth_node_runs`.
