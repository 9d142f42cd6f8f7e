# With `attribute_timeout_ms`, changes by path gave `ESTALE` beside replacements

**Found by** a model testing the fix of [changes that hit a replacement](change-hits-replacement.md).

**How it showed.** While another mount kept replacing a file by equal ones, 142 of 620 `chmod` calls and 171 of 632 `setxattr` calls gave `ESTALE`.

**Cause.** If a node's entry may be cached, its file can have been gone before the call, so the mount let the kernel resolve the path again. But the reply to that repeated lookup is cacheable too, so a second replacement failed the call.

**Fix.** The mount already records the lookup of a change, with its call and path. If that record matches, the call has not used a cached entry, and the change [goes to the replacement](change-by-path-not-applied.md), as without the option.
`fchmodat2` was not recognized as a change by path on any mount, and now is. `futimesat` [followed later](unrecognized-calls-by-path.md).

**Rejected.** An uncacheable reply to such lookups would not help while other threads look the file up.

**Cost.** A change that finds its file gone on such a mount reads the caller's system call and path once more.

**Test.** `test_change_by_path_succeeds_during_replacements_with_cached_entries`.
