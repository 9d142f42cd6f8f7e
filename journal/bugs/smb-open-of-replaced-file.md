# An SMB open missed a file that a rename replaces

**Found by** a model testing mounts and gateways.

**How it showed.** While another mount replaced a file every 20 ms, 1 to 4% of the SMB opens gave `NT_STATUS_OBJECT_NAME_NOT_FOUND`. On tmpfs, none of 2,267 did.

**Cause.** In a trace of `smbd`, no call fails: the answer follows a successful `openat` with `O_PATH` and an `fstat`. Samba probably takes a link count of 0 for a missing file; the trace did not print that count. The mount's round trip between the two calls would widen a race that a local disk has too.

**Fix in 0.8.0.** With `-o samba`, a mount reports a link count of at least 1. That alone removed the errors, which confirms the cause: 8 of 300 opens failed without it, and none with it.

| Rejected | Reason |
|---|---|
| That count on every mount | Programs detect a replaced lock file or log by a count of 0 |
| That count for callers named `smbd` | One more behaviour that depends on what `/proc` shows of a caller |
| Answer the `fstat` from the preceding lookup | They are separate calls, so other programs would get [an old status](stale-status-after-o-path.md) |

**Cost.** No request or state, at any size. A gateway needs the option, and other programs on its mount see that count too.

**Test.** `test_smb_client_opens_a_file_that_another_mount_replaces`.
