#include "fuse/kernel/kernel_session.h"

#include <absl/debugging/leak_check.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

#include "common/log.h"
#include "common/stripe_geometry.h"
#include "fuse/kernel/kernel_version.h"
#include "fuse/mount_point/loop_device.h"

namespace quorumfs {
namespace {

constexpr size_t kRequestHeaderBytes = 4096;
// Writes below this fraction of a receive buffer are copied, so that they do not retain all of it.
constexpr size_t kSharedWriteDivisor = 4;
// Network input gets its turn after this many requests, which take about a third of a shard round.
// With a larger count, all writers end up in one batch, and its stages no longer overlap.
constexpr int kMaxRequestsPerWakeup = 24;
// The parts of an asynchronous write wait for its last one, so they must not use up this limit.
constexpr unsigned kMaxBackgroundRequestCount = 4096;
// Beyond this count of background requests, the kernel defers the writeback of pages.
constexpr unsigned kCongestionThreshold = 192;
// Bounds the wait for a queue that other callers keep filling. A wakeup receives at least one
// request.
constexpr int kMaxQueuePollCount = 128;
constexpr Duration kQueuePollInterval = 20us;
// FUSE_DIRECT_IO_ALLOW_MMAP, as a bit of flags2. Linux 6.6 added it; older kernels ignore it.
constexpr uint32_t kDirectIoAllowMmapFlag = 1U << (36 - 32);
// FUSE_HAS_SYNCFS of protocol 7.47. The kernel offers it only to a process with CAP_SYS_ADMIN.
constexpr uint32_t kHasSyncfsFlag = 1U << (44 - 32);
// The limit of kernels before 6.13, and the default of later ones.
constexpr size_t kDefaultMaxPageCount = 256;

std::vector<std::string> list_kernel_options(const MountOptions& options) {
  std::vector<std::string> kernel_options{"fsname=quorumfs", "subtype=quorumfs",
                                          "default_permissions"};
  if (geteuid() == 0) kernel_options.emplace_back("allow_other");
  kernel_options.insert(kernel_options.end(), options.kernel_options.begin(),
                        options.kernel_options.end());
  return kernel_options;
}

// Otherwise io_uring continues a short read at the same offset.
bool advances_offset_without_async_dio() {
  return has_kernel_version("7.3") && !get_kernel_release().starts_with("7.3.0-rc");
}

// From Linux 6.18, the kernel sends FUSE_SYNCFS to the mount of a block device. From 7.4, it offers
// that to any mount by root. See journal/bugs/syncfs.md.
std::optional<LoopDevice> create_device_for_syncfs(const MountOptions& options) {
  if (!options.is_writeback || options.device_minor != 0 || !has_kernel_version("6.18") ||
      has_kernel_version("7.4")) {
    return {};
  }
  Result<LoopDevice> device = LoopDevice::create_empty();
  if (device) return std::move(*device);
  QFS_LOG_WARNING("syncfs will not wait for buffered writes: {}", device.error().message);
  return {};
}

}  // namespace

size_t KernelSession::read_max_page_count() {
  size_t page_count = 0;
  std::ifstream("/proc/sys/fs/fuse/max_pages_limit") >> page_count;
  return std::max(page_count, kDefaultMaxPageCount);
}

KernelSession::~KernelSession() {
  stop_receiving();
  reply_writer_.reset();
  if (session_ == nullptr) return;
  watchdog_.reset();
  fuse_session_destroy(session_);
  const bool is_attached = identity_.open_root().has_value();
  // fuse_session_unmount() would detach whichever mount is at the path.
  if (identity_.path.empty() || (!is_attached && !covers_dead_mount_)) return;
  if (const Result<void> result = detach_dead_mounts(identity_.path); !result) {
    QFS_LOG_ERROR("{}", result.error().message);
  }
}

Result<void> KernelSession::create_session(const MountOptions& options,
                                           const fuse_lowlevel_ops& operations,
                                           std::function<void()> unmount_handler) {
  const std::string option_list = absl::StrJoin(list_kernel_options(options), ",");
  std::array<const char*, 3> arguments{"quorumfs", "-o", option_list.c_str()};
  fuse_args parsed_arguments =
      FUSE_ARGS_INIT(arguments.size(), const_cast<char**>(arguments.data()));

  fuse_lowlevel_ops all_operations = operations;
  all_operations.init = negotiate_capabilities;
  session_ = fuse_session_new(&parsed_arguments, &all_operations, sizeof all_operations, this);
  fuse_opt_free_args(&parsed_arguments);
  if (session_ == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "libfuse refused the options {}", option_list);
  }
  uses_readdirplus_ = options.attribute_timeout > 0s;
  unmount_handler_ = std::move(unmount_handler);
  receive_buffer_ = Buffer::allocate(max_write_bytes_ + kRequestHeaderBytes);
  return {};
}

