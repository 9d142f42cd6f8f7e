add_quorumfs_module(node quorumfs_admin quorumfs_config quorumfs_controller quorumfs_maintenance
                    quorumfs_metadata quorumfs_mount_table quorumfs_storage)
