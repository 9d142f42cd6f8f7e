# Draining a truncated majority spreads the truncated copy (open)

Found by a model testing the operator's procedures.

**How it shows.** 6 of 9 replicas were truncated, as 0.5.0 could do, so `verify-replicas --replace` replaced none. The manual said to drain those nodes, the leader first. Truncated replicas remained in each of 13 runs, and once both complete ones were erased.

**Cause.** A drain adds the new member before the leader leaves, so that member copies the truncated leader. Balancing can later move the complete replicas.

**State.** The manual now says to drain only under a complete leader, and to keep a copy of a complete replica. That passed, but the leadership can move during a drain.

**Left to try.** Let the operator name the correct replica, and copy the others only while it leads.

**Test.** `test_drains_replace_a_truncated_majority` is expected to fail.
