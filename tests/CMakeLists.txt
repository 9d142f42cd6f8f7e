find_package(GTest REQUIRED)
include(GoogleTest)
enable_testing()
add_custom_target(unit_tests)
add_custom_target(simulation_tests)

file(GLOB test_lists CONFIGURE_DEPENDS unit/*/CMakeLists.txt simulation/*/CMakeLists.txt
     support/CMakeLists.txt benchmarks/CMakeLists.txt fuzz/CMakeLists.txt checker/CMakeLists.txt)
foreach(test_list ${test_lists})
  get_filename_component(test_directory ${test_list} DIRECTORY)
  add_subdirectory(${test_directory})
endforeach()
