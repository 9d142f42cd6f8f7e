#include "config/text_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>

namespace quorumfs {
namespace {

constexpr size_t kMaxFileBytes = 16 << 20;

using FilePointer = std::unique_ptr<FILE, decltype(&std::fclose)>;

}  // namespace

Result<std::string> read_text_file(const std::string& path) {
  const FilePointer file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) return make_system_error(errno, "open " + path);
  std::string contents;
  std::array<char, 16384> block;
  while (const size_t length = std::fread(block.data(), 1, block.size(), file.get())) {
    contents.append(block.data(), length);
    if (contents.size() > kMaxFileBytes) {
      return make_error(ErrorCode::kTooLarge, "{} exceeds {} bytes", path, kMaxFileBytes);
    }
  }
  if (std::ferror(file.get()) != 0) return make_system_error(errno, "read " + path);
  return contents;
}

Result<void> write_text_file(const std::string& path, std::string_view contents) {
  struct stat status{};
  const bool is_replaced = lstat(path.c_str(), &status) != 0 || S_ISREG(status.st_mode);
  const std::string written_path = is_replaced ? path + ".tmp" : path;
  const FilePointer file(std::fopen(written_path.c_str(), "we"), std::fclose);
  if (!file || std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() ||
      std::fflush(file.get()) != 0 ||
      (is_replaced &&
       (fsync(fileno(file.get())) != 0 || std::rename(written_path.c_str(), path.c_str()) != 0))) {
    return make_system_error(errno, "write " + path);
  }
  return {};
}

}  // namespace quorumfs
