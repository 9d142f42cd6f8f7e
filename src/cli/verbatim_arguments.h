#pragma once

#include <span>

#include "cli/command.h"

namespace quorumfs {

// Like CLI::App::parse(), which also throws CLI::ParseError, but no value has a special meaning.
// Integers are decimal, a flag takes no value, and an option's value cannot be empty.
// `arguments` excludes the program's name.
void parse_verbatim_arguments(CLI::App& app, std::span<char*> arguments);

}  // namespace quorumfs
