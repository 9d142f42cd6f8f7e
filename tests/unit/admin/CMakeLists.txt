add_quorumfs_test(admin quorumfs_admin)
target_sources(admin_test PRIVATE ../metadata/test_partition.cpp)
