# After a power loss, a leased file could not be read or deleted

**Found by** the history checker, and again by a model that checked histories against the promises.

**Symptom.** An append had reached nine nodes at a power loss, and another node stayed off. For five minutes, the file could not be opened or deleted, `ls -l` of its directory failed, and `status` did not mention it.

**Cause.** Restarted nodes cannot prove that they never had a shard. If two of them had lost theirs, the append was acknowledged, and the silent node has its tenth shard. So recovery waits until that node is dead.

**Fix.** [By default there are no write leases](write-lease-default.md). With them, the leader logs the lease as blocked once its holder is fenced. `status` then names the inode, listings omit only
its attributes, and it can be deleted. The first version discarded such a file at once, and the cluster simulation showed that its readers lost it.
Now the lease stays on the retained file until it is recovered or the last reader closes it. Its holder never learns the final size, so it acknowledges nothing after the deletion.

A mount could not delete the file at first, because the kernel looks it up, and the committed size would be a wrong answer. If a lookup takes over 1 s and its caller is in `unlink`, the mount
now answers with the committed attributes. The reply is not cached, and has its own node id, so no other call sees that size.

**Still open, with write leases.** The file stays unreadable, and no rule avoids that. Recovery gets the same answers in two histories. In one, the append reached nine nodes. In the other, twelve acknowledged it,
two of those restarted with old disks, and the third is only switched off. Any answer before that node returns ends the file before the append, which in the second history loses an acknowledged write after two losses.

**Tests.** `tests/cluster/test_lease_recovery.py`, where the read is expected to fail, and `LeaseRecoveryTest.BlockedFileIsListedWithoutAttributesAndItsDeletionFencesTheHolder`.
