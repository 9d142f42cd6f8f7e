# A new node that accepted no connections stopped the replacement of voters

## Symptom

Found by a model testing the operator's tools. Two partitions had 8 of 9 voters 90 s after a loss, although spare nodes existed,
and `backfill wait` did not end.

## Cause

The node's heartbeats kept it `up`, so replicas were moved to it. Such a move never ended, and a group has one move at a time.

## Fix

The controller calls each joining node. After 5 consecutive failures it abandons the node's moves, and starts none until a call
succeeds. A partition's leader that alone gets no answer from the node for 40 s hands its leadership over.

A related case was found by reading: a partition that lost all members and then its joining node never got another one for a
restore. It now does.

## Failed attempts and alternatives

A timeout for moves was rejected, because the copy of a large partition can take longer than any useful one.

## Test

`test_lost_voter_is_replaced_although_a_new_node_accepts_no_connections`,
`ReplicaPlacementTest.GroupWithoutMembersGetsAnotherNodeAfterLosingTheJoiningOne`,
`DurabilityTest.NodeThatOnlyTheLeaderCannotReachBecomesAVoter`.

The original script expects the move to last 10 s, by when it is abandoned. A copy that waits 3 s passes.
