#pragma once

#include <gtest/gtest.h>

#include "client/client.h"
#include "client/sessions/file_watcher.h"

namespace quorumfs {

// Watches one file under a lease with the timing of a mount. Create and destroy it while its client
// runs nothing.
class LeaseHolder final : public FileWatcher::Observer {
 public:
  static constexpr Duration kHeartbeatInterval = 75ms;
  static constexpr Duration kLeaseDuration = 3 * kHeartbeatInterval;

  LeaseHolder(Client& client, FileHandle handle)
      : handle_(handle),
        runtime_(client.get_runtime()),
        sessions_(client.get_session_set()),
        phase_(client.get_metadata_session().get_client_id() % 1'000'000 * 1us),
        tasks_(runtime_) {
    tasks_.spawn(send_heartbeats());
  }

  FileHandle get_handle() const { return handle_; }
  bool has_lease() const { return runtime_.get_time() < expiry_time_; }
  // Of the leases that were renewed after they had ended, or have ended by now.
  int count_expiries() const { return expiry_count_ + !has_lease(); }
  void reset_expiry_count() { expiry_count_ = 0; }

  // From now on, the test fails if the holder has a lease and does not know `version`.
  void record_acknowledged_version(uint64_t version) {
    acknowledged_version_ = std::max(acknowledged_version_, version);
    check_lease();
  }

  Task<void> handle_registration(const proto::WatchedFileState& state) override {
    registration_id_ = sessions_.get_registration_id(get_inode_partition(handle_.inode_id));
    known_version_ = std::max(known_version_, state.version());
    return finish_update(runtime_, 0s);
  }
  Task<void> handle_change(const proto::WatchNotification& change) override {
    changes.push_back(change);
    known_version_ = std::max(known_version_, change.attributes().version());
    return finish_update(runtime_, update_delay);
  }

  // In the order of their arrival.
  std::vector<proto::WatchNotification> changes;
  // Between a change and its acknowledgement.
  Duration update_delay{0};

 private:
  static Task<void> finish_update(Runtime& runtime, Duration delay) {
    if (delay > 0s) co_await runtime.sleep_for(delay);
  }

  void check_lease() const {
    EXPECT_TRUE(!has_lease() || known_version_ >= acknowledged_version_)
        << "known_version=" << known_version_ << " acknowledged_version=" << acknowledged_version_;
  }

  Task<void> send_heartbeats() {
    while (true) {
      // All holders of a client share one heartbeat.
      const TimePoint time = runtime_.get_time() + phase_;
      co_await runtime_.sleep_for(kHeartbeatInterval -
                                  time.time_since_epoch() % kHeartbeatInterval);
      if (tasks_.get_task_count() <= 3) tasks_.spawn(renew_lease());
    }
  }

  Task<void> renew_lease() {
    const TimePoint send_time = runtime_.get_time();
    const auto confirmation =
        co_await sessions_.confirm_session(get_inode_partition(handle_.inode_id));
    if (!confirmation || confirmation->is_read_only ||
        confirmation->registration_id != registration_id_) {
      co_return;
    }
    expiry_count_ += !has_lease();
    expiry_time_ = std::max(expiry_time_, send_time + kLeaseDuration);
    check_lease();
  }

  const FileHandle handle_;
  Runtime& runtime_;
  SessionSet& sessions_;
  const Duration phase_;
  uint64_t registration_id_ = 0;
  uint64_t known_version_ = 0;
  uint64_t acknowledged_version_ = 0;
  TimePoint expiry_time_;
  int expiry_count_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs
