add_quorumfs_module(config quorumfs_client quorumfs_storage PkgConfig::toml)
