#include <unistd.h>

#include <filesystem>

#include "cli/files/local_file.h"
#include "cli/files/transfer.h"
#include "client/directory_reader.h"
#include "client/path_resolution.h"
#include "io/concurrent_loop.h"

namespace quorumfs {
namespace {

struct Source {
  std::string path;
  FileAttributes attributes;
};

// Reads several chunks at a time and writes them in order. The local file is opened with the first
// chunk, so that a failure to read it changes nothing.
Task<Result<void>> get_file(Transfer& transfer, Source source, std::string local_path) {
  const uint64_t size = source.attributes.size;
  const size_t chunk_count =
      std::max<size_t>(1, (size + kTransferChunkBytes - 1) / kTransferChunkBytes);
  std::shared_ptr<LocalFile> file;
  size_t written_count = 0;
  WaitQueue chunk_ended;
  Result<void> result;

  const auto store_chunk = [&](const Buffer& chunk, size_t index) -> Result<void> {
    if (index == 0) {
      QFS_ASSIGN_OR_RETURN(file,
                           LocalFile::open_for_writing(local_path, source.attributes.mode & 0777));
    }
    QFS_RETURN_IF_ERROR(file->write_bytes(chunk.get_view()));
    return index + 1 == chunk_count ? file->close() : Result<void>{};
  };
  const auto copy_chunk = [&](size_t index) -> Task<Result<void>> {
    const uint64_t offset = index * kTransferChunkBytes;
    const uint64_t length = std::min(kTransferChunkBytes, size - offset);
    // Permits are granted in request order, so the next chunk to write always gets one.
    const auto memory = co_await transfer.memory_limit.acquire(length);
    Result<Buffer> chunk;
    if (length > 0)
      chunk = co_await transfer.client.read_file(source.attributes.handle, offset, length);
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(source.path, chunk));
    if (chunk->size() < length) {
      co_return make_error(ErrorCode::kConflict, "{} was truncated during the copy", source.path);
    }
    co_await chunk_ended.wait_until([&] { return !result || written_count == index; });
    if (!result) co_return result;
    const auto store = [&] { return store_chunk(*chunk, index); };
    QFS_CO_RETURN_IF_ERROR(co_await transfer.pool.run_call(store));
    ++written_count;
    transfer.operation.add_bytes(length);
    co_return Result<void>{};
  };
  co_await run_with_concurrency(chunk_count, kChunkConcurrency, [&](size_t index) -> Task<void> {
    if (!result) co_return;
    if (Result<void> copied = co_await copy_chunk(index); !copied) result = std::move(copied);
    chunk_ended.notify_all();
  });
  co_return result;
}

Task<Result<void>> get_symlink(Transfer& transfer, Source source, std::string local_path) {
  QFS_CO_ASSIGN_OR_RETURN(const std::string target,
                          add_path_to_error(source.path, co_await transfer.client.read_symlink(
                                                             source.attributes.handle.inode_id)));
  // Replaces a file of an earlier copy. If this fails, symlink() reports it.
  unlink(local_path.c_str());
  if (symlink(target.c_str(), local_path.c_str()) != 0) {
    co_return make_system_error(errno, "symlink " + local_path);
  }
  co_return Result<void>{};
}

Task<Result<void>> get_source(Transfer& transfer, Source source, std::string local_path);

Task<Result<void>> get_entry(Transfer& transfer, DirectoryEntry entry, std::string path,
                             std::string local_path) {
  if (!entry.attributes) {
    QFS_CO_ASSIGN_OR_RETURN(
        entry.attributes,
        add_path_to_error(path, co_await transfer.client.get_attributes({entry.inode_id, 0})));
  }
  // A symlink from an earlier copy must not redirect this one out of the destination tree.
  if (std::error_code ignored; std::filesystem::is_symlink(local_path, ignored)) {
    if (unlink(local_path.c_str()) != 0) co_return make_system_error(errno, "unlink " + local_path);
  }
  co_return co_await get_source(transfer, {path, *entry.attributes}, local_path);
}

Task<Result<void>> get_directory(Transfer& transfer, Source source, std::string local_path) {
  if (mkdir(local_path.c_str(), (source.attributes.mode & 0777) | S_IRWXU) != 0 &&
      errno != EEXIST) {
    co_return make_system_error(errno, "mkdir " + local_path);
  }
  co_return co_await visit_tree_entries(
      transfer.client, transfer.operation, source.path,
      DirectoryReader(source.attributes.handle.inode_id, /*include_attributes=*/true),
      [&](const DirectoryEntry& entry) {
        return get_entry(transfer, entry, join_path(source.path, entry.name),
                         join_path(local_path, entry.name));
      });
}

Task<Result<void>> get_source(Transfer& transfer, Source source, std::string local_path) {
  const FileAttributes& attributes = source.attributes;
  if (attributes.is_directory()) co_return co_await get_directory(transfer, source, local_path);
  if (attributes.is_symlink()) co_return co_await get_symlink(transfer, source, local_path);
  if (attributes.is_regular_file()) co_return co_await get_file(transfer, source, local_path);
  co_return make_error(ErrorCode::kNotSupported, "{} is not a file, directory or symlink",
                       source.path);
}

class GetCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "File or directory in the cluster")->required();
    app.add_option("LOCAL", local_path_,
                   "Destination, an existing directory to copy into, or - for standard output")
        ->required();
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, co_await resolve_path(client, path_));
    if (attributes.is_directory() && (!options_.is_recursive || local_path_ == "-")) {
      co_return make_error(ErrorCode::kIsDirectory,
                           "{} is a directory; use -r and a local directory", path_);
    }
    const std::string name = get_base_name(path_);
    std::error_code ignored;
    if (local_path_ != "-" && name != ".." && std::filesystem::is_directory(local_path_, ignored)) {
      local_path_ = join_path(local_path_, name);
    }
    Transfer transfer(loop, client, options_);
    co_return transfer.operation.finish(
        co_await get_source(transfer, {path_, attributes}, local_path_));
  }

  std::string path_;
  std::string local_path_;
  TreeOptions options_;
};

const CommandRegistration<GetCommand> kRegistration{"get", "Copy files out of the cluster"};

}  // namespace
}  // namespace quorumfs
