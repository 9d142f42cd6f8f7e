add_executable(partition_benchmark partition_benchmark.cpp)
target_include_directories(partition_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(partition_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(partition_benchmark PRIVATE quorumfs_metadata CLI11::CLI11 GTest::gtest)

add_executable(replicated_round_benchmark replicated_round_benchmark.cpp)
target_compile_options(replicated_round_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(replicated_round_benchmark PRIVATE quorumfs_io CLI11::CLI11)

file(GLOB night_floor_sources CONFIGURE_DEPENDS night_floor/*.cpp)
add_executable(night_floor ${night_floor_sources})
target_compile_options(night_floor PRIVATE ${quorumfs_warnings})
target_include_directories(night_floor PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(night_floor PRIVATE CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json
                      Threads::Threads)

add_executable(connection_benchmark connection_benchmark.cpp)
target_compile_options(connection_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(connection_benchmark PRIVATE quorumfs_rpc CLI11::CLI11)
if(NOT QUORUMFS_SANITIZERS)
  target_link_libraries(connection_benchmark PRIVATE ${mimalloc_library})
endif()

add_executable(node_read_benchmark node_read_benchmark.cpp)
target_compile_options(node_read_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(node_read_benchmark PRIVATE quorumfs_protocol)

add_executable(hung_disk_benchmark hung_disk_benchmark.cpp)
target_include_directories(hung_disk_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(hung_disk_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(hung_disk_benchmark PRIVATE quorumfs_test_support CLI11::CLI11 GTest::gtest)

add_executable(slow_node_benchmark slow_node_benchmark.cpp)
target_compile_options(slow_node_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(slow_node_benchmark PRIVATE quorumfs_test_support CLI11::CLI11)

add_executable(populate_namespace populate_namespace.cpp)
target_compile_options(populate_namespace PRIVATE ${quorumfs_warnings})
target_link_libraries(populate_namespace PRIVATE quorumfs_metadata CLI11::CLI11)

add_library(slow_table_reads MODULE slow_table_reads.cpp)
target_compile_options(slow_table_reads PRIVATE ${quorumfs_warnings})
set_target_properties(slow_table_reads PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(tree_removal_benchmark tree_removal_benchmark.cpp)
target_compile_options(tree_removal_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(tree_removal_benchmark PRIVATE quorumfs_test_support GTest::gtest)

add_executable(metadata_load metadata_load.cpp)
target_include_directories(metadata_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(metadata_load PRIVATE ${quorumfs_warnings})
target_link_libraries(metadata_load PRIVATE quorumfs_config CLI11::CLI11 GTest::gtest)

add_executable(hard_disk_emulator hard_disk_emulator.cpp)
target_compile_options(hard_disk_emulator PRIVATE ${quorumfs_warnings})
target_compile_definitions(hard_disk_emulator PRIVATE FUSE_USE_VERSION=314)
target_link_libraries(hard_disk_emulator PRIVATE PkgConfig::fuse CLI11::CLI11)
