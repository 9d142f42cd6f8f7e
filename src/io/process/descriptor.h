#pragma once

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "common/result.h"

namespace quorumfs {

// Owns a file descriptor.
class Descriptor {
 public:
  // Calls open(2) with O_CLOEXEC added.
  static Result<Descriptor> open_path(const std::string& path, int flags, mode_t mode = 0600) {
    const int number = ::open(path.c_str(), flags | O_CLOEXEC, mode);
    if (number >= 0) return Descriptor(number);
    const int errno_value = errno;
    return make_system_error(errno_value, "open " + path);
  }

  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  int get_number() const { return number_; }
  void set_socket_option(int level, int name, int value) const {
    ::setsockopt(number_, level, name, &value, sizeof value);
  }

 private:
  int number_;
};

// For calls that fail only if the process has run out of descriptors or kernel memory.
inline int throw_on_failure(int return_value, const char* name) {
  if (return_value < 0) throw std::system_error(errno, std::system_category(), name);
  return return_value;
}

}  // namespace quorumfs
