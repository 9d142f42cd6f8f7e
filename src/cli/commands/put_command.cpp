#include <filesystem>

#include "cli/files/chunk_writer.h"
#include "cli/files/local_file.h"
#include "cli/files/transfer.h"
#include "client/path_resolution.h"
#include "io/concurrent_loop.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

struct Destination {
  std::string path;
  EntryLocation entry;
};

struct Upload : Transfer {
  using Transfer::Transfer;
  ChunkWriter writer{client.get_runtime()};
};

Task<Result<void>> copy_contents(Upload& upload, LocalFile& source, FileHandle handle) {
  // One byte more than a small file has, so that the first read finds its end. The size of a pipe
  // or of a file in /proc is 0 or meaningless, so chunks grow to the full size after the first.
  uint64_t chunk_bytes = std::min<uint64_t>(kTransferChunkBytes, source.get_status().st_size + 1);
  const size_t concurrency =
      source.get_status().st_size > 0 && chunk_bytes < kTransferChunkBytes ? 1 : kChunkConcurrency;
  Semaphore source_mutex(1);
  uint64_t next_offset = 0;
  bool is_at_end = false;
  Result<void> result;

  const auto write = [&](uint64_t offset, Buffer bytes) {
    return upload.client.write_file(handle, offset, std::move(bytes));
  };
  const auto copy_chunk = [&]() -> Task<Result<void>> {
    std::optional<Semaphore::Permit> lock = co_await source_mutex.acquire();
    if (is_at_end) co_return Result<void>{};
    const uint64_t length = std::exchange(chunk_bytes, kTransferChunkBytes);
    const auto memory = co_await upload.memory_limit.acquire(length);
    const auto read_chunk = [&] { return source.read_bytes(length); };
    QFS_CO_ASSIGN_OR_RETURN(const Buffer chunk, co_await upload.pool.run_call(read_chunk));
    const uint64_t offset = std::exchange(next_offset, next_offset + chunk.size());
    is_at_end = chunk.size() < length;
    lock.reset();
    if (chunk.empty()) co_return Result<void>{};
    QFS_CO_RETURN_IF_ERROR(co_await upload.writer.write_chunk(write, offset, chunk));
    upload.operation.add_bytes(chunk.size());
    co_return Result<void>{};
  };
  co_await run_concurrently(concurrency, [&](size_t) -> Task<void> {
    while (result && !is_at_end) {
      if (Result<void> copied = co_await copy_chunk(); !copied) result = std::move(copied);
    }
  });
  co_return result;
}

std::string make_temporary_name(Client& client) {
  return fmt::format(".quorumfs-put-{:016x}", client.get_runtime().get_random());
}

// An existing file is replaced by rename, so that a failure leaves it intact. A failure also
// removes the partial copy, if the cluster allows that.
Task<Result<void>> store_file(Upload& upload, LocalFile& source, const EntryLocation& entry) {
  Client& client = upload.client;
  const mode_t source_mode = source.get_status().st_mode;
  const InodeTemplate inode = make_owned_inode(S_ISREG(source_mode) ? source_mode : 0666);
  std::string name = entry.name;
  auto file = co_await client.create_file(entry.directory_id, name, CreateMode::kExclusive, inode);
  if (has_error(file, ErrorCode::kAlreadyExists)) {
    name = make_temporary_name(client);
    file = co_await client.create_file(entry.directory_id, name, CreateMode::kExclusive, inode);
  }
  QFS_CO_RETURN_IF_ERROR(file);
  Result<void> result = co_await copy_contents(upload, source, file->handle);
  if (result && name != entry.name) {
    result = co_await client.rename_entry(entry.directory_id, name, entry.directory_id, entry.name);
  }
  // After kFileGone the name may belong to another client's file.
  if (!result && result.error().code != ErrorCode::kFileGone) {
    (void)co_await client.remove_file(entry.directory_id, name);
  }
  co_return result;
}

Task<Result<void>> put_file(Upload& upload, std::string source_path, Destination destination) {
  const auto open_source = [&] { return LocalFile::open_for_reading(source_path); };
  QFS_CO_ASSIGN_OR_RETURN(const auto source, co_await upload.pool.run_call(open_source));
  co_return add_path_to_error(destination.path,
                              co_await store_file(upload, *source, destination.entry));
}

