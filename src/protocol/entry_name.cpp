#include "protocol/entry_name.h"

#include <absl/strings/escaping.h>

#include "protocol/metadata_methods.h"

namespace quorumfs {

Result<void> validate_name(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "a name has {} bytes, the limit is {}", name.size(),
                      kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "invalid name \"{}\"",
                      absl::CHexEscape(std::string(name)));
  }
  return {};
}

}  // namespace quorumfs
