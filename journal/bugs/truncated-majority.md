# Draining a truncated majority spreads the truncated copy

Found by a model testing the operator's procedures.

**How it shows.** 6 of 9 replicas were truncated, as 0.5.0 could do, so `verify-replicas --replace` replaced none. The manual said to drain those nodes, the leader first. Truncated replicas remained in each of 13 runs, and once both complete ones were erased.

**Cause.** A drain adds the new member before the leader leaves, so that member copies the truncated leader. Balancing can later move the complete replicas.

**Failed.** Telling the operator to drain only under a complete leader. The leadership can move during a drain.

**Fix.** `verify-replicas --replace --source NODE` replaces the drains. Only replicas that differ from the named one are erased, so the complete ones never become fewer. A truncated leader is copied again until a complete replica wins an election.

**Rejected.** Choosing the replica with the most records without the operator: a replica that has diverged can have rows that the others have deleted. A leadership transfer would need a new request that 0.6.0 lacks.

**Remaining.** A move of replicas compares nothing, so a drain before the verification can still erase a complete one.

**Cost.** With one complete replica, about eight needless copies.

**Tests.** `test_named_source_replaces_a_truncated_majority`. `test_drains_replace_a_truncated_majority` is expected to fail.

## A failed attempt: a drain that verifies first

`admin drain` ran the comparison of `verify-replicas`, and started only if all replicas were equal.
With a network delay of 1.2 s on the drained node, it failed after 1.3 s, because that node "was not compared". The unchanged command started in 0.2 s.
A drain is the remedy for a slow node, so it cannot be refused then. Skipping such a member would leave its replica unprotected, and balancing onto new nodes moves replicas without any command.
A comparison in each move would pause the group and scan nine replicas. The change was removed.

## Rejected by reading: no move before a comparison

The controller would move a group's replicas only once `verify-replicas` has passed for it. No stored field tells whether a group existed under 0.5.0, so every upgraded cluster would be affected.
Its drains would fail with one slow member, as measured above. The replacement of a dead node could not wait at all, and that copies the leader too.
The mark would need feature version 3, while moves already run during the upgrade. A move cannot choose the complete replica by itself either, as the next section shows.

## `--source` replaced the named replica

A model testing the fix deleted files after the truncation. The truncated majority missed those deletions, so it had the most records, and the command ignored `--source` and erased every complete replica.
It now refuses if the named replica differs from the one that it would keep (`test_named_source_is_never_replaced`). Without `--source`, that majority still wins.
