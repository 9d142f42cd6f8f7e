add_quorumfs_module(fuse quorumfs_client quorumfs_mount_table PkgConfig::fuse absl::leak_check)
target_compile_definitions(quorumfs_fuse PUBLIC FUSE_USE_VERSION=314)
