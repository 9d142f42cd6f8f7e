#pragma once

#include <string>
#include <string_view>

#include "cli/command.h"
#include "client/client.h"
#include "client/path_resolution.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

// A command that takes --config and accesses files through one Client.
class FileCommand : public Command {
 public:
  void add_options(CLI::App& app) final {
    add_config_option(app, config_path_);
    add_command_options(app);
  }
  Result<void> run() final;

 protected:
  virtual void add_command_options(CLI::App& app) = 0;
  virtual Access get_required_access() const { return Access::kClient; }
  virtual Task<Result<void>> run_with_client(EventLoop& loop, Client& client) = 0;

 private:
  std::string config_path_;
};

// Connects to the cluster of `config_path`, runs `function` and shuts the client down.
Task<Result<void>> run_with_new_client(EventLoop& loop, std::string config_path, Access access,
                                       std::function<Task<Result<void>>(Client&)> function);

// Returns a template with the process's user and group, and `permissions` less its umask.
InodeTemplate make_owned_inode(uint32_t permissions);

// Returns the last component of `path`, without trailing slashes. It is empty for the root.
std::string get_base_name(std::string_view path);
// False for the root, and for a path that ends in "." or "..".
bool has_base_name(std::string_view path);
// As cp and mv do: returns `destination`, or if that is a directory, the base name of `source` in
// it. Fails if the type of `destination` is unknown.
Task<Result<std::string>> resolve_destination(Client& client, std::string source,
                                              std::string destination);

// Runs `process_path` for each of `paths`, whatever the earlier results. Returns the last error and
// prints the others.
Task<Result<void>> process_all_paths(
    const std::vector<std::string>& paths,
    std::function<Task<Result<void>>(const std::string&)> process_path);

// Prints an error that does not end the command.
void print_entry_error(const Error& error);

}  // namespace quorumfs
