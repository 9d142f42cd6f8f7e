#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "client/immutable/writer_registry.h"
#include "client/overload_retry.h"
#include "client/path_resolution.h"
#include "client/tree/rollback_detector.h"
#include "client/tree/visited_entry.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/claim_timing.h"

namespace quorumfs {
namespace {

using Flag = std::optional<bool> AttributeChanges::*;

// A file as it was when it got the attribute. Compaction would change its version.
struct UnfrozenFile {
  FileHandle handle;
  uint64_t size = 0;
  int64_t mtime_ns = 0;
};

// The writer of a later change decides about the freeze, and refuses it if it has failed.
Task<Result<FileAttributes>> freeze_if_unchanged(Client& client, UnfrozenFile file) {
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes current, co_await client.get_attributes(file.handle));
  if (current.size != file.size || current.mtime_ns != file.mtime_ns) co_return current;
  co_return co_await client.get_writer_registry().freeze_idle_file(file.handle);
}

// Sets or clears a flag that new regular files and directories inherit from their directory.
template <Flag kFlag>
class InheritedFlagCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("STATE", state_, "on or off")->required()->check(CLI::IsMember({"on", "off"}));
    app.add_option("PATH", paths_, "Files or directories; new entries inherit a directory's state")
        ->required();
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    const RollbackDetector rollbacks(client);
    const Result<void> changed = co_await process_all_paths(
        paths_, [&](const std::string& path) { return change_path(client, operation, path); });
    const Result<void> frozen = co_await freeze_files(client);
    Result<void> result = changed ? frozen : changed;
    if (result && options_.is_recursive) result = co_await rollbacks.check_no_rollback();
    co_return operation.finish(result);
  }

  Task<Result<void>> freeze_files(Client& client) {
    if (unfrozen_files_.empty()) co_return {};
    // A writer that has opened its file before the attribute was set is known only by its claim.
    co_await client.get_runtime().sleep_for(kUnclaimedFileRetention);
    const auto freeze_file = [&](size_t index) -> Task<Result<void>> {
      const Result<FileAttributes> result = co_await retry_while_overloaded(
          client.get_runtime(),
          [&] { return freeze_if_unchanged(client, unfrozen_files_[index]); });
      if (!result && !has_error(result, ErrorCode::kFileGone)) co_return Failure(result.error());
      co_return {};
    };
    co_return co_await run_until_error(unfrozen_files_.size(), options_.file_concurrency,
                                       freeze_file);
  }

  Task<Result<void>> change_path(Client& client, TreeOperation& operation, std::string path) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await resolve_path(client, path, FinalSymlink::kFollow));
    if (!attributes.is_directory() && !attributes.is_regular_file()) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file or a directory",
                           path);
    }
    co_return co_await change_inode(
        client, operation,
        {.entry = {.inode_id = attributes.handle.inode_id, .file_type = attributes.mode & S_IFMT},
         .path = path});
  }

  // A directory changes before it is listed, so that no concurrently created entry is missed.
  Task<Result<void>> change_inode(Client& client, TreeOperation& operation, VisitedEntry visited) {
    const uint32_t mode = visited.entry.file_type;
    if (!S_ISDIR(mode) && !S_ISREG(mode)) co_return Result<void>{};
    AttributeChanges changes;
    changes.*kFlag = state_ == "on";
    const Result<FileAttributes> result =
        co_await client.set_attributes({visited.entry.inode_id, 0}, changes);
    if (changes.is_write_once == true && options_.is_recursive && result &&
        result->needs_writer_registration()) {
      unfrozen_files_.push_back({result->handle, result->size, result->mtime_ns});
    }
    // A tree can contain published ones.
    if (has_error(result, ErrorCode::kNotPermitted) && visited.parent != nullptr)
      co_return Result<void>{};
    if (!result)
      co_return add_path_to_error(
          visited.path, co_await ignore_error_if_removed(client, visited, Failure(result.error())));
    if (!S_ISDIR(mode) || !options_.is_recursive) co_return Result<void>{};
    co_return co_await visit_unmoved_entries(
        client, operation, visited,
        [&](const VisitedEntry& child) { return change_inode(client, operation, child); });
  }

  std::string state_;
  std::vector<std::string> paths_;
  TreeOptions options_;
  std::vector<UnfrozenFile> unfrozen_files_;
};

const CommandRegistration<InheritedFlagCommand<&AttributeChanges::is_buffered>> kBuffering{
    "buffering", "Let mounts buffer the writes to files until fsync or close, or stop that"};
const CommandRegistration<InheritedFlagCommand<&AttributeChanges::is_write_once>> kWriteOnce{
    "write-once", "Freeze files at their last close, so that mounts cache them, or stop that"};
const CommandRegistration<InheritedFlagCommand<&AttributeChanges::allows_unlinked_writes>>
    kTemporaryFiles{"temporary-files",
                    "Let a mount keep writing an open file that it has unlinked, or stop that"};

}  // namespace
}  // namespace quorumfs
