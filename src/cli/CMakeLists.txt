# Commands register themselves from static initializers, which a static library would drop.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(quorumfs ${sources})
target_compile_options(quorumfs PRIVATE ${quorumfs_warnings})
target_compile_definitions(quorumfs PRIVATE QUORUMFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(quorumfs PRIVATE quorumfs_config CLI11::CLI11 nlohmann_json::nlohmann_json)
foreach(module erasure replication storage metadata controller client maintenance node library fuse
        bench)
  target_link_libraries(quorumfs PRIVATE $<TARGET_NAME_IF_EXISTS:quorumfs_${module}>)
endforeach()
target_compile_options(quorumfs PRIVATE -ffunction-sections -fdata-sections)
target_link_options(quorumfs PRIVATE -Wl,--gc-sections)
