# `mkdir` gave `ESTALE` for a moved directory

**Found by** a model that checked recorded histories of several mounts.

**How it showed.** `mkdir`, `mknod`, `symlink` and `link` at the new name of a directory that another mount had moved gave `ESTALE` instead of `EEXIST`, while its old parent was busy.

**Cause.** The kernel cannot move a dentry while the old parent is locked. The mount relied on a repetition, which `filename_create` does not make for the last component.

**Fix.** If the caller's system call creates that name, the lookup gets a private node id, which needs no move. `bind` of a socket is included.
Answering the lookup with `EEXIST` was rejected: an ancestor can have the same name.

**Cost.** One read of the caller's path for such a lookup.

**Test.** `test_creation_at_the_new_name_of_a_moved_directory_gives_eexist`.
