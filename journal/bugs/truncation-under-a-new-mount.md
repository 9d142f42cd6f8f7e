# A truncating open emptied a frame that a bind mount covered

**Found by** a model reading the truncation of frozen files, and reproduced at the first attempt.

**How it showed.** After `mount --bind LOCAL FRAME`, `printf new >FRAME` removed the mount and replaced the frame's contents. `LOCAL` stayed empty.

**Cause.** The call's lookup returned a reserved node, and the kernel detaches the mounts on an entry whose node changes. The mount reserves none for a mount point, but knew those only from a poll every 2 s.

**Fix.** Before a reservation for an entry that the kernel has, the mount reads the caller's own mount table.

| Rejected | Reason |
|---|---|
| Reading the tables of all namespaces | Each render would take time in proportion to the machine's processes. Only the caller's table decides which file it reaches |
| Returning the old node first, and reserving in the repetition | It spends the kernel's only repetition in the common case |

**Cost.** One read of `/proc/PID/mountinfo` per render of a frame that this mount has looked up before.

**What remains.** A render by another client still detaches a mount on the frame, as a replacement by rename does: the new generation is another kernel inode. So does a render from another namespace in the first 2 s.

**Test.** `test_truncating_open_reaches_a_new_mount_on_a_frozen_file`.
