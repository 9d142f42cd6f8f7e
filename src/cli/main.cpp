#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <mimalloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/verbatim_arguments.h"
#include "common/log.h"
#include "io/process/descriptor_table.h"
#include "rpc/program_version.h"

namespace quorumfs {
namespace {

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// By default mimalloc returns freed memory to the kernel after 25 ms, so every checkpoint and
// large transfer would fault its buffers in again. See journal/decisions/small-write-path.md.
void retain_freed_memory() {
#ifdef QUORUMFS_USES_MIMALLOC
  constexpr long kDecommitDelayMs = 2000;
  mi_option_set(mi_option_decommit_delay, kDecommitDelayMs);
  mi_option_set(mi_option_segment_decommit_delay, kDecommitDelayMs);
#endif
}

// fmt::print() throws if its stream fails, and an exception cannot leave a coroutine.
void exit_on_uncaught_system_errors() {
  static const std::terminate_handler default_handler = std::get_terminate();
  std::set_terminate([] {
    try {
      if (const std::exception_ptr exception = std::current_exception()) {
        std::rethrow_exception(exception);
      }
    } catch (const std::system_error& error) {
      flush_log();
      std::fprintf(stderr, "quorumfs: fatal system error: %s\n", error.what());
      std::_Exit(1);
    } catch (...) {
      default_handler();
    }
    default_handler();
  });
}

// Adds the parser of the command `name` to `parsers`, after those of its missing parents. A parent
// lists its children as its description.
CLI::App& add_subcommand(CLI::App& app, std::map<std::string, CLI::App*>& parsers,
                         const std::string& name, const std::string& description) {
  const size_t separator = name.rfind(' ');
  if (separator == std::string::npos)
    return *(parsers[name] = app.add_subcommand(name, description));
  const std::string parent_name = name.substr(0, separator);
  const std::string child_name = name.substr(separator + 1);
  if (CLI::App* parent = parsers[parent_name]) {
    parent->description(parent->get_description() + ", " + child_name);
  } else {
    add_subcommand(app, parsers, parent_name, "Subcommands: " + child_name).require_subcommand(1);
  }
  return *(parsers[name] = parsers[parent_name]->add_subcommand(child_name, description));
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("quorumfs: an erasure-coded shared file system", "quorumfs");
  app.set_version_flag("--version", fmt::format("quorumfs {}", get_release()));
  app.require_subcommand(1);

  std::vector<CommandDefinition>& definitions = get_command_definitions();
  std::ranges::sort(definitions, {}, &CommandDefinition::name);
  std::map<std::string, CLI::App*> parsers;
  std::vector<std::pair<CLI::App*, std::unique_ptr<Command>>> commands;
  for (const CommandDefinition& definition : definitions) {
    CLI::App& parser = add_subcommand(app, parsers, definition.name, definition.description);
    commands.emplace_back(&parser, definition.create()).second->add_options(parser);
  }
  try {
    parse_verbatim_arguments(app, std::span(arguments, argument_count).subspan(1));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  // The last match is the most deeply nested one.
  const auto selected = std::find_if(commands.rbegin(), commands.rend(),
                                     [](const auto& entry) { return entry.first->parsed(); });
  Result<void> result = selected->second->run();
  if ((std::fflush(stdout) != 0 || std::ferror(stdout) != 0) && result) {
    result = make_system_error(errno, "write to standard output");
  }
  if (result) return 0;
  flush_log();
  // A message can have several lines, and names that are already escaped.
  fmt::print(stderr, "quorumfs: {}\n",
             absl::StrReplaceAll(escape_name(format_error(result.error())),
                                 {{R"(\\)", R"(\)"}, {R"(\n)", "\n"}}));
  return 1;
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  quorumfs::exit_on_uncaught_system_errors();
  quorumfs::raise_open_file_limit();
  quorumfs::reserve_descriptor_table();
  quorumfs::retain_freed_memory();
  return quorumfs::run_program(argument_count, arguments);
}
