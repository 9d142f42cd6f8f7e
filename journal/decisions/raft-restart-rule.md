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

## Two old disks

The poll of five protected against one old disk, but P1 says any two losses. On real processes: five voters commit an
append and a delete, two of them are rolled back, and the other three are unreachable. Each of the two polls the other and the
four that never had the entries, and those six elect a leader. The three intact replicas then followed it without an error,
because a follower skipped every entry up to its commit index without comparing it.

A quorum that contains R and one more old disk has three intact voters among R's eight others. Only a poll of six must meet
one. In general that is a quorum plus one, or all others.

| Option | Verdict |
|---|---|
| Count only voters that are not recovering | After a power failure all are, so no cold start would end |
| Five that are not recovering, or any six | The first case is useless: five such voters elect a leader themselves. The flag left the response |
| Report a polled voter's bound instead of its log | Not needed, because a voter that is behind its bound is one of the two old disks. A bound whose source is lost could also never be lowered again |
| Mark a clean shutdown on the disk | A copy of a stopped node has the mark too |
| Six others that have a log | Chosen. A cold start needs 7 of 9 |

The price: with 4 voters down, the restart of a fifth stops the group, and so do two restarts with 3 down. From inside, these
cannot be told from the failure above.

- **Empty replicas do not count.** They are known to lack entries, and they arise without a fault, when a node is removed
  and added again. A poll still ends when all voters have answered, so four wiped disks and a power failure need no operator.
- **Small groups.** With three voters or fewer, two old disks can hold every copy. A disk from the one-voter state after
  `admin recover` believes that it is a quorum. No rule can repair that, since the forgotten voters may be nodes that it never
  knew. Polling the learners too covers the case in which they are reachable. Requiring them would stop a recovered group at
  every restart, because the lost members are among them.
- **A stall that the larger poll exposed.** With two wiped disks after four replacements, the group stayed without a leader
  although all nine ran. The commit index was saved only with the next entry, so after a restart the idle group still
  considered the 10-voter membership, which needs seven logs among nine others, of which one had been deleted. Now the commit of a
  membership causes a write, and among equal logs the poll takes the memberships of the highest commit index. No simulation had
  found this, because their removed nodes keep answering.

### The model

`tests/model/restart_rule.pml` has one entry, one election and votes and acknowledgements that never expire. Intact voters are
counted by state, which makes nine voters feasible. It is an abstraction written from the code, not the code, and has only
the first leader's entries.

| Configuration, with two old disks | States | Result |
|---|---|---|
| 9 voters, poll of 6: committed entry, stale read | 2.6 million | Holds |
| The same, with a rival candidate: one leader per term | 25.2 million | Holds |
| 10 voters, the entry removes one, poll of 7 | 4.5 million | Holds |
| The same, poll of 6 | | Loses the entry |
| 9 voters, poll of 5 | | Loses the entry; elects two leaders in a term. Holds with one old disk |
| 9 voters, poll of 6, three old disks | | Stopped unfinished after a few minutes. A scripted simulation shows the loss |

The test suite runs the second to fourth rows with 5 and 6 voters, to be short. With 5 voters it also detects five planted bugs: no fence, no
position bound, no pre-vote, a vote in the fenced term, and recovery by a heartbeat round instead of an entry.

### The simulations

The whole-cluster simulation already damaged two disks, and never failed: the fault also needs four lagging voters and then a
partition that hides exactly the intact three. Each simulation now has a fault that builds this state with random timing.

| Simulation | With the poll of five |
|---|---|
| Raft, random faults | First failure at seed 59 |
| Replication, random faults | First failure at seed 1 |
| Whole cluster | 6 of 10 seeds fail |

With the poll of six, the model held and 3,000 seeds passed. Longer runs did not:

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 200373 | A committed entry was lost | During a promotion from 4 voters to 5, the new voter and the two old disks were a quorum. Nobody else knew that it was a voter. The model has no promotions | If a promotion leaves the quorum size unchanged, the new voter counts in no quorum until it is committed. Applying that to commits alone would keep a leader that can never end a follower's recovery |
| 210909, 224877 | A follower needed over 5 s to catch up | A lazy follower got one batch per delay, even a full one | Full batches are sent at once |
| 201828, 228084 | No leader, for ever | Caused by polling learners: one reported the promotion of another, whose position then counted although it did not know that it could campaign | A responder's position is ignored while its own log calls it a learner |

After these fixes, seeds 200,000 to 231,999 pass, with 11.1 million commits and 578,000 rollbacks.
The new fault changes what each seed does, so the test that repeated seeds 4632, 5712 and 17020 was replaced by scripted tests of their two causes.

### `backfill wait`

It must also cover the metadata: a group with a lost voter survives only three more losses, and so does one with nine live
voters of ten. The controller replaces a voter 5 minutes after its loss, which would make a wait of seconds take that long.
The command already relocates fragments after 5 s, so it now has voters replaced after 5 s too.
