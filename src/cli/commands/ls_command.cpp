#include "cli/files/attribute_format.h"
#include "cli/files/file_command.h"
#include "cli/output.h"
#include "client/directory_reader.h"
#include "client/snapshots/snapshot_directory.h"
#include "client/tree/visited_entry.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

constexpr size_t kAttributeConcurrency = 64;

// Fetches the attributes that a page lacks, and drops the entries without any. Those that were
// removed meanwhile are no error.
Task<Result<void>> complete_attributes(Client& client, InodeId directory_id,
                                       std::vector<DirectoryEntry>& entries) {
  Result<void> result;
  size_t failure_count = 0;
  const auto fetch_attributes = [&](size_t index) -> Task<Result<void>> {
    DirectoryEntry& entry = entries[index];
    if (entry.attributes) co_return Result<void>();
    const auto attributes = co_await client.get_attributes({entry.inode_id, 0});
    if (has_error(attributes, ErrorCode::kFileGone)) {
      const VisitedEntry visited{.directory_id = directory_id, .entry = entry};
      const auto lookup =
          co_await ignore_error_if_removed(client, visited, Failure(attributes.error()));
      if (!lookup) result = add_path_to_error(entry.name, lookup);
      co_return Result<void>();
    }
    if (attributes) {
      entry.attributes = *attributes;
    } else if (failure_count++ == 0) {
      result = add_path_to_error(entry.name, Result<void>(Failure(attributes.error())));
    }
    // In an outage, each further request would take a whole timeout.
    co_return failure_count < kAttributeConcurrency ? Result<void>() : result;
  };
  std::ignore = co_await run_until_error(entries.size(), kAttributeConcurrency, fetch_attributes);
  std::erase_if(entries, [](const DirectoryEntry& entry) { return !entry.attributes; });
  co_return result;
}

// Prints page by page, so memory does not grow with the directory.
class ListCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "Directory or file in the cluster")->capture_default_str();
    app.add_flag("-l,--long", is_long_, "Show mode, owner, size and modification time");
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    Result<ReadableInode> target = co_await resolve_readable_path(client, path_);
    if (!target && is_unresolvable_path(target.error())) {
      target = co_await resolve_readable_path(client, path_, FinalSymlink::kDoNotFollow);
    }
    QFS_CO_ASSIGN_OR_RETURN(const ReadableInode inode, std::move(target));
    const FileAttributes& attributes = inode.attributes;
    if (is_json_) fmt::print("[");
    if (attributes.is_directory()) {
      QFS_CO_RETURN_IF_ERROR(co_await print_directory(client, inode));
    } else {
      print_entry({.name = get_base_name(path_), .attributes = attributes});
    }
    if (is_json_) fmt::print("\n]\n");
    co_return Result<void>{};
  }

  Task<Result<void>> print_directory(Client& client, const ReadableInode& directory) {
    const bool needs_attributes = is_long_ || is_json_;
    Result<void> result;
    const EntryPageReader read_page =
        make_readable_page_reader(client, path_, directory, needs_attributes);
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries, co_await read_page());
      if (entries.empty()) co_return add_path_to_error(path_, result);
      if (needs_attributes) {
        if (auto completed =
                co_await complete_attributes(client, directory.attributes.handle.inode_id, entries);
            !completed)
          result = std::move(completed);
      }
      for (const DirectoryEntry& entry : entries) print_entry(entry);
    }
  }

  void print_entry(const DirectoryEntry& entry) {
    if (is_json_) {
      Json json = {{"name", entry.name}};
      json.update(describe_attributes(*entry.attributes));
      fmt::print("{}\n  {}", std::exchange(json_separator_, ","), format_json(std::move(json), -1));
      return;
    }
    if (is_long_) {
      const FileAttributes& attributes = *entry.attributes;
      fmt::print("{} {:>3} {:>5} {:>5} {:>12} {} ", format_file_mode(attributes.mode),
                 attributes.link_count, attributes.uid, attributes.gid, attributes.size,
                 format_timestamp(attributes.mtime_ns));
    }
    fmt::print("{}\n", escape_name(entry.name));
  }

  std::string path_ = "/";
  bool is_long_ = false;
  bool is_json_ = false;
  const char* json_separator_ = "";
};

const CommandRegistration<ListCommand> kRegistration{"ls", "List a directory"};

}  // namespace
}  // namespace quorumfs
