# `truncate` and `chmod` succeeded without changing any file

**Found by** a model that checked recorded histories of several mounts.

**How it showed.** Another client deleted the file during the call. The call succeeded, but readers that had the file open kept the old size and mode.

**Cause.** To avoid a second `ESTALE`, the mount counted the change as made just before the deletion, which those readers can refute. `setxattr` did the same.

**Fix.** A change of attributes goes to the file that has the name now, if that has the permissions which the kernel has checked. An absent name gives `ENOENT`.
Otherwise the kernel resolves the path again. Its repetition also shows the name behind a symbolic link.

The first version left `truncate` and symbolic links to that one repetition. A model testing it got `ESTALE` 19 times in 152 rounds of replacements.

**Cost.** A call gives `ESTALE` if its file is replaced twice, each time by one with other permissions. So does `truncate` if both replacements are open on its mount.

**Tests.** `test_change_by_path_beside_a_deletion_applies_or_fails`, `test_change_by_path_of_a_replaced_file_succeeds`.