Task<Result<void>> store_symlink(Client& client, std::string target, const EntryLocation& entry) {
  InodeTemplate inode = make_owned_inode(0);
  inode.mode = 0777;
  const auto link = co_await client.create_symlink(entry.directory_id, entry.name, target, inode);
  if (!has_error(link, ErrorCode::kAlreadyExists)) co_return link.map([](const auto&) {});
  const std::string name = make_temporary_name(client);
  QFS_CO_RETURN_IF_ERROR(co_await client.create_symlink(entry.directory_id, name, target, inode));
  const Result<void> result =
      co_await client.rename_entry(entry.directory_id, name, entry.directory_id, entry.name);
  if (!result) (void)co_await client.remove_file(entry.directory_id, name);
  co_return result;
}

Task<Result<void>> put_leaf(Upload& upload, fs::directory_entry source, Destination destination) {
  std::error_code error;
  if (source.is_symlink(error)) {
    const std::string target = fs::read_symlink(source, error);
    if (error) co_return make_system_error(error.value(), "readlink " + source.path().string());
    co_return add_path_to_error(destination.path,
                                co_await store_symlink(upload.client, target, destination.entry));
  }
  if (!source.is_regular_file(error)) {
    co_return make_error(ErrorCode::kNotSupported, "{} is not a file, directory or symlink",
                         source.path().string());
  }
  co_return co_await put_file(upload, source.path(), std::move(destination));
}

Task<Result<void>> put_directory(Upload& upload, fs::path source, Destination destination);

Task<Result<void>> put_entries(Upload& upload, fs::path source, std::string path,
                               InodeId directory_id) {
  TaskScope scope(upload.client.get_runtime());
  std::error_code error;
  for (fs::directory_iterator entry(source, error), end;
       !error && entry != end && !upload.operation.is_aborted(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    Destination child{join_path(path, name), {directory_id, name}};
    if (std::error_code ignored; !entry->is_symlink(ignored) && entry->is_directory(ignored)) {
      co_await upload.operation.start_directory(
          scope, put_directory(upload, entry->path(), std::move(child)));
    } else {
      co_await upload.operation.start_file(scope, put_leaf(upload, *entry, std::move(child)));
    }
  }
  co_await scope.join();
  if (error) co_return make_system_error(error.value(), "list " + source.string());
  co_return Result<void>{};
}

Task<Result<void>> put_directory(Upload& upload, fs::path source, Destination destination) {
  std::error_code error;
  const auto permissions = static_cast<uint32_t>(fs::status(source, error).permissions());
  if (error) co_return make_system_error(error.value(), "stat " + source.string());
  const auto& [parent_id, name] = destination.entry;
  Result<FileAttributes> directory =
      co_await upload.client.create_directory(parent_id, name, make_owned_inode(permissions));
  if (has_error(directory, ErrorCode::kAlreadyExists)) {
    directory = co_await upload.client.look_up_entry(parent_id, name);
  }
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(destination.path, directory));
  if (!directory->is_directory()) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", destination.path);
  }
  co_return co_await put_entries(upload, source, destination.path, directory->handle.inode_id);
}

class PutCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("LOCAL", source_path_, "Local file or directory, or - for standard input")
        ->required();
    app.add_option("PATH", path_, "Destination, or an existing directory to copy into")->required();
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    Upload upload(loop, client, options_);
    co_return upload.operation.finish(co_await put_source(upload));
  }

  Task<Result<void>> put_source(Upload& upload) {
    std::error_code ignored;
    const bool is_directory = source_path_ != "-" && fs::is_directory(source_path_, ignored);
    if (is_directory && !options_.is_recursive) {
      co_return make_error(ErrorCode::kIsDirectory, "{} is a directory; use -r", source_path_);
    }
    Client& client = upload.client;
    const std::string path = co_await resolve_destination(client, source_path_, path_);
    if (is_directory) {
      // This also covers the root, which has no parent.
      if (const auto existing = co_await resolve_path(client, path + "/")) {
        co_return co_await put_entries(upload, source_path_, path, existing->handle.inode_id);
      }
    }
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
    if (is_directory) co_return co_await put_directory(upload, source_path_, {path, entry});
    co_return co_await put_file(upload, source_path_, {path, entry});
  }

  std::string source_path_;
  std::string path_;
  TreeOptions options_;
};

const CommandRegistration<PutCommand> kRegistration{"put", "Copy local files into the cluster"};

}  // namespace
}  // namespace quorumfs