Result<void> KernelSession::open_connection(const std::string& path) {
  // Only fuse_session_unmount() frees libfuse's copy of the path.
  const absl::LeakCheckDisabler disabler;
  if (fuse_session_mount(session_, path.c_str()) != 0) {
    return make_error(ErrorCode::kNotSupported,
                      "FUSE is unavailable: the kernel or fusermount3 refused to mount {}", path);
  }
  const fuse_custom_io custom_io{.writev = write_reply, .read = read_request};
  QFS_CHECK(fuse_session_custom_io(session_, &custom_io, get_device_descriptor()) == 0);
  return {};
}

// libfuse takes ownership of /dev/fd/N.
Result<void> KernelSession::open_connection(const Descriptor& device) {
  return open_connection(fmt::format("/dev/fd/{}", fcntl(device.get_number(), F_DUPFD_CLOEXEC, 0)));
}

Result<void> KernelSession::mount(const std::string& mount_point, const MountOptions& options,
                                  size_t max_page_count, const fuse_lowlevel_ops& operations,
                                  std::function<void()> unmount_handler) {
  max_write_bytes_ = std::min<size_t>(max_page_count * getpagesize(), kMaxStripeLength);
  QFS_RETURN_IF_ERROR(create_session(options, operations, std::move(unmount_handler)));
  uses_async_dio_ = options.uses_async_dio || !advances_offset_without_async_dio();
  covers_dead_mount_ = is_dead_mount(mount_point);
  const std::optional<LoopDevice> block_device = create_device_for_syncfs(options);
  if (covers_dead_mount_ || options.device_minor != 0 || block_device) {
    // libfuse refuses a mount point that it cannot stat.
    QFS_ASSIGN_OR_RETURN(
        const DetachedMount mount,
        block_device ? create_block_device_mount(list_kernel_options(options), block_device->path)
                     : create_detached_mount(list_kernel_options(options), options.device_minor));
    QFS_RETURN_IF_ERROR(open_connection(mount.device));
    QFS_RETURN_IF_ERROR(covers_dead_mount_ ? replace_dead_mount(mount_point, mount.tree)
                                           : attach_mount(mount_point, mount.tree));
  } else {
    QFS_RETURN_IF_ERROR(open_connection(mount_point));
  }
  return start_receiving(mount_point);
}

Result<void> KernelSession::adopt_connection(const Descriptor& device, const MountOptions& options,
                                             const fuse_lowlevel_ops& operations,
                                             std::function<void()> unmount_handler) {
  QFS_RETURN_IF_ERROR(create_session(options, operations, std::move(unmount_handler)));
  QFS_RETURN_IF_ERROR(open_connection(device));
  // libfuse handles no request before FUSE_INIT.
  const std::pair<uint32_t, uint32_t> flags = std::exchange(negotiated_flags_, {});
  uses_async_dio_ = (flags.first & FUSE_ASYNC_DIO) != 0;
  dispatch_stored_request(init_request_);
  if (negotiated_flags_ == flags) return {};
  return make_error(
      ErrorCode::kUnsupportedVersion,
      "the FUSE connection has flags={:#x} and flags2={:#x}, expected {:#x} and {:#x}", flags.first,
      flags.second, negotiated_flags_.first, negotiated_flags_.second);
}

Result<void> KernelSession::start_receiving(const std::string& mount_point) {
  QFS_ASSIGN_OR_RETURN(identity_, MountIdentity::read_from_path(mount_point));
  const int descriptor = get_device_descriptor();
  watchdog_.emplace(identity_.device_number, descriptor, pause_guard_, split_writes_);
  QFS_CHECK(fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0);
  reply_writer_.emplace(loop_, descriptor);
  watch_ = loop_.watch_descriptor(descriptor, [this] { receive_requests(); });
  return {};
}

bool KernelSession::may_invalidate_after_failed_lookup() const {
  // That of Linux 7.3, which is the oldest kernel that was seen to keep the entry.
  constexpr uint32_t kMinProtocolMinorVersion = 47;
  return kernel_offer_.minor < kMinProtocolMinorVersion;
}

