#include "client/copy/tree_copy.h"

#include <deque>

#include "client/path_resolution.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

// Chunks of one file in progress.
constexpr size_t kChunkConcurrency = 8;

// Copies the data of one file, several chunks at a time.
class ContentsCopy {
 public:
  ContentsCopy(SourceFile& source, bool needs_ordered_writes, Semaphore& memory_limit,
               TreeWalk& walk)
      : source_(source),
        needs_ordered_writes_(needs_ordered_writes),
        memory_limit_(memory_limit),
        walk_(walk) {}

  // Returns the size of the file.
  Task<Result<uint64_t>> copy_chunks(TreeDestination::ChunkSink sink, size_t concurrency,
                                     uint64_t expected_size) {
    co_await run_concurrently(concurrency, [&](size_t) -> Task<void> {
      while (result_ && !size_) {
        if (Result<void> copied = co_await copy_chunk(sink); !copied) result_ = std::move(copied);
        chunk_ended_.notify_all();
      }
    });
    QFS_CO_RETURN_IF_ERROR(result_);
    uint64_t size = *size_;
    const auto memory = co_await memory_limit_.acquire(
        std::clamp(expected_size, size + 1, size + kCopyChunkBytes) - size);
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(const Buffer chunk,
                              co_await source_.read_tail({size, size + kCopyChunkBytes}));
      if (!chunk.empty()) QFS_CO_RETURN_IF_ERROR(co_await sink(size, chunk));
      walk_.add_bytes(chunk.size());
      size += chunk.size();
      if (chunk.size() < kCopyChunkBytes) co_return size;
    }
  }

 private:
  // Returns an empty range at the end of the file.
  Task<Result<Range>> plan_chunk() {
    while (pending_ranges_.empty()) {
      QFS_CO_ASSIGN_OR_RETURN(const DataRangePage page,
                              co_await source_.list_data_ranges(listed_offset_));
      if (page.end_offset == listed_offset_) co_return Range{listed_offset_, listed_offset_};
      pending_ranges_.assign(page.ranges.begin(), page.ranges.end());
      listed_offset_ = page.end_offset;
    }
    Range& range = pending_ranges_.front();
    const Range chunk{range.begin, range.begin + std::min(range.get_length(), kCopyChunkBytes)};
    range.begin = chunk.end;
    if (range.get_length() == 0) pending_ranges_.pop_front();
    co_return chunk;
  }

  Task<Result<void>> copy_chunk(const TreeDestination::ChunkSink& sink) {
    std::optional<Semaphore::Permit> lock = co_await planning_mutex_.acquire();
    if (size_) co_return {};
    QFS_CO_ASSIGN_OR_RETURN(const Range range, co_await plan_chunk());
    if (range.get_length() == 0) {
      record_end(range.begin);
      co_return {};
    }
    const size_t index = planned_count_++;
    // Permits are granted in request order, so the next chunk to write always has one.
    const auto memory = co_await memory_limit_.acquire(range.get_length());
    lock.reset();
    QFS_CO_ASSIGN_OR_RETURN(const Buffer chunk, co_await source_.read_range(range));
    if (chunk.size() < range.get_length()) record_end(range.begin + chunk.size());
    if (needs_ordered_writes_) {
      co_await chunk_ended_.wait_until([&] { return !result_ || written_count_ == index; });
    }
    if (!result_) co_return result_;
    if (!chunk.empty()) QFS_CO_RETURN_IF_ERROR(co_await sink(range.begin, chunk));
    ++written_count_;
    walk_.add_bytes(chunk.size());
    co_return {};
  }

  void record_end(uint64_t offset) { size_ = std::min(size_.value_or(offset), offset); }

  SourceFile& source_;
  const bool needs_ordered_writes_;
  Semaphore& memory_limit_;
  TreeWalk& walk_;
  Semaphore planning_mutex_{1};
  std::deque<Range> pending_ranges_;
  uint64_t listed_offset_ = 0;
  size_t planned_count_ = 0;
  size_t written_count_ = 0;
  WaitQueue chunk_ended_;
  std::optional<uint64_t> size_;
  Result<void> result_;
};

}  // namespace

TreeCopy::TreeCopy(TreeSource& source, TreeDestination& destination, TreeWalk& walk,
                   bool preserves_metadata, SymlinkCheck check_symlink)
    : source_(source),
      destination_(destination),
      walk_(walk),
      preserves_metadata_(preserves_metadata),
      check_symlink_(std::move(check_symlink)),
      memory_limit_(kChunkConcurrency * kCopyChunkBytes) {}

