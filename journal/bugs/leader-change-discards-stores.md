# A change of leader discarded the stores to a page that another mount kept writing

**Found by** a model testing the core.

**How it showed.** One mount stored to a mapping and called `msync`, while another wrote other bytes of that page without a pause. After `SIGKILL` or `SIGTERM` to the partition's leader, `msync` gave `EIO` and the store was gone.

**Cause.** A [merge](stores-discarded-by-other-bytes.md) needs a page write that arrived during the lease, or a leader that confirms the same registration. A new leader never does the latter.
A heartbeat renewed that lease only if its response had no change of any file, and no update of this file was running. On a busy partition, few heartbeats did.

**Fix.** A heartbeat that confirms the registration renews the lease as soon as the kernel has the file's changes that were known at its response: at once, or at the end of the update that includes them.
A change that is notified later has a full watch timeout from after the heartbeat's start. An acknowledgement with undropped pages cancels the renewal of the running update, as it cancels the lease.

| Rejected by reading | Reason |
|---|---|
| Renew at every heartbeat | The timeout of a notified change can end at any time, and a store after it would be merged wrongly |
| Renew to the start of the previous heartbeat | That lease would end just when the expiry takes the dirty pages from the kernel |

The finder's script lost the stores of 7 of 24 mappers before the fix, and of 0 of 24 with it.
A check of stores of an unchanged value after another mount's acknowledged write, beside continuous writes, pauses of the mount and changes of leader, found no wrong merge in 4,650 calls of `msync`. 41 more gave `EIO`, which a pause permits.

**Cost.** Two time points per watched file.

**Test.** `test_store_beside_continuous_changes_is_merged_after_a_leader_failure` gave `EIO` without the fix. It covers the changes of other files. Only the finder's script covers overlapping updates of the same file.
