add_quorumfs_module(config quorumfs_client PkgConfig::toml)
