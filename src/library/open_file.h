#pragma once

#include <atomic>
#include <memory>

#include "client/immutable/writer_registry.h"
#include "client/snapshots/snapshot_directory.h"
#include "library/session.h"

namespace quorumfs::api::detail {

// What the copies of one File share.
class OpenFile {
 public:
  explicit OpenFile(std::shared_ptr<Session> session) : session_(std::move(session)) {}
  OpenFile(const OpenFile&) = delete;
  ~OpenFile() { close_writer(); }

  Session& get_session() const { return *session_; }
  // Claims the file that `creation` returns, for writing. `creation` includes
  // WriterRegistry::add_writer() if the file needs that.
  Task<Result<FileAttributes>> open_created_file(Client& client,
                                                 Task<Result<FileAttributes>> creation);
  Task<Result<FileAttributes>> open_path(Client& client, std::string path, bool is_update);
  // Present if the file is in a snapshot. Its handle must then not be passed to Client.
  const std::optional<SnapshotInode>& get_snapshot_inode() const { return snapshot_inode_; }
  // Like Session::run_operation(), for a change of the contents.
  template <typename Change>
  auto run_change(Change change) {
    if (snapshot_inode_) throw_error({ErrorCode::kNotPermitted, "a snapshot is read-only"});
    return session_->run_operation([&](Client& client) {
      claim_as_writer(client);
      return is_write_once_ ? run_as_writer(client, change(client)) : change(client);
    });
  }
  // See File::register_writer().
  void register_writer();
  // See File::close().
  void close_writer();

 private:
  // Claims the result of open_for_update(), for writing.
  Task<Result<FileAttributes>> start_update(Client& client, FileAttributes file);
  void claim_file(Client& client, const FileAttributes& attributes);
  void claim_as_writer(Client& client);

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
  std::optional<SnapshotInode> snapshot_inode_;
  FileClaim claim_;
  // See kWriterClaimGeneration.
  FileClaim writer_claim_;
  bool is_write_once_ = false;
  bool has_final_contents_ = false;
  std::atomic<bool> is_writer_ = false;
};

}  // namespace quorumfs::api::detail
