# One slow voter prevented every election

**Found by** a model that checked histories against the promises.

**Symptom.** With four voters lost and a disk delay of 1 s on a fifth, a partition had no leader for as long as the disk was slow.

**Cause.** A vote is sent once it is durable. A campaign lasted at most 0.9 s, so that vote always belonged to an old term.

**Fix.** From the third term in which a replica has voted without learning of a leader, its timeout is 1.2 s, and doubles up to 19 s. Raising the limit of the
existing backoff was rejected: it also counts failed pre-votes, so every long outage would have ended with a wait of many seconds.

**Cost.** After two split votes in a row, the failure of a third election takes 1.2 to 1.8 s to notice. A voter that stays slow is still not replaced automatically.

**Test.** `AvailabilityTest.QuorumWithSlowDisksElectsALeader`.
