#include "fuse/writes/syncfs_error_reporter.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Only a thread of the mount finds the file.
constexpr const char* kFileName = ".quorumfs-lost-writes";
constexpr double kAttributeCacheSeconds = 1e6;
constexpr Duration kReportTimeout = 1s;

// The end of a mapping waits for its page writes under the lock of the address space, which the
// mount's loop needs too. So another process has the mapping.
Result<void> write_page(const Descriptor& directory, size_t) {
  const Descriptor file(openat(directory.get_number(), kFileName, O_RDWR | O_CLOEXEC));
  if (file.get_number() < 0) return make_system_error(errno, "open the hidden file");
  const pid_t process_id = fork();
  if (process_id < 0) return make_system_error(errno, "fork");
  if (process_id == 0) {
    void* const page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_number(), 0);
    madvise(page, 1, MADV_POPULATE_WRITE);
    _exit(msync(page, 1, MS_SYNC) == 0 ? EXIT_FAILURE : EXIT_SUCCESS);
  }
  TEMP_FAILURE_RETRY(waitpid(process_id, nullptr, 0));
  return {};
}

}  // namespace

void SyncfsErrorReporter::report_loss() {
  has_unreported_loss_ = true;
  if (is_idle()) scope_.spawn(run_reports());
}

Task<void> SyncfsErrorReporter::wait_for_reports() {
  co_await scope_.join(context_.get_time() + kReportTimeout);
}

Task<void> SyncfsErrorReporter::run_reports() {
  while (std::exchange(has_unreported_loss_, false)) {
    const Result<void> result =
        co_await context_.attribute_refresher.get_accessor().run_call(kNodeId, write_page);
    has_failed_report_ = !result;
    if (!result) context_.logs.failed_requests.record_failure({}, result.error());
  }
}

bool SyncfsErrorReporter::is_own_lookup(fuse_req_t request, std::string_view name) const {
  return name == kFileName &&
         context_.attribute_refresher.is_own_thread(fuse_req_ctx(request)->pid);
}

void SyncfsErrorReporter::answer_request(fuse_req_t request) const {
  fuse_entry_param entry{.ino = kNodeId, .attr_timeout = kAttributeCacheSeconds};
  entry.attr.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
  entry.attr.st_nlink = 1;
  entry.attr.st_uid = geteuid();
  entry.attr.st_gid = getegid();
  entry.attr.st_size = 1;
  const fuse_file_info file{};
  switch (context_.session.get_request_header().opcode) {
    case FUSE_LOOKUP:
      fuse_reply_entry(request, &entry);
      break;
    case FUSE_GETATTR:
      fuse_reply_attr(request, &entry.attr, entry.attr_timeout);
      break;
    case FUSE_OPEN:
      fuse_reply_open(request, &file);
      break;
    case FUSE_READ:
      fuse_reply_buf(request, "", 1);
      break;
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      fuse_reply_none(request);
      break;
    default:
      fuse_reply_err(request, EIO);
  }
}

}  // namespace quorumfs
