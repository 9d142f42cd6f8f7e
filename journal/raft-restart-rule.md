# Restarting a replica whose disk may be old

## Problem

Raft assumes that a disk never forgets. A restored VM image, a replaced disk or a damaged journal breaks that, and
the replica cannot notice. The design's rule: after every restart, vote only after catching up with a confirmed
leader, or after learning the highest term and log position of five other voters.

## The rule as written has two holes

Both were found by reasoning before any code, and both need a message from before the restart that still counts
after it.

1. **An acknowledgement in flight.** R acknowledges entry e, restarts without it, and polls five voters that do not
   have e yet. The leader then reaches three more and commits e with R's old acknowledgement. Four disks hold e, and
   the other five can elect a leader without it. The leader forgetting R's match index does not help if it never
   hears of the restart.
2. **A vote in flight.** R votes for C in term t + 1, restarts, and catches up with the leader of term t, confirmed
   by a heartbeat round. R helps to commit e; C, which lacks e, then collects four more votes.

## Options

| Option | Verdict |
|---|---|
| Vectors of incarnation numbers in every message | Incarnations must be ordered, which needs a counter that survives a rollback |
| A new term after every restart | Simple, but each restart would end the leaderships of all its groups, with their leader tasks |
| With a leader: commit an empty entry without R. Without one: fence the term | Chosen |

The empty entry closes hole 2: five others now have a log that is newer than that of any candidate from before the
restart. The fence closes hole 1: the five enter a term above any in which R acknowledged before they report their
positions. For the fence to cover R's votes too, a pre-vote is granted only in the candidate's own term, so no vote
can be more than one term above what a quorum knows. Both paths end in the same state, a log position below which R
refuses candidates.

## What the simulation found

The first 100 seeds passed. Longer runs, with about 11 rollbacks per seed, did not:

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 4632, 5712 (of 6,000 planned) | A committed entry was lost | The poll asked n - quorum + 1 others, which meets every quorum of the membership that R knows. R had forgotten a change from 4 voters to 3, whose quorum is smaller. Replacing a voter (10 to 9) has the same shape | Poll a full quorum of others: still 5 for 9 voters, but 6 for 10 |
| 17020 (of 30,000 planned) | No leader, for ever | The highest position came from a learner, which cannot be elected | Only voters' positions count |

After the fixes, seeds 0 to 59,999 pass, with 26.8 million commits and 684,000 rollbacks.

Planted bugs, to see whether the tests can fail (600 seeds and the scripted scenarios):

| Planted bug | Caught by |
|---|---|
| No recovery after a restart | Seed 32, scenarios |
| The leader keeps a restarted follower's match index | Seed 2, scenarios |
| A read barrier without a quorum | Seed 2 |
| Acknowledging before the sync | Seed 344, a scenario |
| Committing an earlier term's entry by counting | Nothing; a unit test was added |
| Voting before the sync | Nothing, because the restart rule masks it; a unit test was added |

## Limit

Two old disks at once can defeat the poll if it counts one as a witness for the other. A cold start must count
recovering voters, so the poll does that only after waiting an election timeout for the remaining ones.
