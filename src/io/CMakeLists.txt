add_quorumfs_module(io quorumfs_common Boost::headers uring ${rocksdb_library})