Task<void> KernelSession::wait_for_queued_writes(pid_t thread_id) {
  const WriteAdmission admission(*this, thread_id);
  pollfd device{.fd = fuse_session_fd(session_), .events = POLLIN};
  for (int i = 0; i < kMaxQueuePollCount && poll(&device, 1, 0) > 0; ++i) {
    co_await loop_.sleep_for(kQueuePollInterval);
  }
  // The handlers of the received requests start first.
  co_await loop_.yield();
}

Buffer KernelSession::take_write_data(const char* data, size_t size) {
  if (size < max_write_bytes_ / kSharedWriteDivisor) return Buffer::copy_from({data, size});
  is_receive_buffer_shared_ = true;
  return receive_buffer_.get_slice(data - receive_buffer_.data(), size);
}

uint32_t KernelSession::get_write_flags(const char* data) {
  fuse_write_in header{};
  std::memcpy(&header, data - sizeof header, sizeof header);
  return header.write_flags;
}

bool KernelSession::allows_shared_mappings() const {
  return (kernel_offer_.flags & FUSE_INIT_EXT) != 0 &&
         (kernel_offer_.flags2 & kDirectIoAllowMmapFlag) != 0;
}

void KernelSession::reply_with_data(fuse_req_t request, Buffer data) {
  next_reply_payload_ = std::move(data);
  fuse_reply_buf(request, next_reply_payload_.data(), next_reply_payload_.size());
}

void KernelSession::negotiate_capabilities(void* session, fuse_conn_info* connection) {
  auto& self = *static_cast<KernelSession*>(session);
  connection->max_background = kMaxBackgroundRequestCount;
  connection->congestion_threshold = kCongestionThreshold;
  connection->want |= connection->capable & (FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_EXPORT_SUPPORT);
  // The partition applies the umask, unless the directory has a default ACL.
  connection->want |= connection->capable & (FUSE_CAP_POSIX_ACL | FUSE_CAP_DONT_MASK);
  // A new size or mtime then drops no pages. PageInvalidator drops those that have changed.
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
  connection->want |= connection->capable & FUSE_CAP_EXPLICIT_INVAL_DATA;
  // The kernel then clears the setuid and setgid bits on chown and truncate.
  connection->want &= ~FUSE_CAP_HANDLE_KILLPRIV;
  // O_TRUNC then becomes a setattr, which the kernel orders with page writes and appends.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  // The thread that reads ahead into the page cache then waits, so that it can be inspected.
  connection->want &= ~FUSE_CAP_ASYNC_READ;
  if (!self.uses_async_dio_) connection->want &= ~FUSE_CAP_ASYNC_DIO;
  // Without a timeout the kernel would discard the attributes and look each entry up again.
  if (!self.uses_readdirplus_) connection->want &= ~FUSE_CAP_READDIRPLUS;
  connection->want &= ~FUSE_CAP_READDIRPLUS_AUTO;
  self.next_reply_kind_ = ReplyKind::kInit;
}

// libfuse 3.14 passes a size of at most 256 pages, whatever the size of the receive buffer.
ssize_t KernelSession::read_request(int descriptor, void* bytes, size_t, void* session) {
  return read(descriptor, bytes, static_cast<KernelSession*>(session)->receive_buffer_.size());
}

