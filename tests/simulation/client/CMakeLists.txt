add_quorumfs_test(client_simulation quorumfs_fuse quorumfs_test_support)
add_test(NAME ClientSimulationWithWriteLeases COMMAND client_simulation_test --gtest_brief=1)
set_tests_properties(ClientSimulationWithWriteLeases PROPERTIES
                     ENVIRONMENT QUORUMFS_TEST_WRITE_LEASES=1)
