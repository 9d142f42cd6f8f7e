# Draining a truncated majority spreads the truncated copy

Found by a model testing the operator's procedures.

**How it shows.** 6 of 9 replicas were truncated, as 0.5.0 could do, so `verify-replicas --replace` replaced none. The manual said to drain those nodes, the leader first. Truncated replicas remained in each of 13 runs, and once both complete ones were erased.

**Cause.** A drain adds the new member before the leader leaves, so that member copies the truncated leader. Balancing can later move the complete replicas.

**Failed.** Telling the operator to drain only under a complete leader. The leadership can move during a drain.

**Fix.** `verify-replicas --replace --source NODE` replaces the drains. Only replicas that differ from the named one are erased, so the complete ones never become fewer. A truncated leader is copied again until a complete replica wins an election.

**Rejected.** Choosing the replica with the most records without the operator: a replica that has diverged can have rows that the others have deleted. A leadership transfer would need a new request that 0.6.0 lacks.

**Cost.** With one complete replica, about eight needless copies.

**Tests.** `test_named_source_replaces_a_truncated_majority`.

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
It now refuses if the named replica differs from the one that it would keep (`test_named_source_is_never_replaced`).

## The fix of the moves: copy the member that is replaced

A move needs no comparison if it changes nothing. A new member now copies the member that it replaces, so the complete replicas never become fewer.
After any failure, and if that member is down, it copies the leader. The member then counts as lost.

A slow node is often the reason for a move, so the replaced member gets 3 s, and 25 ms more per page of 256 KiB. These are simulated moves of a partition of 16 MiB:

| Source | Healthy member | Member whose links have a delay of 500 ms |
|---|---|---|
| The leader, as in 0.7.0 | 0.19 s | 0.24 s |
| The replaced member, without a limit | 0.19 s | Not finished after 15 s, at 7 MiB |
| The replaced member, with the limit | 0.19 s | 3.6 s |

Rejected by reading: checking each copy against the partition's counters. A recovery by 0.5.0 can have left wrong counts on all replicas, and every later move would then try nine sources.

**Cost.** With 256 partitions and 5 billion files, a drained node sends its own replicas, 8 at a time, instead of 8 leaders sending one each. So a drain is limited by that node's disk and link, and no longer reads from leaders.
A member that delivers just over 10 MiB/s needs half an hour for 20 GB. The replacement of a dead node is unchanged.
A drain no longer repairs a truncated replica by accident.

## The fix of `--replace`: a replica must be complete to be the reference

If the digests differ, the command reads one replica of each digest, and applies the checks of a backup that need only one partition: the header's counters, and the entries against the directories' sizes.
A replica that fails them is never the reference, however many records it has. If all fail, the checks are ignored. Equal replicas cost nothing more.

**Tests.** Without the fixes, `test_drains_keep_the_complete_replicas` left no complete replica, and `test_majority_that_has_missed_deletions_replaces_no_complete_replica` replaced all three.
The first replaces a test that expected drains to repair the truncated replicas, which the manual no longer advises. `LeaderIsCopiedInsteadOfASlowDrainedMember` fails without the limit.
