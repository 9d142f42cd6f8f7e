cmake_minimum_required(VERSION 3.25)
project(quorumfs VERSION 0.8.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_link_options(-fuse-ld=lld-19)
if(QUORUMFS_SANITIZERS)
  # Debian's RocksDB and Protocol Buffers are not instrumented, so the vptr check cannot see them.
  add_compile_options(-fsanitize=${QUORUMFS_SANITIZERS} -fno-sanitize=vptr -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${QUORUMFS_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
include(cmake/precompiled_header.cmake)

add_subdirectory(proto)
file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(component_list ${component_lists})
  get_filename_component(component_directory ${component_list} DIRECTORY)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(python)
add_subdirectory(packaging)
add_subdirectory(tests)
