add_quorumfs_test(raft quorumfs_raft)
