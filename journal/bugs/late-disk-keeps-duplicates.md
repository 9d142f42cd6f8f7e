# A disk that was absent at one start left duplicate fragments

Found by a model testing stored data.

**Symptom.** After the disks of three nodes returned, the writable space stayed a third lower.

**Cause.** Only the deletion of the whole fragment removed a copy.

**Fix.** After a start or a change of a disk's state, the node deletes each copy whose ranges it has just read on another disk.

**Cost.** One read of the duplicated bytes, at the scrub's priority. Copies of which neither contains the other both stay.

**Tests.** `AbsentDiskTest.RebuiltCopyOrItsOriginalIsDeletedAfterTheDiskReturns`.
