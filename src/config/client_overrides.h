#pragma once

#include <string>
#include <vector>

#include "client/client_options.h"
#include "common/result.h"

namespace quorumfs {

// Applies assignments of the form "section.key=value" in order. Values have TOML syntax.
// Errors: kInvalidArgument, with the assignment.
Result<void> apply_client_overrides(const std::vector<std::string>& assignments,
                                    ClientOptions& options);

}  // namespace quorumfs
