#include "io/rocksdb_environment.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>
#include <rocksdb/options.h>

#include <cerrno>
#include <system_error>
#include <thread>

#include "common/time.h"

namespace quorumfs {
namespace {

constexpr Duration kRetryDelay = 10ms;
constexpr int kMaxRetryCount = 1min / kRetryDelay;

thread_local bool is_background_thread = false;

class BackgroundThreadMarker final : public rocksdb::EventListener {
 public:
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& info) override {
    if (info.reason == rocksdb::TableFileCreationReason::kFlush) is_background_thread = true;
  }
  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    is_background_thread = true;
  }
};

// A status has no errno. The message of ENFILE starts with that of EMFILE.
bool lacks_descriptor(const rocksdb::IOStatus& status) {
  return status.IsIOError() &&
         status.ToString().find(std::generic_category().message(EMFILE)) != std::string::npos;
}

template <typename Open>
rocksdb::IOStatus open_with_retries(Open open) {
  for (int retry_count = 0;; ++retry_count) {
    rocksdb::IOStatus status = open();
    if (!is_background_thread || !lacks_descriptor(status) || retry_count == kMaxRetryCount) {
      return status;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

class RetryingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  RetryingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "RetryingFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    return open_with_retries(
        [&] { return target()->NewWritableFile(path, options, file, context); });
  }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    return open_with_retries(
        [&] { return target()->NewRandomAccessFile(path, options, file, context); });
  }
};

}  // namespace

void enable_waiting_for_descriptors(rocksdb::Options& options) {
  // Never destroyed, because background threads may outlive static objects.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>()).release();
  options.env = environment;
  options.listeners.push_back(std::make_shared<BackgroundThreadMarker>());
}

}  // namespace quorumfs
