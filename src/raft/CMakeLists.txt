add_quorumfs_module(raft quorumfs_common Boost::headers)
