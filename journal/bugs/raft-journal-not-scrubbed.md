# Nothing scrubbed the journal of the replicas

**Found by** a model that read [the scrub of their store](metadata-store-not-scrubbed.md).

**Symptom.** In a simulation, the journals of all voters were damaged while they ran. Nothing noticed, and the group did not survive its next restart.

**Cause.** Only a start reads the journal. On a quiet cluster, records stay there for a long time before a checkpoint.

**Fix.** Each scrub replays the journal from the device and counts its durable records. The replicas have their state in memory, so a checkpoint repairs
missing records and both superblocks. Stopping the replicas, as for the store, would have discarded that intact state. They stop only if the
damage remains, as with an unreadable sector. Cost: one read of 32 MiB per day.

**Tests.** `DurabilityTest.WritesSurviveARestartAfterTheScrubOfDamagedJournals` and `ScrubReportsAnUnreadableSectorOfTheJournal`.
