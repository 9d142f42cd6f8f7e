// How ls and stat show attributes.
#pragma once

#include <string>

#include "cli/output.h"
#include "client/file_types.h"

namespace quorumfs {

// Returns, for example, "drwxr-xr-x".
std::string format_file_mode(uint32_t mode);
// Returns, for example, "directory".
const char* get_file_type_name(uint32_t mode);
// Returns UTC in ISO 8601, to the second.
std::string format_timestamp(int64_t time_ns);
Json describe_attributes(const FileAttributes& attributes);

}  // namespace quorumfs
