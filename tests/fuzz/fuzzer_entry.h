#pragma once

#include <fuzzer/FuzzedDataProvider.h>

namespace quorumfs {

// Each fuzzer defines this. It is called once per input, and aborts if a check fails.
void run_input(FuzzedDataProvider& input);

}  // namespace quorumfs
