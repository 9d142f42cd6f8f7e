#include "fuse/page_copy_limiter.h"

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

constexpr uint64_t kDiscardThresholdBytes = 256 << 20;
// A discard waits for reads, so reads cannot wait for it. Beyond this, pages get no copy.
constexpr uint64_t kMaxMemoryBytes = 4 * kDiscardThresholdBytes;
constexpr Duration kRetryDelay = 1s;

}  // namespace

void PageCopyLimiter::record_contents(MountNode& node, uint64_t offset, const Buffer& data) {
  SharedPages& pages = node.shared_pages;
  memory_bytes_ -= pages.get_memory_bytes();
  if (node.writer_count > 0 && memory_bytes_ + pages.get_memory_bytes() < kMaxMemoryBytes) {
    pages.record_contents(offset, data);
  } else {
    pages.remove_copies({offset, offset + data.size()});
  }
  memory_bytes_ += pages.get_memory_bytes();
  if (memory_bytes_ > kDiscardThresholdBytes && scope_.get_task_count() == 0) {
    scope_.spawn(discard_pages());
  }
}

std::shared_ptr<MountNode> PageCopyLimiter::measure_memory() {
  std::set<std::pair<uint64_t, std::shared_ptr<MountNode>>> nodes;
  for (const auto& [open_handle, file] : context_.open_files) {
    nodes.emplace(file.node->shared_pages.get_memory_bytes(), file.node);
  }
  memory_bytes_ = 0;
  for (const auto& [byte_count, node] : nodes) memory_bytes_ += byte_count;
  return nodes.empty() ? nullptr : nodes.rbegin()->second;
}

Task<void> PageCopyLimiter::discard_pages() {
  while (true) {
    const std::shared_ptr<MountNode> node = measure_memory();
    if (memory_bytes_ <= kDiscardThresholdBytes || context_.is_stopping) co_return;
    const uint64_t sequence_number = node->shared_pages.get_sequence_number();
    if (co_await context_.attribute_refresher.discard_cached_pages(node, /*may_open_file=*/true)) {
      node->shared_pages.remove_earlier_copies(sequence_number);
    } else {
      co_await context_.client.get_runtime().sleep_for(kRetryDelay);
    }
  }
}

}  // namespace quorumfs
