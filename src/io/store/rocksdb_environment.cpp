#include "io/store/rocksdb_environment.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>
#include <rocksdb/options.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <system_error>
#include <thread>

#include "common/log.h"
#include "common/time.h"
#include "io/store/rocksdb_cached_reads.h"

namespace quorumfs {
namespace {

constexpr Duration kRetryDelay = 10ms;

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

template <typename Open>
rocksdb::IOStatus open_with_retries(Open open) {
  while (true) {
    rocksdb::IOStatus status = open();
    if (!is_background_thread || !lacks_descriptor(status)) return status;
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
    rocksdb::IOStatus status = open_with_retries(
        [&] { return target()->NewRandomAccessFile(path, options, file, context); });
    if (status.ok()) *file = add_page_cache_check(std::move(*file), path);
    return status;
  }
};

class InfoLogger final : public rocksdb::Logger {
 public:
  explicit InfoLogger(std::string directory)
      : Logger(rocksdb::WARN_LEVEL), directory_(std::move(directory)) {}

  // Receives the dump of the options.
  void Logv(const char*, va_list) override {}

  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < rocksdb::WARN_LEVEL || level == rocksdb::HEADER_LEVEL) return;
    std::array<char, 1024> message{};
    std::ignore = std::vsnprintf(message.data(), message.size(), format, arguments);
    QFS_LOG_WARNING("database {}: {}", directory_, message.data());
  }

 private:
  std::string directory_;
};

// A listener, because a store destroys its listeners when it is closed.
class BackgroundThreadReservation final : public rocksdb::EventListener {
 public:
  explicit BackgroundThreadReservation(rocksdb::Env& environment) {
    const int thread_count = ++reservation_count;
    environment.IncBackgroundThreadsIfNeeded(thread_count, rocksdb::Env::HIGH);
    environment.IncBackgroundThreadsIfNeeded(thread_count, rocksdb::Env::LOW);
  }
  ~BackgroundThreadReservation() override { --reservation_count; }

 private:
  static inline std::atomic<int> reservation_count = 0;
};

}  // namespace

// A status has no errno. The message of ENFILE starts with that of EMFILE.
bool lacks_descriptor(const rocksdb::Status& status) {
  return status.IsIOError() &&
         status.ToString().find(std::generic_category().message(EMFILE)) != std::string::npos;
}

void redirect_info_log(rocksdb::Options& options, const std::string& directory) {
  options.info_log = std::make_shared<InfoLogger>(directory);
}

void add_background_threads(rocksdb::Options& options) {
  options.listeners.push_back(std::make_shared<BackgroundThreadReservation>(*options.env));
}

void install_file_system(rocksdb::Options& options) {
  // Never destroyed, because background threads may outlive static objects.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<RetryingFileSystem>()).release();
  options.env = environment;
  options.listeners.push_back(std::make_shared<BackgroundThreadMarker>());
}

}  // namespace quorumfs
