set(quorumfs_warnings -Wall -Wextra -Wthread-safety -Werror -Wno-missing-field-initializers
    -Wno-missing-designated-field-initializers -Wno-unused-parameter -Wno-deprecated-builtins)

# Defines the static library quorumfs_<name> from the .cpp files below the current directory,
# except main.cpp. The remaining arguments are its public dependencies.
function(add_quorumfs_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(quorumfs_${name} STATIC ${sources})
  target_include_directories(quorumfs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR}/include)
  set_quorumfs_compile_options(quorumfs_${name})
  target_link_libraries(quorumfs_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program build/<preset>/test-programs/<name>_test from the .cpp files in
# the current directory. The remaining arguments are the libraries under test.
function(add_quorumfs_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                        ${PROJECT_BINARY_DIR}/test-programs)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  set_quorumfs_compile_options(${name}_test)
  target_compile_options(${name}_test PRIVATE -Wno-sign-compare)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  # The layer is "unit" or "simulation".
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH layer_directory)
  cmake_path(GET layer_directory FILENAME layer)
  add_dependencies(${layer}_tests ${name}_test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       PROPERTIES LABELS ${layer})
endfunction()
