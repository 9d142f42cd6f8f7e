#include "cli/verbatim_arguments.h"

namespace quorumfs {
namespace {

// CLI11 splits "[a,b]" into two values and ends a subcommand at "++". It cannot be told not to, so
// these arguments are parsed with a suffix that no real argument can contain.
constexpr char kEscapeSuffix = '\0';

void add_unescaping(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    option->transform([](std::string value) {
      if (value.ends_with(kEscapeSuffix)) value.pop_back();
      return value;
    });
  }
  for (CLI::App* subcommand : app.get_subcommands({})) add_unescaping(*subcommand);
}

}  // namespace

void parse_verbatim_arguments(CLI::App& app, std::span<char*> arguments) {
  std::vector<std::string> reversed_arguments(arguments.rbegin(), arguments.rend());
  for (std::string& argument : reversed_arguments) {
    if (argument.ends_with(']') || argument == "++") argument += kEscapeSuffix;
  }
  add_unescaping(app);
  app.parse(std::move(reversed_arguments));
}

}  // namespace quorumfs
