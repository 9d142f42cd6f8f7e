# `credential revoke` never succeeded while a node's first disk had failed

**Found by** a model testing [the durability of revocations](recovery-undid-revocation.md), as a lead. A simulation reproduced it.

**Symptom.** The command timed out and named that node, although the node served data from its other disks. After a restart with the first disk working again, it had the old map.

**Cause.** A node stored the cluster map only on its first disk.

**Fix.** It uses the first disk that accepts the map. A start already took the newest map of all disks.

**Cost.** None. A node whose first disk hangs, or whose disks all fail, is still named.

**Test.** `NodeWithAFailedFirstDiskStoresARevocation`.
