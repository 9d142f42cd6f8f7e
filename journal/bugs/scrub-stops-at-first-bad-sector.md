# A scrub pass repaired only the first unreadable region of a fragment

**Found by** a model testing the operator's tools.

**Symptom.** Of 6 unreadable sectors in a fragment that only a backup kept, 5 remained after several passes, while `status` reported 14 shards. After 4 further losses, `admin restore-path` failed.

**Cause.** The scrub leaves a fragment at its first I/O error, and the second read after a minute covered only the ranges of the failed one. Live data is rewritten elsewhere, but a backup's segment is not.

**Fix.** Once an error persists, the node reads the rest of the fragment, and reports every unreadable block. Cost: that read is not paced, and those blocks count as missing after two consecutive errors, without the minute's delay.
They are still dropped only when their replacement arrives.

**Test.** `PersistentReadErrorFindsAllUnreadableBlocksOfItsFragment`.
