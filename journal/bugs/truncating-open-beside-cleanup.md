# An open with `O_TRUNC` and without `O_CREAT` gave `ESTALE` beside a cleanup

**Found by** a model testing the mount.

**How it showed.** One process created a file and another mount deleted it, both repeatedly. 2% to 8% of the truncating opens gave `ESTALE`.

**Cause.** The kernel's repetition sends a second lookup if its revalidation finds no file. Without `O_CREAT`, the mount forgot the repetition after the first one, and refused the next truncation too.

**Fix.** The record outlasts an absent name. It ends with the next lookup of that name by a call that does not truncate.

**Still open.** `truncate(2)` gives `ESTALE` if [both replacements are open on its mount](change-by-path-not-applied.md), because the kernel has not locked the file that the mount would truncate. Nothing was built for that.

**Tests.** `test_truncating_open_gives_no_estale_beside_a_cleanup`. `test_truncate_by_path_succeeds_during_replacements_of_open_files` is expected to fail.

**Cost.** None is known; it was not measured.
