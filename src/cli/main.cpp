#include <fmt/core.h>
#include <mimalloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "cli/command.h"
#include "io/descriptor_table.h"

namespace quorumfs {
namespace {

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// By default mimalloc returns freed memory to the kernel after 25 ms, so every checkpoint and
// large transfer would fault its buffers in again. See journal/small-write-path.md.
void retain_freed_memory() {
#ifdef QUORUMFS_USES_MIMALLOC
  constexpr long kDecommitDelayMs = 2000;
  mi_option_set(mi_option_decommit_delay, kDecommitDelayMs);
  mi_option_set(mi_option_segment_decommit_delay, kDecommitDelayMs);
#endif
}

// Returns the parser of `definition`. A nested command's parent lists its children as description.
CLI::App& add_subcommand(CLI::App& app, std::map<std::string, CLI::App*>& parents,
                         const CommandDefinition& definition) {
  const size_t separator = definition.name.find(' ');
  if (separator == std::string::npos) {
    return *(parents[definition.name] =
                 app.add_subcommand(definition.name, definition.description));
  }
  const std::string parent_name = definition.name.substr(0, separator);
  const std::string child_name = definition.name.substr(separator + 1);
  CLI::App*& parent = parents[parent_name];
  if (parent == nullptr) {
    parent = app.add_subcommand(parent_name, "Subcommands: " + child_name)->require_subcommand(1);
  } else {
    parent->description(parent->get_description() + ", " + child_name);
  }
  return *parent->add_subcommand(child_name, definition.description);
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("quorumfs: an erasure-coded shared file system", "quorumfs");
  app.set_version_flag("--version", "quorumfs " QUORUMFS_VERSION);
  app.require_subcommand(1);

  std::vector<CommandDefinition>& definitions = get_command_definitions();
  std::ranges::sort(definitions, {}, &CommandDefinition::name);
  std::map<std::string, CLI::App*> parents;
  std::vector<std::pair<CLI::App*, std::unique_ptr<Command>>> commands;
  for (const CommandDefinition& definition : definitions) {
    CLI::App& parser = add_subcommand(app, parents, definition);
    commands.emplace_back(&parser, definition.create()).second->add_options(parser);
  }
  CLI11_PARSE(app, argument_count, arguments);

  // The last match is the most deeply nested one.
  const auto selected = std::find_if(commands.rbegin(), commands.rend(),
                                     [](const auto& entry) { return entry.first->parsed(); });
  const Result<void> result = selected->second->run();
  if (result) return 0;
  std::fflush(stdout);
  fmt::print(stderr, "quorumfs: {}\n", format_error(result.error()));
  return 1;
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  quorumfs::raise_open_file_limit();
  quorumfs::reserve_descriptor_table();
  quorumfs::retain_freed_memory();
  return quorumfs::run_program(argument_count, arguments);
}
