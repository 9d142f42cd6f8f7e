# An old descriptor changed a recreated file's extended attributes

**Found by** a model testing the clients.

**Symptom.** After `recreate`, `fsetxattr` and `fremovexattr` on a descriptor of the previous generation succeeded, and changed the new file.

**Cause.** The requests for extended attributes named an inode without a generation.

**Fix.** They carry the generation, and give `file_gone` for one that `recreate` has ended. Lock requests still name only the inode, so that a lock on the old generation keeps excluding the holders of the new one.

**Cost.** None.

**Test.** `ExtendedAttributeTest.OldHandleDoesNotReachARecreatedFile`.
