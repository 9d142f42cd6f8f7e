// Formatting that the commands' reports share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/ids.h"

namespace quorumfs {

using Json = nlohmann::ordered_json;

// A byte that is not UTF-8 becomes the escape of U+DC00 plus its value, as in Python's
// os.fsdecode(). An `indent` of -1 gives one line.
std::string format_json(Json value, int indent);
// Prints `report` to standard output.
void print_json(const Json& report);
// Prints rows with aligned columns.
void print_table(const std::vector<std::vector<std::string>>& rows);
// Returns, for example, "1.5 GiB".
std::string format_byte_count(uint64_t byte_count);
// Returns 16 hexadecimal digits. JSON numbers cannot hold every 64-bit id.
std::string format_id(uint64_t id);
// Escapes control characters and backslashes for a terminal.
std::string escape_name(std::string_view name);

}  // namespace quorumfs
