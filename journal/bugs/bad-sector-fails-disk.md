# One bad sector at a restart failed a whole disk

**Found by** a model that read the project's own records.

**Symptom.** In a simulation, one unreadable sector kept a disk from opening: under a direct write since the last checkpoint, or anywhere in the journal, even in its unused part.

**Cause.** A restart reads both, and [a read error must not discard data](../decisions/proof-before-deletion.md). Failing the disk was the only reaction.

**Fix.** An unreadable block of a direct write is kept like any stored block whose read has failed. After a minute it is read again, and is then intact, dropped as
torn, or reported and rebuilt. An unreadable journal block is skipped if no batch can start in it. Beyond 16 such blocks or fragments, the disk still fails, which also bounds the time of the start.
Cost: for that minute, a block counts as a shard although it may never have been complete. Omitting it at once would let lease recovery take a transient error for a loss.

An unreadable copy of the journal's superblock is treated like a corrupt one: the start uses the other, and writes both. Cost: none, because no released space is overwritten before both copies agree.

**Still open.** An unreadable sector under journal records, where the next batch would start or in the index fails the disk. Records name their fragments themselves, so the
node cannot tell which answers would be incomplete, and the next checkpoint would discard what a transient error has hidden. It is one loss, and is rebuilt.

**Tests.** `RestartReadErrorTest`, `NodeRestartsWithAnUnreadableJournalSuperblock`. No device with real bad sectors was tried.
