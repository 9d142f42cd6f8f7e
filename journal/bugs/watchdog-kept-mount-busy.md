# The watchdog kept the mount busy after a takeover

**Found by** a model that tested a studio's workflows.

**How it showed.** After `mount --takeover` from a directory on the mount, `umount` gave `EBUSY`.

**Cause.** The watchdog is forked before the mount process leaves its working directory.

**Fix.** The watchdog calls `chdir("/")`. That costs nothing.

**Test.** `test_takeover_from_a_directory_on_the_mount_leaves_it_unused`.
