add_quorumfs_module(rpc quorumfs_io OpenSSL::SSL)
