// Reads the files in /proc, and the memory, of a thread that has sent a request.
#pragma once

#include <fcntl.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <span>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "io/process/descriptor.h"

namespace quorumfs {

// After `unshare --pid` without a new /proc, a request's thread id names another process there.
bool has_own_process_directory();
Result<Descriptor> open_thread_file(pid_t thread_id, std::string_view name, int flags = O_RDONLY);
// These two return an empty string after an error.
std::string read_text(const Descriptor& file);
std::string read_thread_file(pid_t thread_id, std::string_view name);
// Returns the number that follows `label` in `text`, or 0.
uint64_t parse_field(const std::string& text, std::string_view label, int base = 10);
// Returns a numeric field of /proc/<thread_id>/stat, or 0.
uint64_t read_stat_field(pid_t thread_id, int field_number);

// Zeros if the descriptor cannot be inspected.
struct DescriptorState {
  bool operator==(const DescriptorState&) const = default;

  uint64_t inode_id = 0;
  uint64_t offset = 0;
};
DescriptorState read_descriptor_state(pid_t thread_id, uint32_t descriptor);
bool is_socket_descriptor(pid_t thread_id, uint32_t descriptor);
std::vector<uint32_t> list_descriptors(pid_t thread_id, std::string_view path_prefix);

struct SharedMapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  dev_t device_number = 0;
  uint64_t inode_id = 0;
  std::string path;
};
std::vector<SharedMapping> read_shared_mappings(pid_t thread_id);

// Returns the ranges of up to `length` bytes at `position` of the concatenated `buffers`.
std::vector<iovec> slice_buffers(std::span<const iovec> buffers, size_t position, size_t length);
// Returns `length` bytes at `position` of the thread's concatenated `buffers`, or as many as are
// readable. A page fault can wait for this mount, so call it within run_without_descriptors().
Buffer read_memory(pid_t thread_id, std::span<const iovec> buffers, size_t position, size_t length);

// The same for an array at `address`.
template <typename Element>
std::vector<Element> read_array(pid_t thread_id, uint64_t address, size_t element_count) {
  const iovec array{std::bit_cast<void*>(address), element_count * sizeof(Element)};
  const Buffer bytes = read_memory(thread_id, {&array, 1}, 0, array.iov_len);
  std::vector<Element> elements(bytes.size() / sizeof(Element));
  std::copy_n(bytes.data(), elements.size() * sizeof(Element),
              reinterpret_cast<char*>(elements.data()));
  return elements;
}

}  // namespace quorumfs
