# The target "package" writes build/<preset>/quorumfs_<version>_<architecture>.deb.
include(CMakePackageConfigHelpers)

set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})
set(cmake_config_directory ${library_directory}/cmake/quorumfs)
set(python_directory lib/python3/dist-packages/quorumfs)

install(TARGETS quorumfs RUNTIME DESTINATION bin)
install(PROGRAMS mount.quorumfs DESTINATION sbin)
install(FILES quorumfs-node.service quorumfs-mount@.service quorumfs-backup.service
        quorumfs-backup.timer DESTINATION /lib/systemd/system)
install(PROGRAMS run_backup.sh DESTINATION libexec/quorumfs)
install(FILES 30-quorumfs.conf DESTINATION lib/sysctl.d)
install(FILES modules-load.conf DESTINATION lib/modules-load.d RENAME quorumfs.conf)
install(FILES plocate-updatedb.conf DESTINATION /lib/systemd/system/plocate-updatedb.service.d
        RENAME quorumfs.conf)
install(FILES alerts.yml DESTINATION share/quorumfs)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/quorumfs)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/quorumfs)
install(SCRIPT rewrite_manual_links.cmake)

install(TARGETS quorumfs_shared EXPORT quorumfs LIBRARY DESTINATION ${library_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/quorumfs DESTINATION include)
install(EXPORT quorumfs NAMESPACE quorumfs:: FILE quorumfsConfig.cmake
        DESTINATION ${cmake_config_directory})
# As for SOVERSION, the API of every 0.x release includes that of the earlier ones.
write_basic_package_version_file(quorumfsConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/quorumfsConfigVersion.cmake
        DESTINATION ${cmake_config_directory})

install(TARGETS quorumfs_python LIBRARY DESTINATION ${python_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/quorumfs/ DESTINATION ${python_directory}
        PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The quorumfs developers <quorumfs@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Erasure-coded shared file system")
set(CPACK_PACKAGE_DESCRIPTION "The node, the FUSE mount, the command line, and the C++ and Python libraries.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
# The library's symbols file accepts versions that lack fuse_session_custom_io().
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3, libfuse3-3 (>= 3.14)")
find_package(Python REQUIRED COMPONENTS Interpreter)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${PROJECT_BINARY_DIR})
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(script postinst prerm postrm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/${script})
endforeach()
set(CPACK_STRIP_FILES ON)
# In its default location, the configuration would define a "package" that builds the tests too.
set(CPACK_OUTPUT_CONFIG_FILE ${CMAKE_CURRENT_BINARY_DIR}/CPackConfig.cmake)
set(CPACK_SOURCE_OUTPUT_CONFIG_FILE ${CMAKE_CURRENT_BINARY_DIR}/CPackSourceConfig.cmake)
include(CPack)
add_custom_target(package COMMAND ${CMAKE_CPACK_COMMAND} --config ${CPACK_OUTPUT_CONFIG_FILE}
                  DEPENDS quorumfs quorumfs_shared quorumfs_python)
