# Commands register themselves from static initializers, which a static library would drop.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(quorumfs ${sources})
target_compile_options(quorumfs PRIVATE ${quorumfs_warnings})
target_compile_definitions(quorumfs PRIVATE QUORUMFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(quorumfs PRIVATE quorumfs_bench quorumfs_fuse quorumfs_node CLI11::CLI11
                      nlohmann_json::nlohmann_json)
