# `credential revoke` never succeeded while a node's first disk had failed

**Found by** a model testing [the durability of revocations](recovery-undid-revocation.md), as a lead. A simulation reproduced it.

**Symptom.** The command timed out and named that node, although the node served data from its other disks. After a restart with the first disk working again, it had the old map.

**Cause.** A node stored the cluster map only on its first disk.

**Fix.** It uses the first disk that accepts the map. A start already took the newest map of all disks.

**Cost.** None. A node whose first disk hangs, or whose disks all fail, is still named.

**Test.** `NodeWithAFailedFirstDiskStoresARevocation`.

## A hung second disk

**Found by** a model reading that fix. A simulation reproduced it.

**Symptom.** The first disk was full for a few seconds while the second hung. The node then stored no map, although the first had space again, and `credential revoke` timed out.

**Cause.** The write to the second disk kept the mutex of all writes of the map.

**Fix.** A write to another disk than the first runs in its own task. A save waits 5 s for it, and skips a disk whose earlier write is unfinished.

**Cost.** If the first disk fails and the next needs over 5 s, that save fails or uses the third. The write still finishes, and counts for the next save.

**Test.** `HungSecondDiskDoesNotBlockTheMapOfTheFirst`.
