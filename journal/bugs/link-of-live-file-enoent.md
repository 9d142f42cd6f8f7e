# `link` of a live file gave `ENOENT`

**Found by** a model that ran random calls on one file from seven processes, to check another fix.

**How it showed.** Processes on one mount linked a file and removed their own link again. Some `link` calls failed although the source always existed.

**Cause.** The kernel decrements its link count when the caller of `unlink` next runs. Another process's reply had stored the lower count before that, so it reached 0, for which `vfs_link` gives `ENOENT`.

**Fix.** A reply with a lower count waits until that caller has run. Reporting a higher count instead would be visible in `stat`.

**Cost.** That wait, for files with several links only. If the caller of `unlink` cannot be inspected, the mount [waits for the inode's lock](stale-kernel-size.md) instead.

**A second cause.** With callers outside the PID namespace, the test still failed in 2 of 10 runs on a loaded machine. Such callers share the thread id 0.
A lookup of another link therefore replaces the record from which an UNLINK or RENAME finds its node, and no reply waits. Beside two `stat` loops, 159 of 4,070 links failed.
Looking the entry up again in that case gave 0 of 3,509. That is the fix. It costs such a caller up to one more lookup per `unlink` or `rename`.
`test_link_of_an_uninspectable_caller_succeeds_beside_lookups_and_removals` shows it.

**Still open.** By reading, the wait for the inode's lock ends after 5 s, so the older test of such callers may still fail.

**Test.** `test_link_succeeds_beside_a_delayed_unlink_of_another_link` in `tests/cluster/test_kernel_attributes.py`.
