add_quorumfs_module(test_support quorumfs_node quorumfs_simulation GTest::gtest)
target_include_directories(quorumfs_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
