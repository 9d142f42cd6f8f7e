#pragma once

#include <atomic>
#include <memory>

#include "client/immutable/writer_registry.h"
#include "library/session.h"

namespace quorumfs::api::detail {

// What the copies of one File share.
class OpenFile {
 public:
  explicit OpenFile(std::shared_ptr<Session> session) : session_(std::move(session)) {}
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() { close_writer(); }

  Session& get_session() const { return *session_; }
  // Claims the file that `lookup` returns. `is_creation` says that the file is open for writing,
  // and that `lookup` includes WriterRegistry::add_writer() if it needs that.
  Task<Result<FileAttributes>> open_result(Client& client, Task<Result<FileAttributes>> lookup,
                                           bool is_creation);
  // Like Session::run_operation(), for a change of the contents.
  template <typename Change>
  auto run_change(Change change) {
    return session_->run_operation([&](Client& client) {
      return is_write_once_ ? run_as_writer(client, change(client)) : change(client);
    });
  }
  // See File::close().
  void close_writer();

 private:
  template <typename T>
  Task<Result<T>> run_as_writer(Client& client, Task<Result<T>> change) {
    WriterRegistry& writers = client.get_writer_registry();
    if (!is_writer_.exchange(true)) writers.add_writer(*claim_);
    // Another thread can call close_writer() meanwhile. The write itself registers the client.
    writers.add_writer(*claim_, Registration::kPossible);
    Result<T> result = co_await change;
    if (!result) writers.record_failed_write(*claim_);
    writers.remove_writer(*claim_);
    co_return result;
  }

  const std::shared_ptr<Session> session_;
  FileClaim claim_;
  bool is_write_once_ = false;
  std::atomic<bool> is_writer_ = false;
};

}  // namespace quorumfs::api::detail
