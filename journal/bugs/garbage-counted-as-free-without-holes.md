# Garbage counted as free on a file system without holes

**Found by** a model testing the [discard of garbage](compaction-without-reserve.md), as a lead. Injecting `EOPNOTSUPP` into one node reproduced it.

**Symptom.** The node reported 1.4 MB as used, and its files kept 2.1 MB. It could thus exceed `storage.capacity_bytes`, although not the file system's free space. The owner repeated the request without end.

**Cause.** The node dropped the blocks from its index before it punched the holes. That order is needed, so that no restart reports ranges without data.

**Fix.** It first punches a hole beyond the end of the file. Without support it answers `not_supported` and keeps the blocks, which the owner accepts.

**Cost.** One more sync per discard. Such a node keeps its garbage until the segment is deleted.

**Test.** `test_garbage_counts_as_used_on_a_file_system_without_holes`.
