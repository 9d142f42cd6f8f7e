# An SMB open misses a file that a rename replaces (open)

**Found by** a model testing mounts and gateways.

**How it showed.** While another mount replaced a file every 20 ms, 1 to 4% of the SMB opens gave `NT_STATUS_OBJECT_NAME_NOT_FOUND`. On tmpfs, none of 2,267 did.

**Cause.** In a trace of `smbd`, no call fails: the answer follows a successful `openat` with `O_PATH` and an `fstat`. Samba probably takes a link count of 0 for a missing file; the trace did not print that count. The mount's round trip between the two calls would widen a race that a local disk has too.

**Fix.** None was tried. A link count of 1 for a deleted file would be a wrong answer to other programs.

**Test.** `test_smb_client_opens_a_file_that_another_mount_replaces` is expected to fail.
