# A backup during a discard was reported as damaged

**Found by** a model testing the [discard of garbage](compaction-without-reserve.md), by reading. A simulation reproduced it.

**Symptom.** One node missed a discard, and a backup started. `fsck` gave `unavailable_backup_range` until the backup's release. The node also stayed full, because the backup prevented the repetition.

**Cause.** The sealed ranges shrank only after all nodes had punched their holes. The cluster does not know a backup's references, so each sealed range with fewer than ten shards counts as its loss.

**Fix.** The seal shrinks first, in one command with a damage report. The segment thus stays pending for any leader. A check that finds it complete discards the unreferenced blocks that are outside the seal and on fewer than ten nodes. No backup can read those, so retention does not prevent that.

**Rejected.** A record of the discarded ranges needs version 3, and a cluster that 0.6.0 has filled discards before its finalization. Repeating the discard from memory fails after an election.

**Cost.** Such a check also frees the abandoned writes of any other damaged segment.

**Test.** `BackupDuringADiscardHasNoUnavailableData`.
