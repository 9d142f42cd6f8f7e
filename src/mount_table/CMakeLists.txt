add_quorumfs_module(mount_table quorumfs_common PkgConfig::mount)
