# `link` gave `ENOENT` after the removal of what seemed the last link

**Found by** a model that checked recorded histories of several mounts.

**How it showed.** Another mount linked a file while this one removed its first name. `linkat` through a descriptor then gave `ENOENT`, although the file had a name at all times.

**Cause.** The mount decided from the count at the lookup that the last link was removed, and let the kernel decrement 1 to 0. The same happened if the file was moved away and its name reused.

**Fix.** The response says which inode has lost the link, and how many it has left. If the kernel's inode still has a name and its count could reach 0, a refresh raises it before the reply.

**Two more causes, by reading.** Both can affect [`test_link_succeeds_beside_lookups_and_removals`](link-of-live-file-enoent.md), on one mount.

- A rename's target can get an alias, whose kernel inode has its own lock. The mount took that rename for proof that an earlier removal had been counted. It now ignores such a rename.
- A transaction stores the time of its start, so a later link can have an earlier ctime. The mount orders overlapping results by ctime, and could keep a count of 1. The check after the response does not depend on that order.

**Cost.** One refresh in these races. In the root directory, a mount's first refresh can only follow the reply.

**Test.** `test_file_that_gets_another_name_during_its_unlink_can_be_linked`.