ssize_t KernelSession::write_reply(int descriptor, iovec* parts, int part_count, void* session) {
  auto& self = *static_cast<KernelSession*>(session);
  const ReplyKind kind = std::exchange(self.next_reply_kind_, ReplyKind::kOther);
  const iovec& body = parts[part_count - 1];
  if (kind == ReplyKind::kInit && body.iov_len == sizeof(fuse_init_out)) {
    auto& reply = *static_cast<fuse_init_out*>(body.iov_base);
    reply.flags |= FUSE_INIT_EXT;
    reply.flags2 |= kDirectIoAllowMmapFlag;
    const fuse_init_in& offer = self.kernel_offer_ =
        *reinterpret_cast<const fuse_init_in*>(&self.get_request_header() + 1);
    // libfuse 3.14 does not pass this capability on.
    reply.flags |= offer.flags & FUSE_PARALLEL_DIROPS;
    if (offer.flags & FUSE_INIT_EXT) reply.flags2 |= offer.flags2 & kHasSyncfsFlag;
    reply.max_write = self.max_write_bytes_;
    // An unaligned buffer spans one more page. The kernel lowers this to its limit.
    reply.max_pages = self.max_write_bytes_ / getpagesize() + 1;
    self.init_request_ = self.get_request_bytes();
    self.negotiated_flags_ = {reply.flags, reply.flags2};
  } else if (kind == ReplyKind::kOpen) {
    char* end = static_cast<char*>(body.iov_base) + body.iov_len;
    reinterpret_cast<fuse_open_out*>(end)[-1].open_flags |= FOPEN_PARALLEL_DIRECT_WRITES;
  }
  const uint32_t length = static_cast<const fuse_out_header*>(parts[0].iov_base)->len;
  // See adopt_connection().
  if (!self.reply_writer_) return length;
  if (std::exchange(self.is_next_reply_immediate_, false))
    return writev(descriptor, parts, part_count);
  Buffer payload = std::exchange(self.next_reply_payload_, {});
  const size_t copied_part_count = payload.empty() ? part_count : part_count - 1;
  self.reply_writer_->add_reply({parts, copied_part_count}, std::move(payload),
                                std::exchange(self.may_next_reply_block_, false));
  return length;
}

void KernelSession::receive_requests() {
  for (int i = 0; i < kMaxRequestsPerWakeup; ++i) {
    fuse_buf request{.mem = receive_buffer_.get_mutable_data()};
    const int size = fuse_session_receive_buf(session_, &request);
    if (size == -EAGAIN || size == -EINTR) return;
    if (size <= 0) {
      if (size < 0) QFS_LOG_ERROR("cannot read /dev/fuse: {}", std::strerror(-size));
      loop_.schedule(unmount_callback_);
      return;
    }
    if (should_defer_request()) {
      deferred_requests_.emplace_back(get_request_bytes());
    } else if (dispatch_received_request()) {
      // The shards of this large write travel while the next one is copied and encoded.
      return;
    }
  }
}

bool KernelSession::should_defer_request() const {
  if (!is_deferring_) return false;
  const fuse_in_header& header = get_request_header();
  const auto thread_id = static_cast<pid_t>(header.pid);
  if (header.opcode == FUSE_WRITE && admitted_writer_ids_.contains(thread_id)) return false;
  const bool is_own_thread = tgkill(getpid(), thread_id, 0) == 0;
  return !is_own_thread;
}

bool KernelSession::dispatch_received_request() {
  const fuse_buf request{.size = get_request_header().len,
                         .mem = receive_buffer_.get_mutable_data()};
  // libfuse 3.14 has no callback for FUSE_SYNCFS. A real FUSE_BMAP has a block size.
  auto* const header = static_cast<fuse_in_header*>(request.mem);
  uint32_t& opcode = header->opcode;
  if (opcode == FUSE_SYNCFS) {
    opcode = FUSE_BMAP;
    *reinterpret_cast<fuse_bmap_in*>(header + 1) = {};
  }
  // It has none for FUSE_TMPFILE either, whose flags include O_TMPFILE.
  if (opcode == FUSE_TMPFILE) opcode = FUSE_CREATE;
  pause_guard_.check_expiry();
  fuse_session_process_buf(session_, &request);
  if (is_receive_buffer_shared_) receive_buffer_ = Buffer::allocate(receive_buffer_.size());
  return std::exchange(is_receive_buffer_shared_, false);
}

bool KernelSession::dispatch_stored_request(std::string_view bytes) {
  QFS_CHECK(bytes.size() <= receive_buffer_.size());
  std::ranges::copy(bytes, receive_buffer_.get_mutable_data());
  return dispatch_received_request();
}

void KernelSession::dispatch_deferred_requests(
    const std::function<bool(const fuse_in_header&)>& is_selected) {
  deferred_requests_.remove_if([&](const std::string& bytes) {
    if (is_selected && !is_selected(*reinterpret_cast<const fuse_in_header*>(bytes.data())))
      return false;
    dispatch_stored_request(bytes);
    return true;
  });
}

KernelSession::WriteAdmission::WriteAdmission(KernelSession& session, pid_t thread_id)
    : thread_ids_(session.admitted_writer_ids_), position_(thread_ids_.insert(thread_id)) {
  session.dispatch_deferred_requests([&](const fuse_in_header& header) {
    return header.opcode == FUSE_WRITE && std::cmp_equal(header.pid, thread_id);
  });
}

}  // namespace quorumfs
