add_quorumfs_module(io quorumfs_common Boost::headers PkgConfig::uring ${rocksdb_library})
