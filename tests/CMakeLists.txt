find_package(GTest REQUIRED)
include(GoogleTest)
enable_testing()
add_custom_target(unit_tests)
add_custom_target(simulation_tests)

# CTest starts the longest tests first. Their durations are stored where a new clone finds them.
set(cache_directory $ENV{XDG_CACHE_HOME})
if(NOT cache_directory)
  set(cache_directory $ENV{HOME}/.cache)
endif()
file(MAKE_DIRECTORY ${cache_directory}/quorumfs)
cmake_path(GET PROJECT_BINARY_DIR FILENAME preset)
file(CONFIGURE OUTPUT CTestConfiguration.ini
     CONTENT "CostDataFile: ${cache_directory}/quorumfs/ctest-durations-${preset}.txt\n")

file(GLOB test_lists CONFIGURE_DEPENDS unit/*/CMakeLists.txt simulation/*/CMakeLists.txt
     support/CMakeLists.txt benchmarks/CMakeLists.txt fuzz/CMakeLists.txt checker/CMakeLists.txt)
foreach(test_list ${test_lists})
  get_filename_component(test_directory ${test_list} DIRECTORY)
  add_subdirectory(${test_directory})
endforeach()
