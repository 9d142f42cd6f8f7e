add_quorumfs_module(io quorumfs_common Boost::headers ${rocksdb_library})
