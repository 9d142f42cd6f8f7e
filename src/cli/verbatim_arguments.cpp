#include "cli/verbatim_arguments.h"

#include <fmt/core.h>

namespace quorumfs {
namespace {

// CLI11 splits "[a,b]" into two values, ends a subcommand at "++", and takes the next argument as
// the value of "--option=". It cannot be told not to, so these arguments are parsed with a suffix
// that no real argument can contain.
constexpr char kEscapeSuffix = '\0';

// CLI11 would read "010" as octal, and "-1" as the largest unsigned integer.
std::string normalize_integer(std::string value, bool is_signed) {
  const size_t digit_index = is_signed && value.starts_with('-') ? 1 : 0;
  if (value.size() == digit_index ||
      value.find_first_not_of("0123456789", digit_index) != std::string::npos) {
    throw CLI::ValidationError(fmt::format("expected a decimal integer{}, actual \"{}\"",
                                           is_signed ? "" : " without a sign", value));
  }
  while (value[digit_index] == '0' && value.size() > digit_index + 1) value.erase(digit_index, 1);
  return value;
}

void add_value_checks(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    // Otherwise "--flag=4b" would set the flag.
    option->disable_flag_override();
    const std::string type_name = option->get_type_name();
    const std::string type = type_name.substr(0, type_name.find(':'));
    // CLI11 would take an empty value as 0, or as an absent option.
    // Empty mount options are a list without elements.
    const bool may_be_empty = option->get_positional() || app.get_name() == "mount" ||
                              option->check_lname("mount-options");
    const bool needs_value = type == "FLOAT" || (type == "TEXT" && !may_be_empty);
    option->transform([type, needs_value](std::string value) {
      if (value.ends_with(kEscapeSuffix)) value.pop_back();
      if (type == "INT" || type == "UINT") return normalize_integer(value, type == "INT");
      if (value.empty() && needs_value) throw CLI::ValidationError("the value is empty");
      return value;
    });
  }
  for (CLI::App* subcommand : app.get_subcommands({})) add_value_checks(*subcommand);
}

}  // namespace

void parse_verbatim_arguments(CLI::App& app, std::span<char*> arguments) {
  std::vector<std::string> reversed_arguments(arguments.rbegin(), arguments.rend());
  for (std::string& argument : reversed_arguments) {
    if (argument.ends_with(']') || argument.ends_with('=') || argument == "++")
      argument += kEscapeSuffix;
  }
  add_value_checks(app);
  app.parse(std::move(reversed_arguments));
}

}  // namespace quorumfs
