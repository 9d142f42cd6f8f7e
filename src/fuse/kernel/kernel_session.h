#pragma once

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "common/buffer.h"
#include "fuse/kernel/connection_watchdog.h"
#include "fuse/kernel/reply_writer.h"
#include "fuse/mount_options.h"
#include "fuse/mount_point/mount_clone.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

struct MountContext;

// A libfuse session whose requests are read and dispatched on an EventLoop. Destroying it
// unmounts, unless the path leads to another mount by then.
class KernelSession {
 public:
  KernelSession(EventLoop& loop, MountContext& context) : loop_(loop), context_(context) {}
  KernelSession(const KernelSession&) = delete;
  ~KernelSession();

  // Returns the kernel's limit on the pages of one request.
  static size_t read_max_page_count();
  // Calls `unmount_handler` when the kernel ends the session. A write request holds up to
  // `max_page_count` pages, and at most one stripe.
  // Errors: kNotSupported if the kernel refuses the mount.
  Result<void> mount(const std::string& mount_point, const MountOptions& options,
                     size_t max_page_count, const fuse_lowlevel_ops& operations,
                     std::function<void()> unmount_handler);
  // Like mount(), for the connection `device` of another process, whose state has been decoded.
  // It reads and writes nothing. Errors: kUnsupportedVersion if it would negotiate other flags.
  Result<void> adopt_connection(const Descriptor& device, const MountOptions& options,
                                const fuse_lowlevel_ops& operations,
                                std::function<void()> unmount_handler);
  // Call it once that process has released the connection.
  Result<void> start_receiving(const std::string& mount_point);
  // Lets the connection outlive this process, which must exit without destroying this object.
  void release_connection() { watchdog_->disarm_process(); }
  PauseGuard& get_pause_guard() { return pause_guard_; }
  SplitWriteTable& get_split_write_table() { return split_writes_; }
  auto get_state_fields() {
    return std::tie(init_request_, negotiated_flags_, max_write_bytes_, covers_dead_mount_);
  }
  int get_device_descriptor() const { return fuse_session_fd(session_); }
  const MountIdentity& get_identity() const { return identity_; }
  // Returns whether the kernel may invalidate an entry whose lookup fails with any error but ENOMEM
  // and EINTR.
  bool may_invalidate_after_failed_lookup() const;
  // Returns whether the kernel permits MAP_SHARED on a file with FOPEN_DIRECT_IO.
  bool allows_shared_mappings() const;
  // Returns whether the connection has FUSE_ASYNC_DIO.
  bool uses_async_dio() const { return uses_async_dio_; }
  MountClone& get_clone() { return clone_; }
  void set_root_inode_id(InodeId inode_id) { identity_.root_inode_id = inode_id; }
  // Leaves further requests in the kernel's queue.
  void stop_receiving() { watch_.reset(); }
  bool is_receiving() const { return static_cast<bool>(watch_); }
  // Waits until the thread's writes in the kernel's queue have reached their handlers.
  Task<void> wait_for_queued_writes(pid_t thread_id);
  ReplyWriter& get_reply_writer() { return *reply_writer_; }

  // While this is set, the requests of other processes are stored instead of being handled.
  void set_deferring(bool is_deferring) { is_deferring_ = is_deferring; }
  std::list<std::string>& get_deferred_requests() { return deferred_requests_; }
  // Starts the handlers of the selected ones, or of all, in order. A callback must not call it.
  void dispatch_deferred_requests(
      const std::function<bool(const fuse_in_header&)>& is_selected = nullptr);
  // While it exists, no write of the thread is deferred.
  class WriteAdmission {
   public:
    WriteAdmission(KernelSession& session, pid_t thread_id);
    WriteAdmission(const WriteAdmission&) = delete;
    ~WriteAdmission() { thread_ids_.erase(position_); }

   private:
    std::multiset<pid_t>& thread_ids_;
    const std::multiset<pid_t>::iterator position_;
  };

  // The header of the request whose callback is running.
  const fuse_in_header& get_request_header() const {
    return *reinterpret_cast<const fuse_in_header*>(receive_buffer_.data());
  }
  std::string_view get_request_bytes() const {
    return {receive_buffer_.data(), get_request_header().len};
  }
  // These two are for the callback of a write request, whose data is at `data`.
  // Returns the data as a buffer that outlives the callback.
  Buffer take_write_data(const char* data, size_t size);
  // Returns the FUSE_WRITE_* flags, which libfuse does not pass on.
  static uint32_t get_write_flags(const char* data);

  // As fuse_reply_buf(), but without a copy of `data`.
  void reply_with_data(fuse_req_t request, Buffer data);
  // Makes the next reply, which ends in fuse_open_out, allow concurrent writes within the size.
  void allow_parallel_writes_in_next_reply() { next_reply_kind_ = ReplyKind::kOpen; }
  // Makes the kernel ignore the attributes in its replies to earlier requests on the node.
  void discard_earlier_attribute_replies(fuse_ino_t node_id) {
    write_next_reply_immediately();
    fuse_lowlevel_notify_inval_inode(session_, node_id, -1, 0);
  }
  // Makes the next reply wake its caller before it returns.
  void write_next_reply_immediately() { is_next_reply_immediate_ = true; }
  // Writes the next reply on a thread that no other kind of reply needs.
  void allow_next_reply_to_block() { may_next_reply_block_ = true; }

  static MountContext& get_context(fuse_req_t request) {
    return static_cast<KernelSession*>(fuse_req_userdata(request))->context_;
  }

 private:
  // Replies that carry values which libfuse 3.14 cannot set.
  enum class ReplyKind { kOther, kInit, kOpen };

  static void negotiate_capabilities(void* session, fuse_conn_info* connection);
  static ssize_t read_request(int descriptor, void* bytes, size_t size, void* session);
  static ssize_t write_reply(int descriptor, iovec* parts, int part_count, void* session);
  Result<void> create_session(const MountOptions& options, const fuse_lowlevel_ops& operations,
                              std::function<void()> unmount_handler);
  Result<void> open_connection(const std::string& path);
  Result<void> open_connection(const Descriptor& device);
  void receive_requests();
  bool should_defer_request() const;
  // These two return whether the handler has kept the receive buffer.
  bool dispatch_received_request();
  bool dispatch_stored_request(std::string_view bytes);

  EventLoop& loop_;
  MountContext& context_;
  fuse_session* session_ = nullptr;
  MountIdentity identity_;
  MountClone clone_{loop_, identity_};
  bool covers_dead_mount_ = false;
  bool uses_readdirplus_ = false;
  bool uses_async_dio_ = false;
  fuse_init_in kernel_offer_{};
  std::string init_request_;
  std::pair<uint32_t, uint32_t> negotiated_flags_;
  bool is_deferring_ = false;
  std::list<std::string> deferred_requests_;
  std::multiset<pid_t> admitted_writer_ids_;
  size_t max_write_bytes_ = 0;
  Buffer receive_buffer_;
  bool is_receive_buffer_shared_ = false;
  ReplyKind next_reply_kind_ = ReplyKind::kOther;
  bool is_next_reply_immediate_ = false;
  bool may_next_reply_block_ = false;
  Buffer next_reply_payload_;
  std::optional<ReplyWriter> reply_writer_;
  PauseGuard pause_guard_;
  SplitWriteTable split_writes_;
  std::optional<ConnectionWatchdog> watchdog_;
  std::function<void()> unmount_handler_;
  Callback unmount_callback_{[this] {
    stop_receiving();
    unmount_handler_();
  }};
  std::shared_ptr<void> watch_;
};

}  // namespace quorumfs
