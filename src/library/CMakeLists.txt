# libquorumfs.so exports only the namespace quorumfs::api.
add_library(quorumfs_shared SHARED file.cpp file_system.cpp open_file.cpp session.cpp
            session_registry.cpp volumes.cpp)
add_library(quorumfs::quorumfs ALIAS quorumfs_shared)
set_target_properties(quorumfs_shared PROPERTIES
  OUTPUT_NAME quorumfs EXPORT_NAME quorumfs VERSION ${PROJECT_VERSION} SOVERSION 0
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(quorumfs_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:include>)
target_compile_features(quorumfs_shared INTERFACE cxx_std_17)
target_compile_options(quorumfs_shared PRIVATE ${quorumfs_warnings})
# It uses only the lock records of quorumfs_fuse, so --as-needed drops libfuse.
target_link_libraries(quorumfs_shared PRIVATE quorumfs_config quorumfs_fuse)
target_link_options(quorumfs_shared PRIVATE -Wl,--gc-sections -Wl,--as-needed
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
