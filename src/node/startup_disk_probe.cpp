#include "node/startup_disk_probe.h"

#include <array>
#include <future>
#include <thread>

#include "common/log.h"
#include "io/disk/stall_detector.h"
#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

// A probe can outlive the event loop, so it cannot notify it.
constexpr Duration kPollInterval = 2ms;

void write_and_read_block(const std::string& directory) {
  const Result<Descriptor> file =
      Descriptor::open_path(directory, O_TMPFILE | O_RDWR | O_DIRECT | O_DSYNC);
  if (!file) return;
  alignas(kDirectIoAlignment) std::array<char, kDirectIoAlignment> block{};
  std::ignore = ::pwrite(file->get_number(), block.data(), block.size(), 0);
  std::ignore = ::pread(file->get_number(), block.data(), block.size(), 0);
}

bool has_ended(const std::future<void>& probe) {
  return probe.wait_for(0s) == std::future_status::ready;
}

}  // namespace

Task<std::vector<Result<void>>> probe_directories(Runtime& runtime,
                                                  std::vector<std::string> directories,
                                                  Event& cancellation) {
  std::vector<std::future<void>> probes;
  for (const std::string& directory : directories) {
    std::packaged_task<void()> probe([directory] { write_and_read_block(directory); });
    probes.push_back(probe.get_future());
    std::thread(std::move(probe)).detach();
  }
  const Deadline deadline = runtime.get_time() + StallDetector::kTimeout;
  std::vector<Result<void>> results(directories.size());
  for (size_t i = 0; i < directories.size(); ++i) {
    while (!has_ended(probes[i]) && runtime.get_time() < deadline && !cancellation.is_set()) {
      co_await runtime.sleep_for(kPollInterval);
    }
    if (has_ended(probes[i])) continue;
    results[i] = make_error(ErrorCode::kIoError,
                            "{} did not complete a test write within {} s when the node started",
                            directories[i], StallDetector::kTimeout / 1s);
  }
  co_return results;
}

}  // namespace quorumfs
