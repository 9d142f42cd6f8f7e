#pragma once

#include <absl/strings/escaping.h>

#include <string>

#include "common/ids.h"
#include "common/result.h"

namespace quorumfs {

// Describes a problem with a directory entry. `name` may be any bytes; the message is ASCII.
inline Failure make_entry_error(ErrorCode code, InodeId directory_id, const std::string& name,
                                std::string_view problem) {
  return make_error(code, "\"{}\" in directory_id={} {}", absl::CHexEscape(name), directory_id,
                    problem);
}

}  // namespace quorumfs
