add_quorumfs_module(io quorumfs_common Boost::headers Boost::context ${rocksdb_library})
