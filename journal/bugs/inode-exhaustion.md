# Clients could use all inodes, after which no node started

Found by a model testing the core.

**Symptom.** On file systems with few inodes, writes gave `no_space` while `status` showed space. After a restart, RocksDB could not create its files.

**Cause.** Nothing counted inodes.

**Fix.** `DiskSpace` counts one inode per fragment, keeps a headroom and a reserve of them, and limits the free bytes by the free inodes. The limit uses twice the file system's bytes per inode, or the mean fragment if that is larger, so it has no effect while inodes are plentiful.

**Rejected.** Scaling by the mean fragment alone: a new disk with a few tiny fragments would report almost no capacity.

**Cost.** 2% of the inodes are unavailable to clients. A disk that has no inode left already still needs one freed by hand.

**Tests.** `test_inode_exhaustion.py`.
