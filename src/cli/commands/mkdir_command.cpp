#include "cli/files/file_command.h"
#include "client/path_resolution.h"

namespace quorumfs {
namespace {

class MakeDirectoryCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", paths_, "Directories to create")->required();
    app.add_flag("-p,--parents", create_parents_,
                 "Create missing ancestors, and succeed if the directory exists");
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    const InodeTemplate inode = make_owned_inode(0777);
    co_return co_await process_all_paths(
        paths_, [&](const std::string& path) -> Task<Result<void>> {
          if (create_parents_) {
            QFS_CO_RETURN_IF_ERROR(co_await create_directories(client, path, inode));
            co_return Result<void>{};
          }
          QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry,
                                  co_await resolve_parent(client, path, ErrorCode::kAlreadyExists));
          QFS_CO_RETURN_IF_ERROR(add_path_to_error(
              path, co_await client.create_directory(entry.directory_id, entry.name, inode)));
          co_return Result<void>{};
        });
  }

  std::vector<std::string> paths_;
  bool create_parents_ = false;
};

const CommandRegistration<MakeDirectoryCommand> kRegistration{"mkdir", "Create directories"};

}  // namespace
}  // namespace quorumfs
