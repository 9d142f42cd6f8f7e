// Replaces operator new of the program with a per-thread stack of freed blocks in front of
// mimalloc. mimalloc hands out all free blocks of a page before it reuses one, so each request
// would run in memory that is not in the processor's cache. See
// journal/experiments/cpu-per-write.md.
#ifdef QUORUMFS_USES_MIMALLOC

#include <mimalloc.h>

#include <array>
#include <cstdint>
#include <new>
#include <utility>

namespace quorumfs {
namespace {

constexpr size_t kSizeClassBytes = 16;
constexpr size_t kSizeClassCount = 128;
constexpr size_t kMaxCachedBytesPerThread = 1 << 20;
constexpr size_t kMaxBlocksPerSizeClass = 128;

struct FreeBlock {
  FreeBlock* next;
};

struct ThreadCache {
  // 0 before the thread's first deallocation and after its exit.
  size_t available_bytes = 0;
  bool is_initialized = false;
  std::array<uint8_t, kSizeClassCount> block_counts{};
  std::array<FreeBlock*, kSizeClassCount> stacks{};
};

constinit thread_local ThreadCache thread_cache;

struct ThreadCacheOwner {
  ThreadCacheOwner() { thread_cache.available_bytes = kMaxCachedBytesPerThread; }
  ~ThreadCacheOwner() {
    thread_cache.available_bytes = 0;
    for (FreeBlock*& top : thread_cache.stacks) {
      while (top != nullptr) mi_free(std::exchange(top, top->next));
    }
  }
};

// The result is out of range for a size of 0 or above the largest class.
size_t get_size_class(size_t size) { return (size - 1) / kSizeClassBytes; }
size_t get_block_size(size_t size_class) { return (size_class + 1) * kSizeClassBytes; }

void* allocate_block(size_t size) {
  const size_t size_class = get_size_class(size);
  if (size_class >= kSizeClassCount) return mi_malloc(size);
  FreeBlock*& top = thread_cache.stacks[size_class];
  if (top == nullptr) return mi_malloc(get_block_size(size_class));
  thread_cache.available_bytes += get_block_size(size_class);
  --thread_cache.block_counts[size_class];
  return std::exchange(top, top->next);
}

[[gnu::noinline]] void free_uncached_block(void* block) {
  mi_free(block);
  if (std::exchange(thread_cache.is_initialized, true)) return;
  thread_local const ThreadCacheOwner owner;
}

void free_block(void* block, size_t size) {
  const size_t size_class = get_size_class(size);
  if (block == nullptr || size_class >= kSizeClassCount) return mi_free(block);
  FreeBlock*& top = thread_cache.stacks[size_class];
  if (thread_cache.block_counts[size_class] == kMaxBlocksPerSizeClass ||
      thread_cache.available_bytes < get_block_size(size_class)) {
    return free_uncached_block(block);
  }
  thread_cache.available_bytes -= get_block_size(size_class);
  ++thread_cache.block_counts[size_class];
  top = new (block) FreeBlock{top};
}

}  // namespace
}  // namespace quorumfs

// mimalloc provides the other overloads, and its unsized operator delete accepts these blocks.
// NOLINTBEGIN(misc-new-delete-overloads)
void* operator new(size_t size) {
  void* block = quorumfs::allocate_block(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void* operator new(size_t size, const std::nothrow_t&) noexcept {
  return quorumfs::allocate_block(size);
}

void operator delete(void* block, size_t size) noexcept { quorumfs::free_block(block, size); }
// NOLINTEND(misc-new-delete-overloads)

#endif
