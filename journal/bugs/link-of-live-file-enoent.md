# `link` of a live file gave `ENOENT`

**Found by** a model that ran random calls on one file from seven processes, to check another fix.

**How it showed.** Processes on one mount linked a file and removed their own link again. Some `link` calls failed although the source always existed.

**Cause.** The kernel decrements its link count when the caller of `unlink` next runs. Another process's reply had stored the lower count before that, so it reached 0, for which `vfs_link` gives `ENOENT`.

**First fix.** A reply with a lower count waits until that caller has run. Reporting a higher count instead would be visible in `stat`.

**Cost.** That wait, for files with several links only. If the caller of `unlink` cannot be inspected, the mount [waits for the inode's lock](stale-kernel-size.md) instead.

**A second cause.** With callers outside the PID namespace, the test still failed in 2 of 10 runs on a loaded machine. Such callers share the thread id 0.
A lookup of another link therefore replaces the record from which an UNLINK or RENAME finds its node, and no reply waits. Beside two `stat` loops, 159 of 4,070 links failed.
Looking the entry up again in that case gave 0 of 3,509. That is the fix. It costs such a caller up to one more lookup per `unlink` or `rename`.
`test_link_of_an_uninspectable_caller_succeeds_beside_lookups_and_removals` shows it.

## The wait was no proof

`test_link_succeeds_beside_lookups_and_removals` later failed once in CI. That failure did not repeat here, but the wait had these gaps:

| Gap | Evidence |
|---|---|
| It took a caller that `/proc/ID/syscall` shows as sleeping for one that has run. A thread whose wakeup is in progress is shown in its old call | A process that had just been woken through a pipe still showed its `read` in 10 of 3,000 trials |
| With cached entries, the UNLINK found no node, so nothing waited | `test_link_count_is_decremented_once_for_a_cached_entry` failed in its first iteration |
| The wait ended after 10 s, and listings, creations and refreshes did not wait | By reading |
| The kernel can discard the reply that reports another mount's link, and then decrement a count of 1 | By reading. `test_link_succeeds_beside_the_removal_of_a_link_of_another_mount` passed before too |

**Second fix.** [No reply can lower the count](../../docs/design/kernel-caches.md#link-counts) until a later call holds the inode's lock, which the caller of the removal holds until its decrement.
The kernel is made to discard those replies. `fuse_do_getattr` fills `stat` from the reply all the same, so programs see the true count.

**Cost.** One barrier at the first lookup or GETATTR after the removal of one of several links. With `attribute_timeout_ms`, a lookup for each removal or rename whose node is unknown.

**Rejected by reading.** Always reporting a higher count in lookups: the last `unlink` would not reach 0, so inotify would omit `IN_DELETE_SELF`.

**The same gap elsewhere.** A refresh waits in the same way for the caller of a SETATTR, LINK or CREATE. It now also requires a state other than `R`, or another voluntary context switch.
That fix is by reading: no test can delay a wakeup, and a second run of the pipe experiment showed none in 30,000 trials.

## The root directory

**Gap.** The first lookup of a refresh's hidden directory needs the root's lock, which a removal in the root holds. The removal therefore went ahead after 50 ms, also if the refresh was only slow.
`test_link_succeeds_after_the_first_removal_in_the_root` showed a count of 0 in its first run, for `unlink` and for `rename`.

**Fix.** The hidden directories have one parent, and the mount knows whether the kernel has cached it. If so, the call waits for the refresh as in any other directory.
Otherwise it gets `ESTALE` before any change. `do_unlinkat` releases the lock and resolves the path again, and the refresh runs during the permission check of the root.

**Cost.** The kernel repeats a call only once. If the same call has already met a moved directory, the program gets `ESTALE`, and nothing is changed.

| Rejected | Reason |
|---|---|
| Holding a descriptor of the hidden directory | It keeps the mount busy, or its connection alive |
| A refresh through the removed name's own dentry | A rename out of the root needs the target's whole path, and another lookup can drop that dentry |
| An alias for the removed name | inotify would omit `IN_ATTRIB` |
