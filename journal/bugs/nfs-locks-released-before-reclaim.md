# A workstation's locks were released before their reclaim

**Found by** models testing the NFS gateway, one of them with a client that reclaims.

| Case | Cause |
|---|---|
| Only Ganesha ends. Another client takes the lock | The kernel closes its files, and the mount released their locks as for any process |
| After a failover, a workstation reclaims the first of two ranges. Another client takes and writes the second, whose reclaim then succeeds | A reclaim released all ranges of the old owner, in order to fence it |

**Fix.** From version 3, such locks are *abandoned*: one log entry passes them to a holder that never renews them. That fences the old owner, and the existing timeout of 3 minutes ends them.
A gateway with the same `device_minor` takes an abandoned range at once, and leaves the others.
The mount abandons the locks that a close releases if the process that requested them no longer runs Ganesha. Ganesha's other closes, such as that of an upgraded open, release as before.

Keeping the locks under the mount's own client id had been rejected [earlier](nfs-failover.md), because a gateway on another machine could not reclaim them.

**A regular stop** of Ganesha 4.3 unlocks each range itself (`release_export`, `state_export_unlock_all`), and the mount cannot tell that from a workstation's unlock. So the manual has systemd stop it with `SIGKILL`. That unit file was not run under systemd.

**Cost.** A range that nobody reclaims, and a shared one even after its reclaim, blocks other clients for 3 minutes.

**Tests.** `test_lock_of_a_workstation_outlasts_the_end_of_the_server`, `test_close_by_a_running_server_releases_its_lock` and `OtherRangeOfTheOwnerWaitsForItsOwnReclaim`.
