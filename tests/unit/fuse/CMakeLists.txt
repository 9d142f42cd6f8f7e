add_quorumfs_test(fuse quorumfs_fuse)
