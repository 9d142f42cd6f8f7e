# The failover of an NFS gateway lost locks and ended listings

**Found by** a model that compared the manual's failover with the promises.

## Locks

**How it showed.** The failed gateway's locks expired after 10 s, and the manual said to start the next gateway after that. Any client could take a lock before its workstation reclaimed it.

**Fix.** A gateway marks its locks with its device number, in the field of the process id. From version 3, the leader keeps such a holder's locks for 3 minutes.
Once [the logged silence](leader-changes-keep-locks.md) exceeds 11 s, a request with the same mark replaces the conflicting owner in one log entry. Ganesha admits only reclaims during its grace period.

**Cost.** A lock that nobody reclaims blocks other clients for 3 minutes.

This fix left two cases, which were [fixed later](nfs-locks-released-before-reclaim.md). If only Ganesha ends, keeping its locks was considered and rejected: the mount still renews its session, so a gateway on another machine could not reclaim them.

**Tests.** `LockOfAFailedGatewayWaitsForTheNextGateway` and `test_lock_of_a_workstation_outlasts_the_delay_of_a_failover`. libnfs does not reclaim, so no test has a real reclaim.

## Listings

**How it showed.** The next gateway answered a workstation's offset with `EINVAL`, because [offsets belong to one mount](listing-offsets.md).

**Fix.** An offset for Ganesha also has the CRC32C of its name, in 32 higher bits. A gateway that does not know the offset searches the directory for that name. Other programs keep 31 bits.

**Cost.** One scan of the directory per interrupted listing. If the entry is gone, another one has its checksum with a probability of 2^-32 each.

**Still open** if that entry has been removed: 63 bits cannot hold a name, and the listing is ordered by name.

**Tests.** `test_listing_continues_on_another_gateway`. `test_listing_continues_on_another_gateway_after_a_removed_entry` is expected to fail.
