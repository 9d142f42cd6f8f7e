#include <absl/hash/hash.h>

#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "client/attribute_conversion.h"
#include "client/immutable/writer_registry.h"
#include "client/metadata_session.h"
#include "client/overload_retry.h"
#include "client/path_resolution.h"
#include "client/tree/rollback_detector.h"
#include "client/tree/visited_entry.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/claim_timing.h"

namespace quorumfs {
namespace {

using FlagChange = std::optional<bool> AttributeChanges::*;
using Flag = bool FileAttributes::*;

// A rename can move an entry from where a pass has not been to where it has been. So passes are
// repeated until two see the same directories, or up to this count in a tree that keeps changing.
constexpr int kMaxPassCount = 8;

struct Pass {
  bool is_first = false;
  // Covers the ctime that each directory had before its listing.
  uint64_t directory_digest = 0;
  // Of one entry that lacked the state, or empty.
  std::string changed_path;
};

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

// Client::get_attributes() can return an old ctime of a leased directory. Errors: kFileGone.
Task<Result<FileAttributes>> fetch_current_attributes(Client& client, InodeId inode_id) {
  proto::GetAttributesRequest request;
  request.add_inode_ids(inode_id);
  QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                          co_await client.get_metadata_session().send_query(
                              get_inode_partition(inode_id), kGetAttributes, std::move(request),
                              client.get_operation_deadline()));
  if (response.attributes().empty() || response.attributes(0).inode_id() == 0)
    co_return make_error(ErrorCode::kFileGone, "inode_id={} was deleted", inode_id);
  co_return to_file_attributes(response.attributes(0));
}

// Sets or clears a flag that new regular files and directories inherit from their directory.
template <FlagChange kChange, Flag kFlag>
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
    const VisitedEntry root{
        .entry = {.inode_id = attributes.handle.inode_id, .file_type = attributes.mode & S_IFMT},
        .path = path};
    const uint64_t error_count = operation.get_error_count();
    Pass pass{.is_first = true};
    QFS_CO_RETURN_IF_ERROR(co_await change_inode(client, operation, pass, root));
    if (!attributes.is_directory() || !options_.is_recursive) co_return {};
    for (int pass_count = 1; pass_count < kMaxPassCount; ++pass_count) {
      if (operation.get_error_count() > error_count) co_return {};
      const uint64_t previous_digest = std::exchange(pass, {}).directory_digest;
      QFS_CO_RETURN_IF_ERROR(co_await change_inode(client, operation, pass, root));
      if (pass.directory_digest == previous_digest && pass.changed_path.empty()) co_return {};
    }
    if (pass.changed_path.empty()) co_return {};
    co_return make_error(ErrorCode::kBusy,
                         "entries with the old state, such as {}, keep moving in or into {}; "
                         "repeat the command later",
                         pass.changed_path, path);
  }

  // A tree can contain published ones.
  bool needs_change(const FileAttributes& inode) const {
    return inode.*kFlag != (state_ == "on") && !inode.is_immutable;
  }

  Task<Result<FileAttributes>> set_flag(Client& client, Pass& pass, const VisitedEntry& visited) {
    const FileHandle handle{visited.entry.inode_id, 0};
    if (!pass.is_first) {
      const std::optional<FileAttributes>& listed = visited.entry.attributes;
      if (listed && !needs_change(*listed)) co_return *listed;
      Result<FileAttributes> current = co_await fetch_current_attributes(client, handle.inode_id);
      if (!current || !needs_change(*current)) co_return current;
    }
    AttributeChanges changes;
    changes.*kChange = state_ == "on";
    QFS_CO_ASSIGN_OR_RETURN(FileAttributes inode, co_await client.set_attributes(handle, changes));
    pass.changed_path = visited.path;
    if (changes.is_write_once == true && options_.is_recursive && inode.needs_writer_registration())
      unfrozen_files_.push_back({inode.handle, inode.size, inode.mtime_ns});
    co_return inode;
  }

  // A directory changes before it is listed, so that no concurrently created entry is missed.
  Task<Result<void>> change_inode(Client& client, TreeOperation& operation, Pass& pass,
                                  VisitedEntry visited) {
    const uint32_t mode = visited.entry.file_type;
    if (!S_ISDIR(mode) && !S_ISREG(mode)) co_return Result<void>{};
    const Result<FileAttributes> result = co_await set_flag(client, pass, visited);
    if (has_error(result, ErrorCode::kNotPermitted) && visited.parent != nullptr)
      co_return Result<void>{};
    if (!result)
      co_return add_path_to_error(
          visited.path, co_await ignore_error_if_removed(client, visited, Failure(result.error())));
    if (!S_ISDIR(mode) || !options_.is_recursive || result->is_immutable) co_return Result<void>{};
    pass.directory_digest += absl::HashOf(visited.entry.inode_id, result->ctime_ns);
    const DirectoryReader reader(visited.entry.inode_id, /*include_attributes=*/!pass.is_first);
    co_return co_await visit_unmoved_entries(
        client, operation, visited,
        [&](const VisitedEntry& child) { return change_inode(client, operation, pass, child); },
        make_page_reader(client, visited.path, reader));
  }

  std::string state_;
  std::vector<std::string> paths_;
  TreeOptions options_;
  std::vector<UnfrozenFile> unfrozen_files_;
};

const CommandRegistration<
    InheritedFlagCommand<&AttributeChanges::is_buffered, &FileAttributes::is_buffered>>
    kBuffering{"buffering",
               "Let mounts buffer the writes to files until fsync or close, or stop that"};
const CommandRegistration<
    InheritedFlagCommand<&AttributeChanges::is_write_once, &FileAttributes::is_write_once>>
    kWriteOnce{"write-once",
               "Freeze files at their last close, so that mounts cache them, or stop that"};
const CommandRegistration<InheritedFlagCommand<&AttributeChanges::allows_unlinked_writes,
                                               &FileAttributes::allows_unlinked_writes>>
    kTemporaryFiles{"temporary-files",
                    "Let a mount keep writing an open file that it has unlinked, or stop that"};

}  // namespace
}  // namespace quorumfs
