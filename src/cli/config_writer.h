// Generates the configuration and key files of `cluster up` and `cluster init`.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace quorumfs {

enum class ConfigKind { kClient, kNode };

// Applies those of `assignments` ("section.key=value" or "key=value") that concern a file of
// `kind`. A value that is not TOML is a string. Errors: kInvalidArgument.
Result<void> apply_assignments(const std::vector<std::string>& assignments, ConfigKind kind,
                               toml::table& document);

// Returns the text of `document`, once the loader of `kind` has accepted it.
Result<std::string> format_config(const toml::table& document, ConfigKind kind,
                                  const std::string& path);

toml::array make_toml_array(const std::vector<std::string>& values);

// Creates node.key and client.key in `directory`, unless they exist.
Result<void> create_key_files(const std::filesystem::path& directory);

// Errors: kAlreadyExists if `destination_path` holds another key.
Result<void> copy_key_file(const std::string& source_path, const std::string& destination_path);

// Succeeds if `directory` exists.
Result<void> create_directory_tree(const std::filesystem::path& directory);

}  // namespace quorumfs
