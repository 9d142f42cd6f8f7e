# `..` named the old parent of a moved directory

**Found by** a model running real programs on the mount.

**How it showed.** Another mount moved a process's working directory. Five seconds later, `../settings` still read the old parent's file, and `../result` was created there.

**Cause.** The kernel resolves `..` from its dentries, and moves one only when the new path is looked up.

**A wrong guess.** That the kernel sends no request, so that nothing could be done. It checks the search permission of the directory first, and the attributes that the mount fetches for that include the parent.

**Fix.** If the parent differs from the kernel's, a thread of the mount looks up the new path before that GETATTR is answered.

**Cost.** One listing of each ancestor per move of a directory that is in use, because no record maps an inode to its name.

**Still open.** `getcwd` sends no request. It is corrected by the next relative path after a move, and by the next use of the new name after a rename within one parent.
`..` stays old on a lazily unmounted mount without open files, and if the old parent stays locked for 2 s.

**Tests.** `test_parent_of_a_moved_directory_is_the_new_one`. `test_getcwd_follows_the_rename_of_another_mount` is expected to fail.
