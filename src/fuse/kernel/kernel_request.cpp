#include "fuse/kernel/kernel_request.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include "client/immutable/writer_registry.h"
#include "client/transient_error.h"
#include "fuse/mount_context.h"
#include "fuse/operations/handle_lookup.h"

namespace quorumfs {
namespace {

// The kernel reports only the first signal, so a later fatal one has to be polled for.
constexpr Duration kSignalPollInterval = 50ms;
// It reports none for an asynchronous request or an exiting thread, which matters with -o hard.
constexpr Duration kUninterruptedPollInterval = 1s;
// A failure after this long is a timeout. Writes fail sooner, and have their own circuit breakers.
constexpr Duration kMinTimeoutDuration = 3s;
constexpr Duration kDirectoryProbeTimeout = 500ms;
constexpr Duration kQueuedLookupTimeout = 1s;

// Returns whether the kernel may hold an inode's lock during the request.
bool may_hold_inode_lock(uint32_t opcode) {
  return !std::ranges::count(std::array{FUSE_READ, FUSE_FLUSH, FUSE_RELEASE, FUSE_FSYNC, FUSE_GETLK,
                                        FUSE_SETLK, FUSE_SETLKW, FUSE_STATFS, FUSE_BMAP},
                             static_cast<fuse_opcode>(opcode));
}

// Thread wakeups dominate the latency of these requests. Disk writes dominate that of mutations.
bool should_poll(uint32_t opcode) {
  return std::ranges::count(std::array{FUSE_LOOKUP, FUSE_GETATTR, FUSE_OPEN, FUSE_READ},
                            static_cast<fuse_opcode>(opcode)) > 0;
}

// The kernel repeats neither a page write nor a release. Some kernels give them the id of the
// thread that happened to start them.
bool belongs_to_caller(const fuse_in_header& header) {
  if (header.opcode != FUSE_WRITE) return header.opcode != FUSE_RELEASE;
  return (reinterpret_cast<const fuse_write_in*>(&header + 1)->write_flags & FUSE_WRITE_CACHE) == 0;
}

// The others belong to descriptors that are already open, or are needed to find and unmount it.
// A write inspects its caller itself, after it has taken its position in the file's order.
bool needs_inspectable_caller(uint32_t opcode, fuse_ino_t node_id) {
  if (opcode == FUSE_GETATTR) return node_id != FUSE_ROOT_ID;
  return !std::ranges::count(
      std::array{FUSE_WRITE, FUSE_FLUSH, FUSE_RELEASE, FUSE_RELEASEDIR, FUSE_STATFS, FUSE_BMAP},
      static_cast<fuse_opcode>(opcode));
}

bool is_metadata_mutation(uint32_t opcode) {
  return std::ranges::count(std::array{FUSE_SETATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR, FUSE_LINK,
                                       FUSE_UNLINK, FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2,
                                       FUSE_CREATE, FUSE_MKNOD, FUSE_MKDIR, FUSE_SYMLINK},
                            static_cast<fuse_opcode>(opcode)) > 0;
}

// All other changes need a descriptor that is open for writing.
bool needs_write_access(const fuse_in_header& header) {
  if (header.opcode != FUSE_OPEN) return is_metadata_mutation(header.opcode);
  return (reinterpret_cast<const fuse_open_in*>(&header + 1)->flags & O_ACCMODE) != O_RDONLY;
}

// A mutation that has failed may have been applied too.
void record_mutation(MountContext& context, uint32_t opcode) {
  if (is_metadata_mutation(opcode)) context.last_mutation_time = context.get_time();
}

// Such a request is usually committed already.
bool continues_split_write(const MountContext& context) {
  const fuse_in_header& header = context.session.get_request_header();
  return header.opcode == FUSE_WRITE &&
         context.open_files.at(reinterpret_cast<const fuse_write_in*>(&header + 1)->fh)
             .split_writes.contains(header.pid);
}

// Returns whether this is the first change that the NFS server makes for a request, so that a
// workstation can repeat that. Other attributes than the size are also set after a creation.
bool starts_repeatable_change(const MountContext& context) {
  const fuse_in_header& header = context.session.get_request_header();
  switch (header.opcode) {
    case FUSE_SETATTR:
      return (reinterpret_cast<const fuse_setattr_in*>(&header + 1)->valid & FATTR_SIZE) != 0;
    case FUSE_WRITE:
      return belongs_to_caller(header) && !continues_split_write(context);
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return false;
    default:
      return header.opcode == FUSE_FALLOCATE || is_metadata_mutation(header.opcode);
  }
}

bool needs_gateway_check(const MountContext& context) {
  if (!context.options.is_hard) return false;
  if (starts_repeatable_change(context)) return true;
  // An SMB client does not repeat a refused change, so any change of smbd can be refused.
  const uint32_t opcode = context.session.get_request_header().opcode;
  return !context.nfs_gateway.has_isolation_monitor() &&
         (is_metadata_mutation(opcode) || opcode == FUSE_COPY_FILE_RANGE);
}

bool is_samba_thread(pid_t thread_id) {
  std::error_code error;
  const std::string program =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", thread_id), error).filename();
  return program == "smbd" || program == "smbd (deleted)";
}

void record_stall(MountContext& context, uint32_t opcode, TimePoint start_time) {
  // These can last that long without an outage.
  if (!context.options.is_hard || opcode == FUSE_SETLKW || opcode == FUSE_COPY_FILE_RANGE) return;
  context.requests.stall_monitor.record_wait(start_time);
}

bool is_cluster_failure(const Error& error) {
  return std::ranges::count(std::array{EIO, ETIMEDOUT, EPROTO}, get_errno(error.code)) > 0;
}

bool is_answered(const std::optional<Result<FileAttributes>>& result) {
  return result && (*result || !is_cluster_failure(result->error()));
}

Task<Result<void>> wait_for_connection(MountContext& context) {
  const MountOptions& options = context.options;
  QFS_CO_RETURN_IF_ERROR(co_await context.client.connect(
      options.is_hard ? kNoDeadline : context.get_time() + options.connection_timeout));
  const InodeId root_inode_id = context.client.get_root_inode_id();
  context.nodes.get_node(FUSE_ROOT_ID)->handle.inode_id = root_inode_id;
  context.session.set_root_inode_id(root_inode_id);
  context.lifecycle.is_connected = true;
  co_return Result<void>{};
}

}  // namespace

KernelRequest::KernelRequest(fuse_req_t raw_request)
    : context_(KernelSession::get_context(raw_request)),
      runtime_(context_.client.get_runtime()),
      raw_request_(raw_request),
      caller_(*fuse_req_ctx(raw_request)),
      start_time_(runtime_.get_time()),
      opcode_(context_.session.get_request_header().opcode),
      node_id_(context_.session.get_request_header().nodeid),
      belongs_to_caller_(belongs_to_caller(context_.session.get_request_header())),
      needs_write_access_(needs_write_access(context_.session.get_request_header())),
      needs_gateway_check_(needs_gateway_check(context_)),
      scope_(runtime_) {
  if (opcode_ == FUSE_LOOKUP) {
    name_ = reinterpret_cast<const char*>(&context_.session.get_request_header() + 1);
    entry_.emplace(node_id_, name_);
    context_.mount_table_monitor.record_lookup(*entry_);
    if (is_handle_lookup(name_)) node_id_ = FUSE_ROOT_ID;
  } else if (opcode_ == FUSE_GETXATTR) {
    name_ = reinterpret_cast<const char*>(&context_.session.get_request_header() + 1) +
            sizeof(fuse_getxattr_in);
  } else if (opcode_ == FUSE_SETLKW) {
    lock_message_ = context_.session.get_request_bytes();
  }
  link_.request = this;
  context_.requests.pending.push_back(link_);
  context_.requests.counter.Increment();
}

KernelRequest& KernelRequest::create(fuse_req_t raw_request) {
  return *new KernelRequest(raw_request);
}

void KernelRequest::start_handler(Handler handler) {
  if (!belongs_to_caller_) return scope_.spawn(run_handler(std::move(handler)));
  if (context_.options.is_hard) {
    runtime_.schedule_at(*this, start_time_ + kUninterruptedPollInterval);
  } else if (follows_timeout()) {
    const std::optional<EntryKey>& failed_entry =
        context_.requests.recent_timeouts.at(node_id_).entry;
    if (!failed_entry || failed_entry == entry_) {
      return abort_handler({ErrorCode::kUnavailable, "a request on the inode has just timed out"});
    }
    return start_interruptible_handler(run_if_directory_is_available(std::move(handler)));
  }
  const fuse_in_header& header = context_.session.get_request_header();
  if (const std::optional<KernelLock> lock = find_cancellable_lock(header);
      lock && !context_.options.is_hard) {
    for (const std::shared_ptr<MountNode>& node : list_locked_nodes(context_, header)) {
      if (node && node->writer_count > 0) scope_.spawn(cancel_for_blocked_write(node, *lock));
    }
  }
  start_interruptible_handler(std::move(handler));
}

void KernelRequest::start_interruptible_handler(Handler handler) {
  scope_.spawn(run_handler(std::move(handler)));
  fuse_req_interrupt_func(raw_request_, handle_interrupt, this);
}

Task<void> KernelRequest::cancel_for_blocked_write(std::shared_ptr<MountNode> node,
                                                   KernelLock lock) {
  // The kernel repeats a failed page read, and can get the page's lock again before the write.
  const auto timeout = context_.requests.recent_timeouts.find(node->node_id);
  const bool is_repetition = timeout != context_.requests.recent_timeouts.end() &&
                             timeout->second.breaker.is_open(start_time_);
  co_await wait_for_blocked_write(context_, node, context_.nodes.get_inode_id(node_id_), lock,
                                  is_repetition ? 0s : get_blocking_timeout(context_));
  // The fault is that of a page which only the expiry has dropped. A failure would kill its
  // process.
  const PageAccessQueue& accesses = node->mapping.accesses;
  if (lock == KernelLock::kPage && accesses.are_reads_suspended() &&
      accesses.had_pages_at_suspension())
    co_return;
  // The write has no time left for an attempt of its own.
  open_breaker(node->node_id, std::nullopt);
  if (lock == KernelLock::kContents) co_return;
  is_blocking_write_ = true;
  runtime_.schedule(*this);
}

void KernelRequest::abort_handler(const Error& error) {
  scope_.cancel_all();
  record_mutation(context_, opcode_);
  record_stall(context_, opcode_, start_time_);
  reply_error(error);
  delete this;
}

Result<void> KernelRequest::reply_success() const {
  if (raw_request_ != nullptr) fuse_reply_err(raw_request_, 0);
  return {};
}

void KernelRequest::prepare_read_reply() const {
  if (!context_.writable_mapping_node_ids.empty()) context_.session.allow_next_reply_to_block();
}

Result<void> KernelRequest::reply_unreachable_mount() const {
  context_.logs.failed_requests.record_failure(
      get_origin(), {ErrorCode::kUnavailable, "the mount is detached from its path, or covered"});
  fuse_reply_err(raw_request_, ENOTCONN);
  return {};
}

RequestOrigin KernelRequest::get_origin() const {
  const FileHandle handle =
      is_snapshot_node(node_id_)
          ? FileHandle{context_.snapshot_nodes.get_node(node_id_).inode.inode_id}
          : context_.nodes.get_node(node_id_)->handle;
  return write_origin_.value_or(
      RequestOrigin{handle.inode_id, caller_.uid, caller_.pid, handle.generation});
}

KernelRequest::Handler KernelRequest::run_after_gateway_check(Handler attempt) {
  if (context_.nfs_gateway.has_isolation_monitor())
    QFS_CO_RETURN_IF_ERROR(context_.nfs_gateway.check_change(caller_.pid));
  if (context_.requests.stall_monitor.follows_stall(start_time_) && is_samba_thread(caller_.pid)) {
    // After EAGAIN, smbd would repeat an open by itself.
    co_return make_error(ErrorCode::kIoError,
                         "the SMB client may have abandoned this change after a stall of {} s",
                         to_seconds(StallMonitor::kStallTimeout));
  }
  co_return co_await attempt;
}

bool KernelRequest::should_retry(const Error& error) {
  // A lock request is idempotent. The Client has settled the outcome of any other, if it can.
  const bool is_lock = opcode_ == FUSE_SETLK || opcode_ == FUSE_SETLKW;
  if (!context_.options.is_hard ||
      !(is_lock ? is_transient_error(error) : is_definite_refusal(error))) {
    return false;
  }
  if (!std::exchange(is_repeated_, true)) {
    context_.logs.repeated_requests.record_failure(get_origin(), error);
  }
  return true;
}

void KernelRequest::reply_error(const Error& error) {
  if (raw_request_ == nullptr) return;
  if (opcode_ == FUSE_WRITE) {
    context_.nodes.get_node(node_id_)->writes.truncation_filter.record_failed_write(caller_.pid);
    context_.client.get_writer_registry().record_failed_write(
        context_.nodes.get_node(node_id_)->handle);
  }
  if (opcode_ == FUSE_WRITE || write_origin_) {
    context_.logs.failed_writes.record_failure(get_origin(), error);
  } else if (opcode_ != FUSE_RELEASE && is_cluster_failure(error)) {
    context_.logs.failed_requests.record_failure(get_origin(), error);
  }
  if (opcode_ == FUSE_READ) prepare_read_reply();
  const bool would_detach_mount =
      entry_ && (is_cluster_failure(error) || error.code == ErrorCode::kPermissionDenied) &&
      context_.session.may_invalidate_after_failed_lookup() &&
      context_.mount_table_monitor.leads_to_mount_point(*entry_);
  // exportfs_decode_fh() turns every other error into ESTALE, as if the file were deleted.
  const bool would_be_stale = entry_ && is_handle_lookup(name_) && is_cluster_failure(error);
  fuse_reply_err(std::exchange(raw_request_, nullptr),
                 would_detach_mount || would_be_stale ? ENOMEM : get_errno(error.code));
}

void KernelRequest::release_caller(const Error& error) {
  if (opcode_ != FUSE_FLUSH) return abort_handler(error);
  // The handler continues, because it releases the caller's locks after the buffered writes.
  reply_error(error);
}

void KernelRequest::handle_interrupt(fuse_req_t, void* request) {
  auto& self = *static_cast<KernelRequest*>(request);
  self.interrupted_.set();
  // Most requests finish sooner than this, and are then not cancelled.
  self.runtime_.schedule_at(self, self.runtime_.get_time() + kSignalPollInterval);
}

// The partitions do not know the caller's uid, and do not see opens.
bool KernelRequest::refuse_unauthorized_change() {
  if (!needs_write_access_) return false;
  const proto::Credential& credential = context_.client.get_credential();
  if (!credential.is_read_only() && !(credential.squashes_root() && caller_.uid == 0)) return false;
  fuse_reply_err(raw_request_, credential.is_read_only() ? EROFS : EACCES);
  return true;
}

bool KernelRequest::follows_timeout() const {
  const auto found = context_.requests.recent_timeouts.find(node_id_);
  return found != context_.requests.recent_timeouts.end() && may_hold_inode_lock(opcode_) &&
         found->second.thread_id != get_caller().pid &&
         found->second.breaker.is_open(runtime_.get_time()) && !continues_split_write(context_);
}

void KernelRequest::record_timeout() {
  const TimePoint now = runtime_.get_time();
  if (now - start_time_ < kMinTimeoutDuration || !may_hold_inode_lock(opcode_)) return;
  // No mutation waits for the lock of a snapshot's inode.
  if (!is_snapshot_node(node_id_)) open_breaker(node_id_, entry_);
}

void KernelRequest::open_breaker(fuse_ino_t node_id, std::optional<EntryKey> entry) {
  const TimePoint now = runtime_.get_time();
  absl::erase_if(context_.requests.recent_timeouts,
                 [now](const auto& entry) { return !entry.second.breaker.is_open(now); });
  RequestState::Timeout& timeout = context_.requests.recent_timeouts[node_id];
  timeout.thread_id = caller_.pid;
  timeout.entry = entry;
  timeout.breaker.record_failure(now);
}

KernelRequest::Handler KernelRequest::run_if_directory_is_available(Handler handler) {
  const auto attributes = co_await run_with_deadline(
      context_.client.get_attributes(context_.nodes.get_node(node_id_)->handle),
      start_time_ + kDirectoryProbeTimeout);
  if (!is_answered(attributes)) {
    open_breaker(node_id_, std::nullopt);
    co_return make_error(
        ErrorCode::kUnavailable,
        "a lookup in the directory has just timed out, and its partition does not answer");
  }
  if (!entry_) co_return co_await handler;
  // The entry can be in the same unavailable partition as the failed one.
  const auto found = co_await run_with_deadline(
      context_.client.look_up_entry(context_.nodes.get_inode_id(node_id_), name_),
      runtime_.get_time() + kQueuedLookupTimeout);
  if (is_answered(found)) co_return co_await handler;
  open_breaker(node_id_, entry_);
  co_return make_error(ErrorCode::kUnavailable, "a second lookup in the directory has timed out");
}

Task<void> KernelRequest::run_handler(Handler handler) {
  if (should_poll(opcode_)) context_.poller.start_polling();
  Result<void> result;
  if (needs_inspectable_caller(opcode_, node_id_)) {
    result = co_await context_.caller_inspector.verify_caller(caller_.pid);
    if (!result) context_.logs.failed_requests.record_failure(get_origin(), result.error());
  }
  // See is_dead_mount().
  const bool needs_cluster = opcode_ != FUSE_GETXATTR || name_ != "system.quorumfs";
  if (result && needs_cluster && !context_.lifecycle.is_connected)
    result = co_await wait_for_connection(context_);
  if (result && !refuse_unauthorized_change()) result = co_await handler;
  record_mutation(context_, opcode_);
  record_stall(context_, opcode_, start_time_);
  if (entry_) context_.mount_table_monitor.record_lookup(*entry_);
  if (should_poll(opcode_)) context_.poller.start_polling();
  if (!result) {
    if (belongs_to_caller_ && is_cluster_failure(result.error())) record_timeout();
    reply_error(result.error());
  }
  raw_request_ = nullptr;
  runtime_.schedule(*this);
}

void KernelRequest::run() {
  if (raw_request_ == nullptr) {
    delete this;
    return;
  }
  if (is_blocking_write_) {
    return abort_handler(
        {is_metadata_mutation(opcode_) ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
         "a write has waited for this request in the kernel until its deadline"});
  }
  if (has_fatal_signal(caller_.pid)) {
    return release_caller({ErrorCode::kInterrupted, "the caller was killed"});
  }
  const TimePoint now = runtime_.get_time();
  // A thread outside the mount's PID namespace has id 0, and any of its signals may be fatal.
  if (context_.options.is_hard && now >= start_time_ + kWriteRetryTimeout &&
      (caller_.pid == 0 ? interrupted_.is_set() : is_exiting(caller_.pid))) {
    return release_caller({ErrorCode::kOutcomeUnknown, "a kill of the caller cannot be detected"});
  }
  runtime_.schedule_at(
      *this, now + (interrupted_.is_set() ? kSignalPollInterval : kUninterruptedPollInterval));
}

}  // namespace quorumfs
