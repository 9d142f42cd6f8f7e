add_executable(partition_benchmark partition_benchmark.cpp)
target_include_directories(partition_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(partition_benchmark PRIVATE ${quorumfs_warnings})
target_link_libraries(partition_benchmark PRIVATE quorumfs_metadata CLI11::CLI11 GTest::gtest)
