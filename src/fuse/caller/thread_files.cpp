#include "fuse/caller/thread_files.h"

#include <sys/sysmacros.h>

#include <array>
#include <filesystem>
#include <sstream>

#include "common/inode_numbers.h"

namespace quorumfs {

bool has_own_process_directory() {
  std::error_code error;
  static const bool result =
      std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
  return result;
}

Result<Descriptor> open_thread_file(pid_t thread_id, std::string_view name, int flags) {
  if (!has_own_process_directory()) {
    return make_error(ErrorCode::kNotSupported, "/proc belongs to another PID namespace");
  }
  return Descriptor::open_path(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name), flags);
}

std::string read_text(const Descriptor& file) {
  std::string text;
  std::array<char, 4096> chunk;
  while (true) {
    const ssize_t length = pread(file.get_number(), chunk.data(), chunk.size(), text.size());
    if (length <= 0) return text;
    text.append(chunk.data(), length);
  }
}

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  const Result<Descriptor> file = open_thread_file(thread_id, name);
  return file ? read_text(*file) : std::string();
}

uint64_t parse_field(const std::string& text, std::string_view label, int base) {
  const size_t position = text.find(label);
  if (position == std::string::npos) return 0;
  return std::strtoull(text.c_str() + position + label.size(), nullptr, base);
}

uint64_t read_stat_field(pid_t thread_id, int field_number) {
  const std::string text = read_thread_file(thread_id, "stat");
  // Field 2 is the thread's name, which can contain any character.
  size_t position = text.rfind(')');
  for (int i = 2; i < field_number && position != std::string::npos; ++i) {
    position = text.find(' ', position + 1);
  }
  return position == std::string::npos ? 0 : std::strtoull(text.c_str() + position, nullptr, 10);
}

DescriptorState read_descriptor_state(pid_t thread_id, uint32_t descriptor) {
  const std::string text = read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  return {.inode_id = parse_inode_number(parse_field(text, "\nino:")),
          .offset = parse_field(text, "pos:")};
}

bool is_socket_descriptor(pid_t thread_id, uint32_t descriptor) {
  std::error_code error;
  const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
  return std::filesystem::read_symlink(path, error).native().starts_with("socket:");
}

std::vector<uint32_t> list_descriptors(pid_t thread_id, std::string_view path_prefix) {
  std::vector<uint32_t> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       entry != end; entry.increment(error)) {
    if (std::filesystem::read_symlink(entry->path(), error).native().starts_with(path_prefix)) {
      descriptors.push_back(std::stoi(entry->path().filename()));
    }
  }
  return descriptors;
}

std::vector<SharedMapping> read_shared_mappings(pid_t thread_id) {
  std::vector<SharedMapping> mappings;
  std::istringstream lines(read_thread_file(thread_id, "maps"));
  for (std::string line; std::getline(lines, line);) {
    // The second field is like "rw-s".
    if (!line.substr(line.find(' ') + 1, 4).ends_with('s')) continue;
    SharedMapping& mapping = mappings.emplace_back();
    char separator = 0;
    std::string field;
    unsigned device_major = 0;
    unsigned device_minor = 0;
    std::istringstream stream(line);
    stream >> std::hex >> mapping.begin >> separator >> mapping.end >> field >>
        mapping.file_offset >> device_major >> separator >> device_minor >> std::dec >>
        mapping.inode_id >> std::ws;
    mapping.device_number = makedev(device_major, device_minor);
    std::getline(stream, mapping.path);
  }
  return mappings;
}

std::vector<iovec> slice_buffers(std::span<const iovec> buffers, size_t position, size_t length) {
  std::vector<iovec> ranges;
  size_t total_length = 0;
  for (const iovec& buffer : buffers) {
    const size_t skipped_length = std::min(position, buffer.iov_len);
    const size_t range_length = std::min(buffer.iov_len - skipped_length, length - total_length);
    position -= skipped_length;
    total_length += range_length;
    if (range_length == 0) continue;
    ranges.push_back({static_cast<char*>(buffer.iov_base) + skipped_length, range_length});
  }
  return ranges;
}

Buffer read_memory(pid_t thread_id, std::span<const iovec> buffers, size_t position,
                   size_t length) {
  const std::vector<iovec> ranges = slice_buffers(buffers, position, length);
  size_t total_length = 0;
  for (const iovec& range : ranges) total_length += range.iov_len;
  if (total_length == 0) return {};
  Buffer bytes = Buffer::allocate(total_length);
  const iovec destination{bytes.get_mutable_data(), total_length};
  const ssize_t read_length =
      process_vm_readv(thread_id, &destination, 1, ranges.data(), ranges.size(), 0);
  return bytes.get_slice(0, std::max<ssize_t>(read_length, 0));
}

}  // namespace quorumfs
