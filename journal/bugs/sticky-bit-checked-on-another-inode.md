# A rename deleted another user's file in a sticky directory

**Found by** a model testing the mount with several users.

**How it showed.** One user created a name with `O_EXCL` while another renamed a file to it on a second mount. Both calls succeeded, and the new file was gone.

**Cause.** The kernel applies the sticky bit to the result of its lookup, and the request acted on whatever had the name by then. `unlink`, `rmdir` and a rename's source had the same gap, and so had the write permission that the move of a directory needs.

**Fix.** For such a caller, the request [names the inode](../../docs/design/kernel-caches.md#removals). After a mismatch the mount checks the new inode's owner itself, and gives `EPERM` or tries again.
Leaving that to the kernel's one repetition would give `ESTALE` to a user who replaces an own file from two machines.

**Cost.** A lookup and another request for each mismatch. A call that loses this race for 10 s gives `EIO`. Before feature version 3, a rename can only require an absent target.

**Tests.** `test_rename_does_not_replace_a_new_file_of_another_user`, `test_call_does_not_take_the_name_from_a_file_of_another_user`.
