# `truncate` and `chmod` succeeded without changing any file

**Found by** a model that checked recorded histories of several mounts.

**How it showed.** Another client deleted the file during the call. The call succeeded, but readers that had the file open kept the old size and mode.

**Cause.** To avoid a second `ESTALE`, the mount counted the change as made just before the deletion, which those readers can refute. `setxattr` did the same.

**Fix.** A change of attributes goes to the file that has the name now, if that has the permissions which the kernel has checked. An absent name gives `ENOENT`.
Otherwise, and for every `truncate`, the kernel resolves the path again.

**Cost.** `truncate` gives `ESTALE` if its file is replaced twice during the call. So does a change through a symbolic link.

**Test.** `test_change_by_path_beside_a_deletion_applies_or_fails`.
