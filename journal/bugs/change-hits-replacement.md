# A change of a replaced file was applied to its replacement

**Found by** a model testing the fix of [changes by path](change-by-path-not-applied.md), which caused it. 0.6.0 was not affected.

**How it showed.** Another client had replaced a file by a rename. Every second `truncate("/proc/self/fd/N", 0)` of the old file emptied the new one. `truncate` or `chmod` through a bind mount with the same last component changed the new file at once.

**Cause.** The mount gives a change to the file that has the name now, if the call has just looked that name up. It accepted the thread's last lookup, also one of an earlier call, if the name matched. For symbolic links, it kept state that a single attempt left behind.

**Fix.** Both rules are replaced. The lookup of a file records its system call and path, if that is a change. A request uses that record once, and only if its own call, path and node are equal. Otherwise it gives `ESTALE`.
A change that does not need the record discards it: the same model changed the replacement by an equal relative call in another directory.
Accepting only a lookup between the kernel's two attempts was rejected: every such change would spend the only repetition.

**Cost.** A lookup of a file that is not published now reads the caller's system call in `/proc` also if the file is open, or with `attribute_timeout_ms`. That of a change reads its path too. Not measured.

**Tests.** `test_change_through_a_descriptor_path_spares_the_replacement` and `test_equal_call_in_another_directory_spares_the_replacement`.
