# The libraries' headers that nearly every source file includes, compiled once.
add_library(quorumfs_precompiled_header OBJECT ${PROJECT_BINARY_DIR}/precompiled_header.cpp)
file(CONFIGURE OUTPUT precompiled_header.cpp CONTENT "")
target_link_libraries(quorumfs_precompiled_header PRIVATE fmt::fmt spdlog::spdlog)
target_compile_options(quorumfs_precompiled_header PRIVATE ${quorumfs_warnings})
target_precompile_headers(quorumfs_precompiled_header PRIVATE
  <absl/cleanup/cleanup.h> <absl/container/btree_map.h> <absl/container/btree_set.h>
  <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
  <absl/container/inlined_vector.h> <absl/container/node_hash_map.h>
  <absl/functional/function_ref.h> <boost/endian/conversion.hpp> <boost/intrusive/list.hpp>
  <boost/intrusive/set.hpp> <fmt/format.h> <google/protobuf/extension_set.h>
  <google/protobuf/generated_enum_reflection.h> <google/protobuf/generated_message_bases.h>
  <google/protobuf/map_entry.h> <google/protobuf/map_field_inl.h> <google/protobuf/message.h>
  <google/protobuf/unknown_field_set.h> <prometheus/counter.h> <prometheus/gauge.h>
  <prometheus/histogram.h> <tl/expected.hpp> <algorithm> <chrono> <condition_variable> <coroutine>
  <deque> <filesystem> <functional> <map> <random> <set> <span> <thread>)

# The compiled header contains the path of its build directory, so ccache must neither store it nor
# hash it. It hashes this constant instead, and each header that a source file includes.
set_target_properties(quorumfs_precompiled_header PROPERTIES CXX_COMPILER_LAUNCHER "")
file(CONFIGURE OUTPUT CMakeFiles/quorumfs_precompiled_header.dir/cmake_pch.hxx.pch.sum CONTENT "1\n")
# Clang refuses the header after an upgrade of a package. Ninja would not rebuild it, because the
# package's files keep their old modification times.
set_source_files_properties(
  ${PROJECT_BINARY_DIR}/CMakeFiles/quorumfs_precompiled_header.dir/cmake_pch.hxx.cxx
  PROPERTIES OBJECT_DEPENDS /var/lib/dpkg/status)
# CMake's default passes the path through -Xclang, where ccache does not make it relative.
set(CMAKE_CXX_COMPILE_OPTIONS_USE_PCH -include-pch <PCH_FILE>)

# Applies the project's warnings and the precompiled header to `target`.
function(set_quorumfs_compile_options target)
  target_compile_options(${target} PRIVATE ${quorumfs_warnings})
  # An executable would get -fPIE, which the header was not compiled with.
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE OFF)
  target_compile_options(${target} PRIVATE -fPIC)
  target_precompile_headers(${target} REUSE_FROM quorumfs_precompiled_header)
endfunction()
