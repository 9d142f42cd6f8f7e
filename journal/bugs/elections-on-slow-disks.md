# On slow disks, each election wastes several terms

Found by a model testing the deadlines. It was also the cause of the known issue `successive-slow-leaders`, and of rare failures of `test_concurrent_appends_on_slow_disks_meet_the_deadline`.

**How it showed.** With 200 ms per sync, the orderly stop of a leader took 4 or 5 terms and 2.5 s. Writes were refused meanwhile, and some had an unknown outcome.

**Causes.**

1. A replica sends nothing until its vote is durable, but its timer gave the election 75 to 225 ms. Candidates and voters therefore began the next term before any vote could arrive. The timer grew only from the third term.
2. A leader abandoned a transfer after 300 ms and appended entries again. The successor, whose vote was still being synced, then had too short a log.

**Fix.** A replica that has voted or granted a pre-vote waits for four of its own recent writes before it campaigns: a candidate's vote and a voter's can each wait for one earlier write.
A transfer also waits for two response times of its target. Both count a write as at most one election timeout, so that a single stall cannot delay later elections. With fast disks, no timer changes.

**What failed.** The first fix alone passed 20 seeds in the simulator, but the real cluster still needed two terms in 3 of 4 restarts. Its logs showed the second cause.
Sending the vote request before the candidate's own sync would save one sync. It was not built, because the proof of the restart rule assumes that no message precedes its term's sync.

**Limit.** Above 300 ms per sync, terms can still be wasted: 1 of 30 seeds did so at 350 ms.

**Tests.** `SlowDiskElectionTest`. Without the first change, 12 of its 15 original cases failed. Without the second, `LeaderAppendsNothingWhileItsSuccessorSyncsItsVote` fails.

## Disks that become slow during the election

The real cluster still failed in 8 of 8 runs of up to five rounds, on loaded cores, with 21 to 148 refusals. The voters' disks became slow at intervals of a little over 100 ms, the leader's first. Both failed rounds whose terms were counted took three.

**Probable cause.** The fix above uses a voter's own last write. A voter whose disk is still fast waits only 150 to 225 ms after its vote, while the others need 200 to 400 ms for theirs.
`DisksThatBecomeSlowInSuccessionFailNoWrite` has only one interval, and missed that.

| Variant | Longest time without a leader, on 12 seeds | Other tests of elections and slow leaders |
|---|---|---|
| Unchanged | 1.16 to 1.44 s | Pass |
| Candidates and voters always wait three times as long | At most 1.0 s | 9 of 200 failovers on a slow network exceed the commit reserve, against a limit of 4 |
| Only a voter that votes before `leader_expiry_time_`, so in a transfer or takeover, waits 450 to 675 ms | At most 1.0 s | Pass |

The last variant is a change of `Consensus::handle_vote` alone. It passed the simulations of replication, load and the cluster. On the real cluster it still failed 2 of 3 runs, with one refusal each, so it was not kept.
It is a clear gain, and worth completing. The remaining refusal was not traced.

Traces of the simulation then showed two causes:

1. A voter with a fast disk timed out and sent pre-votes. The slow voters granted those while their votes were being synced, and sent both responses together. So the next term began just as this one had its leader.
2. The target of a transfer became slow during its own vote. The leader appended again after 300 ms, and the target lost with its shorter log.

**Fix.** A voter ignores pre-votes until its vote is durable, and then for the duration of that write, up to 50 ms. A transfer lasts 450 ms, like its target's campaign. Neither changes which votes are granted.

| Variant | Longest time without a leader |
|---|---|
| Unchanged | 1.16 to 1.44 s, 30 seeds |
| The longer timer above; or pre-votes ignored until the vote is durable | Up to 1.0 s in 12 of 30 seeds each, from the second cause |
| The latter, and the longer transfer | 1.4 s in 1 of 60: a pre-vote arrived between the last vote and the first append |
| The longer timer, and the longer transfer | At most 0.6 s, 200 seeds |
| **Pre-votes also ignored while the vote is delivered, and the longer transfer** | At most 0.6 s, 200 seeds |

The last two are equal here. The timer was not chosen, because it would also delay the election after a failed takeover on fast disks.
On the real cluster, 10 of 11 rounds took one term. The other took three, while a second cluster shared its processors.

**Cost.** If the target of a transfer fails at that moment, writes wait 450 ms instead of 300.

**Tests.** `ElectionWhileTheDisksBecomeSlowTakesUnderOneSecond` and `PreVoteIsIgnoredUntilTheCandidateCanHaveTheVote` fail without the fix.

## The write window refuses writes on slow disks (open)

Three of those 11 rounds still refused one or two of about 95 writes, twice seconds after the election. The three errors that were printed came from the write window.
It shrinks above a commit latency of 117 ms, whether a queue or the disks cause that, and then holds a stored write until its deadline. This is the known issue `refusal-on-slow-disks`.

**Attempt.** In the simulation, four writers had 26 refusals in 13 such rounds. A variant sent a waiting small write whatever the latency, while the client had at most six commits queued or in flight.
That left 2 refusals, and the simulations of load passed with their default seed. It was not kept: it does not end the refusals, and it lets every light client exceed its window in a real overload, where a late commit is unknown instead of refused.
A window cannot tell the two cases apart. No other seeds and no real overload were run with it.

**Test.** `FewWritersAreNotRefusedWhenSyncsRiseTo200Milliseconds`.
