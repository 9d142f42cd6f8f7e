# A new leader read the inodes of all open files before any write

**Found by** a model testing the metadata core.

**How it showed.** With 6,000 open files and disks of 1 ms, writes to other files failed for seconds after a failover.

**Cause.** Followers have not read those inodes. Each registration read up to 1,024 of them in one work item of the partition's strand.

**Fix.** The request starts the registration, and then reads the inodes in time slices, one request at a time. Acknowledgements no longer queue behind it.
The generic prefetch was rejected: it runs before the handler, so a cold mount would [miss the registration period](long-registration-misses-changes.md).
A first version ended each slice as soon as other work waited. By reading, a busy leader would then never finish a batch, even a cached one.

**Cost.** A registration reads each inode twice, the second time from the cache.

**Test.** `RegistrationOfUncachedFilesDoesNotFailWrites`.
