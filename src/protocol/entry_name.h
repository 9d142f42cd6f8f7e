#pragma once

#include <string_view>

#include "common/result.h"

namespace quorumfs {

// Errors: kNameTooLong, kInvalidArgument.
Result<void> validate_name(std::string_view name);

}  // namespace quorumfs
