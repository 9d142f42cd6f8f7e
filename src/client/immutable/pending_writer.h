#pragma once

#include <optional>

#include "client/client.h"
#include "client/immutable/writer_registry.h"

namespace quorumfs {

// One count of the WriterRegistry, until the end of a request or until an OpenFile takes it over.
class PendingWriter {
 public:
  explicit PendingWriter(Client& client) : writers_(client.get_writer_registry()) {}
  PendingWriter(const PendingWriter&) = delete;
  ~PendingWriter() { replace_count(std::nullopt); }

  // Takes over the count of a WriterRegistry::add_writer(), and releases the previous one.
  void replace_count(std::optional<FileHandle> handle) {
    if (const std::optional<FileHandle> previous = std::exchange(handle_, handle))
      writers_.remove_writer(*previous);
  }
  // As WriterRegistry::ensure_registration().
  Task<Result<bool>> register_writer(FileHandle handle) {
    writers_.add_writer(handle);
    replace_count(handle);
    return writers_.ensure_registration(handle);
  }
  bool take_count() { return std::exchange(handle_, {}).has_value(); }

 private:
  WriterRegistry& writers_;
  std::optional<FileHandle> handle_;
};

}  // namespace quorumfs
