#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/ids.h"
#include "io/disk/journal.h"
#include "io/runtime/task_scope.h"
#include "io/store/store_scrub.h"
#include "proto/raft.pb.h"
#include "raft/durable_state.h"
#include "replication/options.h"

namespace quorumfs {

// Lists updates, on any thread. It owns the bytes that they refer to.
using UpdateSource = std::function<std::vector<KeyValueUpdate>()>;

std::string get_descriptor_key(GroupId group_id);
// The keys of a state machine's records are this prefix followed by the state machine's key, which
// is not empty. The prefix alone is the key of a CopyPosition.
std::string get_data_prefix(uint64_t data_id);
// Returns the data ids that `descriptor` refers to.
std::set<uint64_t> list_data_ids(const proto::ReplicaDescriptor& descriptor);

struct StoredReplica {
  // Its raft_state is superseded by `raft_state`.
  proto::ReplicaDescriptor descriptor;
  raft::DurableState raft_state;
  // The journal was damaged, so `raft_state` is older than it was. The descriptor's write_number
  // covers the unusable records, and must be durable before the replica writes new ones.
  bool has_lost_writes = false;
};

// The records of the source's snapshot below `next_key` are staged under `data_id`.
struct CopyPosition {
  uint64_t data_id = 0;
  // Of the receiving replica.
  uint64_t instance_id = 0;
  // 0 before the first page.
  uint64_t snapshot_id = 0;
  std::string next_key;
};

// The journal and the key-value store that a node's replicas share. The first error of either is
// permanent. docs/design/replication.md describes the formats.
class ReplicaStorage {
 public:
  // `failure_handler` is called once, inside the call that detects the error.
  ReplicaStorage(Runtime& runtime, Disk& disk, std::function<void()> failure_handler);

  // Returns each replica's descriptor with its journal records replayed. Blocks.
  Result<std::vector<StoredReplica>> open(const ReplicationOptions& options);

  // Returns the sequence number for wait_until_durable().
  uint64_t append_write(uint64_t instance_id, uint64_t write_number, const proto::RaftWrite& write);
  Task<Result<void>> wait_until_durable(uint64_t sequence);
  // Returns once the journal has a record that is not durable.
  Task<void> wait_for_pending_write();
  bool has_pending_write() const {
    return journal_->get_last_sequence() > journal_->get_durable_sequence();
  }
  Journal& get_journal() { return *journal_; }

  KeyValueStore& get_store() { return *store_; }
  Disk& get_disk() { return disk_; }
  // Held while a descriptor is built and written, so that descriptors are written in order.
  Task<std::optional<Semaphore::Permit>> lock_descriptors() { return descriptor_mutex_.acquire(); }
  // These four run on a worker thread. They continue if the caller is cancelled, and writes are
  // applied in the order of the calls.
  Task<Result<void>> write_updates(std::vector<KeyValueUpdate> updates);
  Task<Result<void>> write_updates(UpdateSource list_updates);
  // `encoded_records` is a proto::KeyValueRecordList.
  Task<Result<void>> write_encoded_records(uint64_t data_id, std::string encoded_records);
  Task<Result<void>> flush_store();
  // Starts to release `memory` on a worker thread.
  void free_on_worker(std::shared_ptr<const void> memory);
  // Starts to erase records that no descriptor refers to. It is not durable; open() repeats it.
  void erase_data(uint64_t data_id, Duration delay = 0s);

  // Like write_updates(). An empty `next_key` ends the copy, and erases the stored position.
  Task<Result<void>> write_copy_position(CopyPosition position);
  // Returns, once, the position that open() has found for the replica, or else that of a new copy.
  // The caller must install or erase its records.
  CopyPosition take_copy_position(uint64_t instance_id);

  // Verifies the journal and the store on the device once per `interval`. Damage counts as an
  // error, unless a checkpoint of the journal repairs it.
  Task<void> run_scrubber(Duration interval, ScrubThrottle throttle);

  // Records the error of `result`, if it has one.
  Result<void> check_result(Result<void> result);
  const std::optional<Error>& get_failure() const { return failure_; }
  // Also has the error of a store call that has waited for space for a minute, until that ends.
  const std::optional<Error>& get_disk_error() const { return failure_ ? failure_ : space_error_; }

 private:
  using ReplicasByInstance = std::map<uint64_t, StoredReplica>;

  Result<void> check_format_version();
  Result<ReplicasByInstance> read_descriptors();
  Result<void> open_journal(uint64_t journal_bytes, ReplicasByInstance& replicas);
  Result<void> erase_unreferenced_data(const ReplicasByInstance& replicas);
  Task<Result<void>> verify_journal();
  Task<Result<void>> scrub_journal();
  Result<void> erase_records(uint64_t data_id);
  Task<void> run_erasure(uint64_t data_id, Duration delay);
  // Returns whether `data_id` has a position that is now in `interrupted_copies_`.
  Result<bool> load_copy_position(uint64_t data_id);
  Task<void> expire_interrupted_copies();
  Task<Result<void>> run_store_call(std::function<Result<void>()> function);
  Task<Result<void>> run_ordered_write(std::function<Result<void>()> function);

  Runtime& runtime_;
  Disk& disk_;
  std::function<void()> failure_handler_;
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<Journal> journal_;
  Semaphore descriptor_mutex_{1};
  Semaphore write_mutex_{1};
  // By instance id.
  std::map<uint64_t, CopyPosition> interrupted_copies_;
  std::string write_buffer_;
  WaitQueue write_appended_;
  std::optional<Error> failure_;
  std::optional<Error> space_error_;
  TaskScope store_calls_{runtime_};
};

}  // namespace quorumfs
