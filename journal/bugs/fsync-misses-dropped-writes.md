# fsync, write and close missed the loss of buffered writes

**Found by** two models, which tested the NFS gateway and the mount.

**How it showed.** Over a quota, an NFS client's WRITE, COMMIT and CLOSE succeeded, and the file was empty. On a mount, a descriptor with `O_SYNC` wrote a trailer after a dropped body.

**Cause.** The error belonged to the buffer. Ganesha syncs through a descriptor that it opens later, and a synchronous descriptor has no buffer.

**Fix.** A loss is recorded in all open files of the node. It also stays with the mount until an `fsync` reports it, even if the kernel forgets the inode. Lost pages of mappings follow the same rule.
A truncation to 0 removes the record, so that a job that is run again does not get the old error.
An NFS gateway buffers nothing. The record would end with the mount process, while Ganesha's write verifier stays the same, so a later COMMIT would confirm lost writes.

**Cost.** Writes over NFS wait for their commits. The first `fsync` of a later descriptor can fail for a loss that `close` has already reported.

**Tests.** `test_next_fsync_reports_a_loss_from_before_its_open` and `test_unbuffered_descriptor_reports_the_loss_of_another_descriptor` in `tests/cluster/mount/test_lost_writes.py`.
Samba returns the error of `close` to its client, so it was not affected: `test_samba_reports_a_refused_write_to_a_buffered_tree`.
