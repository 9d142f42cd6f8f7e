# A former owner could change the mode, and some changes kept a setuid bit

**Found by** a model testing the mount. A model testing the clients found the restored mode.

**How it showed.** After root had given a file or directory to another user on one mount, the old owner's `fchmod(04777)` succeeded on another. `ftruncate`, `fallocate` and `copy_file_range`
kept a setuid bit that another mount had set. With `attribute_timeout_ms`, `O_TRUNC` wrote a cached mode back, which undid a `chmod 600`.

**Cause.** The kernel checks a SETATTR, and decides whether to clear the bits, from its cached inode. It clears them by sending the whole mode that it knows.

**Fix.** The partition does both. A change that the kernel may have admitted by ownership requires that owner, and a setgid bit also the group that the mount last saw. A flag replaces the mode that the kernel computed.
Requiring ownership of every caller other than root would refuse callers with `CAP_FOWNER`, such as root in a rootless container, so each node records the owners that the kernel has been told of.

**A wrong guess.** The first version checked in `set_attributes` only. Changes of directories are transactions, whose commit ignores that result, so the call succeeded without effect. The check is now also part of the prepare step.

**Cost.** A caller other than root loses set-id bits on those calls even with `CAP_FSETID`, and as a former owner can get `EPERM` even with `CAP_FOWNER`.

**Still open.** The kernel refuses a new owner's `fchmod` by its cached owner, without a request. An `fstat` ends that. [File watches](reads-without-a-request.md) prevent it for files that are open for reading, but not for directories and write-only descriptors.

**A failed attempt at that.** With a watch for every write-only descriptor, the new owner's `fchmod` succeeded. But an append to a log that a second mount had open took 1.5 ms instead of 1.0 ms, in one run on a loaded host.
While that mount was paused, it took 303 ms instead of 1.4 ms. So every slow machine would delay all writers of a shared log, to prevent a refusal that changes nothing. Directories have no watches. It was discarded.
`test_new_owner_changes_the_mode_through_a_write_only_descriptor` is expected to fail.

**Tests.** `tests/cluster/test_permissions.py`, from `test_former_owner_cannot_change_attributes` on, and `FileTest.SetAttributesFailsIfTheRequiredOwnerOrGroupDiffers`.
