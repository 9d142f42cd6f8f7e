# After an outage, Samba applied requests that the workstation had abandoned

**Found by** a model testing mounts and gateways. It came with the manual's [`-o hard` for Samba](samba-listing-omits-files.md).

**How it showed.** The gateway was cut off for 58 s. A workstation's upload and deletion timed out. Another mount then wrote and synced new frames under both names. When the network returned, one frame was emptied and the other deleted.

**Cause.** `smbd` waited in its first query, and continued the request by path before it noticed the closed connection. The truncation and the unlink were new requests for the mount.

**Fix.** The check before each attempt of an NFS gateway's change now runs on every hard mount. It gives `EIO` to `smbd` if the change is 10 s old, or if a request of that age has ended in the last 5 s. The second rule covers the rest of the stalled SMB request, and other `smbd` processes that waited behind its kernel locks. It also refuses changes of modes, times and ACLs.

**Wrong guess.** The mount's log suggested that the truncation came 3 s into the 5 s, so slow requests were made to restart that period. Four traces of `smbd` showed the truncation within 0.1 s of the stall's end, and that rule was removed.

This recognizes `smbd` through `/proc`, which the listing's fix avoided. The mount does so only after a stall.

| Rejected by reading | Reason |
|---|---|
| `IsolationMonitor` on every hard mount | Each mount of a farm would probe the controller |
| Start that monitor at the first slow request of `smbd` | Its 5 s begin at the controller's answer, and a lookup that waits for an election can end later. It misses the outage of one partition |
| `EAGAIN`, as for NFS | Samba takes that for a lease conflict of an open, and repeats the open |
| Undo `-o hard` | Listings would omit files again |

**Cost.** Workstations' changes fail for 5 s after any stalled request of the mount, also one that was stalled by an overload or a single partition.

**Not covered,** by reading: an SMB request that consists of many waits of under 10 s, a takeover in the last 10 s of the outage, a client with a timeout below 20 s, and an `smbd` that needs over 5 s from the stall's end to its change.

**Test.** `test_abandoned_upload_is_not_applied_after_an_outage`. It also checks that a local job's write waits and succeeds.

## A paused mount

With the mount's process stopped instead of the nodes, the same test emptied the frame in 0.7.0. The requests had waited in the kernel, so each was new to the mount.
A hard mount now runs a timer every second, and counts a delay of 10 s as a stall. That is one wakeup per second on each of 3,000 mounts, and no message.
A machine whose clock stops during its pause is not covered.
