# Commands register themselves from static initializers, which a static library would drop.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(quorumfs ${sources})
set_quorumfs_compile_options(quorumfs)
target_link_libraries(quorumfs PRIVATE quorumfs_bench quorumfs_fuse quorumfs_node CLI11::CLI11
                      nlohmann_json::nlohmann_json)
# Sanitizers bring their own allocator, and the libraries use the application's.
if(NOT QUORUMFS_SANITIZERS)
  target_link_libraries(quorumfs PRIVATE ${mimalloc_library})
  target_compile_definitions(quorumfs PRIVATE QUORUMFS_USES_MIMALLOC)
endif()

file(READ dashboard/index.html page)
file(READ dashboard/dashboard.js script)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/index.html
             dashboard/dashboard.js)
file(CONFIGURE OUTPUT dashboard_files.h @ONLY CONTENT [[
inline constexpr char kDashboardPage[] = R"file(@page@)file";
inline constexpr char kDashboardScript[] = R"file(@script@)file";
]])
target_include_directories(quorumfs SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
