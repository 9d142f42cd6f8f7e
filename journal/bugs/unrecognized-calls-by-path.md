# `futimesat`, `setxattrat` and `removexattrat` gave `ESTALE` beside replacements

**Found by** a model reading [the fix for `fchmodat2`](estale-with-cached-entries.md), for `futimesat`. The model that fixed it found the others by looking for the same mistake.

**How it showed.** While four processes of another mount kept replacing a file by equal ones, 16 of 102 `setxattrat` calls and 25 of 75 `removexattrat` calls gave `ESTALE` with `attribute_timeout_ms`. All three calls also did on a default mount.

**Cause.** A change [goes to the replacement](change-by-path-not-applied.md) only if the caller's system call has a path. The mount's lists of such calls lacked `futimesat` and the four `*xattrat` calls of Linux 6.13. It left those to the kernel, which repeats a call only once.

**Fix.** The lists have them, also for 32-bit programs. With a null path or `AT_EMPTY_PATH`, they still count as calls by descriptor.

**Cost.** The lookups of the three changes read the caller's path, as those of `chmod` do.

**Tests.** All 6 cases of `test_change_by_path_gives_no_estale_during_replacements` failed without the fix. `test_change_by_descriptor_does_not_reach_the_replacement` passes with and without it.
No test covers `getxattrat`, `listxattrat` or the 32-bit numbers.
