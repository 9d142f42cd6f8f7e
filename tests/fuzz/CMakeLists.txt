# Defines the libFuzzer program build/<preset>/test-programs/<name>_fuzzer and a short run of it as
# a test. The remaining arguments are the sources under test, which are compiled again with
# coverage instrumentation. For a long run, start the program with -max_total_time=SECONDS.
function(add_quorumfs_fuzzer name)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE sources)
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp fuzzer_entry.cpp ${sources})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                        ${PROJECT_BINARY_DIR}/test-programs)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_fuzzer PRIVATE ${quorumfs_warnings} -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE quorumfs_simulation)
  add_test(NAME ${name}_fuzzer COMMAND ${name}_fuzzer -seed=1 -runs=20000 -max_len=512 -len_control=0)
endfunction()

add_quorumfs_fuzzer(frame rpc/frame.cpp)
add_quorumfs_fuzzer(journal io/disk/journal_format.cpp)
