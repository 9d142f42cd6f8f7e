# A new leader forgot that space was low

Found by `test_deletes_on_a_full_cluster_free_space_within_thirty_seconds`, which failed once under load.

**Symptom.** With three clusters on two cores, 1 of 9 runs freed half of the deleted data after 13 s, and no more within 60 s. All four partitions had changed their leader.

**Cause.** Space counts as low for another minute, so that the first freed segments do not delay the others. That state belonged to one term of one leader. Its successor saw half of the space free, and used the long delays.

**Fix.** Each metadata node keeps the state, whether it leads or not.

**Remaining.** An election also restarts the 9 s for which deleted files are kept, and the grace period of an epoch. Two runs with two or three elections took 28 and 29 s.

**Cost.** Every metadata node sums the nodes' usage for each map.

**Test.** `LowSpaceTest.NewLeaderKnowsThatSpaceWasLow`.
