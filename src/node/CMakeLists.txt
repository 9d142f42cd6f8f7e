pkg_check_modules(prometheus_pull REQUIRED IMPORTED_TARGET prometheus-cpp-pull)
add_quorumfs_module(node quorumfs_config quorumfs_controller quorumfs_maintenance quorumfs_metadata
                    quorumfs_storage PkgConfig::prometheus_pull)
