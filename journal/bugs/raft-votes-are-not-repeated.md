# A group had no leader for seconds after its faults had ended

**Symptom.** Seed 642 of Raft's random faults had no leader 5 s after the last fault.

**Cause.** A trace showed no deadlock: a leader came after 6 s. The election timeout doubles with each term that has votes and no leader, up to 29 s, for voters with slow disks.
Messages of one such term were lost. The only two nodes with the newest log were its candidate and one of its voters, and both waited for the end of the term.
Five other voters had voted for the candidate, which never asked again.

**Fix.** A candidate repeats its request to the missing voters after each 300 ms, in the same term. A lower limit of the timeout would have undone the support for slow disks.

**Test.** `LostVotesOfAnExtendedTermAreRequestedAgain`. Seeds 1 to 2,500 of the random faults pass.