Task<Result<void>> TreeCopy::copy_entry(SourceEntry source, DestinationEntry destination) {
  if (source.attributes.is_symlink() && check_symlink_)
    QFS_CO_RETURN_IF_ERROR(co_await check_symlink_(source, destination));
  if (!source.attributes.is_directory() && source.attributes.link_count > 1) {
    co_return co_await copy_linked_file(std::move(source), std::move(destination));
  }
  QFS_CO_RETURN_IF_ERROR(co_await copy_inode(std::move(source), std::move(destination)));
  co_return {};
}

Task<Result<void>> TreeCopy::copy_children(SourceEntry source, std::string path,
                                           InodeId directory_id) {
  const bool is_root = !destination_root_;
  if (is_root) destination_root_ = {.path = path, .directory_id = directory_id};
  Result<void> result = co_await walk_.visit_entries(
      source_.open_directory(source), [&](const DirectoryEntry& entry) {
        return copy_child(join_path(source.path, entry.name), entry,
                          {join_path(path, entry.name), directory_id, entry.name});
      });
  if (!is_root) co_return result;
  for (const auto& [entry, metadata] : std::exchange(postponed_directories_, {})) {
    Result<void> finished =
        co_await destination_.finish_directory(entry.path, entry.directory_id, metadata);
    if (result) result = std::move(finished);
  }
  co_return result;
}

Task<Result<void>> TreeCopy::copy_child(std::string source_path, DirectoryEntry entry,
                                        DestinationEntry destination) {
  SourceEntry source{.path = std::move(source_path)};
  QFS_CO_ASSIGN_OR_RETURN(source.attributes,
                          co_await source_.get_attributes(source.path, std::move(entry)));
  if (source.attributes.is_directory()) {
    QFS_CO_ASSIGN_OR_RETURN(const bool is_destination,
                            co_await destination_.is_same_directory(
                                source, destination_root_->path, destination_root_->directory_id));
    if (is_destination) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is the destination of this copy",
                           source.path);
    }
  }
  co_return co_await copy_entry(std::move(source), std::move(destination));
}

Task<Result<void>> TreeCopy::copy_linked_file(SourceEntry source, DestinationEntry destination) {
  const auto [found, is_first_link] =
      link_targets_.try_emplace(source.attributes.handle, std::make_shared<LinkTarget>());
  const std::shared_ptr<LinkTarget> target = found->second;
  if (is_first_link) {
    target->path = destination.path;
    target->unvisited_link_count = source.attributes.link_count - 1;
    target->inode_id = co_await copy_inode(std::move(source), std::move(destination));
    target->is_stored.set();
    co_return target->inode_id.map([](InodeId) {});
  }
  if (--target->unvisited_link_count == 0) link_targets_.erase(found);
  co_await target->is_stored.wait();
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(destination.path, target->inode_id));
  co_return co_await destination_.store_hard_link(std::move(destination), target->path,
                                                  *target->inode_id);
}

Task<Result<InodeId>> TreeCopy::copy_inode(SourceEntry source, DestinationEntry destination) {
  CopiedMetadata metadata{.attributes = source.attributes, .is_preserved = preserves_metadata_};
  if (preserves_metadata_) {
    QFS_CO_ASSIGN_OR_RETURN(metadata.extended_attributes,
                            co_await source_.read_extended_attributes(source));
  }
  if (source.attributes.is_directory()) {
    QFS_CO_ASSIGN_OR_RETURN(const InodeId directory_id,
                            co_await destination_.create_directory(destination, metadata));
    QFS_CO_RETURN_IF_ERROR(co_await copy_children(source, destination.path, directory_id));
    if ((source.attributes.mode & S_IXUSR) == 0 && destination.path != destination_root_->path) {
      postponed_directories_.emplace_back(DestinationEntry{destination.path, directory_id},
                                          std::move(metadata));
      co_return directory_id;
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await destination_.finish_directory(destination.path, directory_id, metadata));
    co_return directory_id;
  }
  if (!source.attributes.is_regular_file()) {
    co_return co_await destination_.store_special_file(destination, metadata);
  }
  QFS_CO_ASSIGN_OR_RETURN(const std::unique_ptr<SourceFile> file,
                          co_await source_.open_file(source));
  co_return co_await destination_.store_file(
      destination, metadata, [&](TreeDestination::ChunkSink sink) {
        return copy_contents(*file, source.attributes.size, std::move(sink));
      });
}

Task<Result<uint64_t>> TreeCopy::copy_contents(SourceFile& file, uint64_t expected_size,
                                               TreeDestination::ChunkSink sink) {
  // Only the root entry can be a pipe, whose size is reported as 0.
  const bool is_small =
      expected_size < kCopyChunkBytes && (expected_size > 0 || preserves_metadata_);
  ContentsCopy contents(file, destination_.needs_ordered_writes(), memory_limit_, walk_);
  co_return co_await contents.copy_chunks(std::move(sink), is_small ? 1 : kChunkConcurrency,
                                          expected_size);
}

}  // namespace quorumfs
