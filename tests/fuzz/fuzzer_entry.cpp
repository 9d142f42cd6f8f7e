#include "fuzz/fuzzer_entry.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  quorumfs::run_input(input);
  return 0;
}
