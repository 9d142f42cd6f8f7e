# A live directory was listed as empty

**Found by** a model that checked recorded histories of several mounts.

**How it showed.** One mount renamed `current` to `previous` while another renamed `next` to `current`. The second mount then listed `previous` as empty, and `cp -r` copied nothing.

**Cause.** After `rename` or `rmdir`, the kernel sets `S_DEAD` on the directory that its lookup has found. The request had only names, so it succeeded although that directory had moved away.

**Fix.** The request [names that inode](../../docs/design/kernel-caches.md#removals). If the directory still exists elsewhere, the kernel repeats the call after `ESTALE`.
It does so only once, so the repeated lookup gets a node id that nothing else uses, and the second request needs no condition.

| Rejected | Reason |
|---|---|
| Only giving later lookups a new node id | Descriptors and working directories stay dead. It remains the fallback for `rename` before feature version 3 |
| `ESTALE` for every mismatch | Two mounts that rotate one directory would see it as an error |
| A private node for every removal | The kernel would detach the mounts below a directory whose removal then fails, and inotify would omit `IN_DELETE_SELF` |

The first version ended the repetition at a lookup that found no entry. A model testing it got `ESTALE` in 9 of 193 renames, because the kernel looks the name up again after a failed revalidation.

**Cost.** Lookups after a mismatch only. If the same call has already used its repetition, it gives `ESTALE` and changes nothing.

**Tests.** `test_directory_that_is_moved_during_its_removal_stays_usable`, `test_rename_onto_a_directory_that_is_moved_repeatedly_succeeds`.
