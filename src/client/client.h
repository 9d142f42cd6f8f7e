#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "client/file_types.h"
#include "cluster/cluster_view.h"
#include "common/buffer.h"
#include "common/result.h"
#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "io/runtime/sync.h"
#include "io/runtime/task.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

namespace proto {
class Extent;
class Credential;
class MutationRequest;
class MutationResponse;
}  // namespace proto
class DataPath;
class FileReader;
class GroupClient;
class LockManager;
class MetadataSession;
class SessionSet;
class StateDecoder;
class StateEncoder;
class PublishedTreeCache;
class WriterRegistry;
struct FileExtent;
struct Range;

struct WriteOptions {
  SetIdBits set_id_bits = SetIdBits::kKeep;
  // If present, the data is stored at once, but committed only after this event is set. Until then
  // a cancellation applies nothing. If it is set too late, the error is kOverloaded.
  Event* commit_gate = nullptr;
  // Longer data is stored in parts, and then committed at once. Each part and the commit have their
  // own timeout.
  size_t part_length = SIZE_MAX;
  // If present, the write gives kWouldBlock unless its range is within the file and has exactly
  // these extents, which are at most kMaxExtentPageLength.
  const std::vector<FileExtent>* expected_extents = nullptr;
  // A write with an unknown outcome waits until then for its settlement.
  Deadline settlement_deadline;
  // If present, it receives the extents of a successful write that is not an append.
  std::vector<FileExtent>* written_extents = nullptr;
};

// One session with a cluster, with its own connections, cluster map and segments. Operations name
// inodes; client/path_resolution.h maps paths to them. Any number may run concurrently, and each
// may be cancelled; a cancelled mutation applies wholly or not at all. The client must outlive
// them. It does not check permissions: a mount leaves that to the kernel. Not thread-safe.
//
// Errors of every mutation: kUnavailable and kOverloaded (not applied, and never will be);
// kOutcomeUnknown (applied wholly or not at all).
class Client {
 public:
  // Starts to fetch the cluster map from `seed_addresses` (host:port of any nodes).
  Client(Runtime& runtime, Network& network, std::vector<std::string> seed_addresses,
         ClientOptions options = {});
  ~Client();

  // Waits for the first cluster map. Call it before any other operation.
  // Errors: kUnavailable, with the last reason.
  Task<Result<void>> connect(Deadline deadline);
  // These two require a successful connect(). The default credential has an empty record.
  const proto::Credential& get_credential() const;
  // The directory at which paths start.
  InodeId get_root_inode_id() const;

  // Stores `data` (at most kMaxWriteLength bytes) at `offset`, which may be kAppendOffset, as one
  // atomic write. Returns within ClientOptions::write_timeout. `data` must not change afterwards.
  // Errors: kFileGone (final), kNoSpace, kFileTooLarge.
  Task<Result<WriteResult>> write_file(FileHandle handle, uint64_t offset, Buffer data,
                                       WriteOptions options = {});
  // Returns up to `length` (at most kMaxWriteLength) bytes of one version of the file that includes
  // every write acknowledged before the call. Short only at the end of the file.
  // `extents`, if present, receives those of the result. Errors: kFileGone, kUnavailable.
  Task<Result<Buffer>> read_file(FileHandle handle, uint64_t offset, uint64_t length,
                                 std::vector<FileExtent>* extents = nullptr,
                                 bool reads_ahead = true);
  // Returns the bytes that `range` had while it consisted of `extents`.
  // Errors: kSegmentReclaimed, kUnavailable.
  Task<Result<Buffer>> read_extents(std::vector<FileExtent> extents, Range range);
  // Starts to fetch the data of one small file's `extents`, which are sorted, into the cache.
  void read_extents_ahead(std::vector<proto::Extent> extents);
  // Keeps the file readable, after the end of its generation too, while the result exists. Call it
  // directly after the lookup or creation. It sends no request. A client that is paused or cut off
  // for too long can lose the contents; its reads then fail with kFileGone.
  FileClaim claim_file(FileHandle handle);
  // Extends the file or makes a hole. Reserves no space.
  Task<Result<FileAttributes>> allocate_range(FileHandle handle, uint64_t offset, uint64_t length,
                                              AllocationMode mode);
  // Opens segments in the background, so that the next write need not wait for them.
  void prepare_for_writes();
  // Waits until the last two shards of finished writes are delivered. Returns false if `deadline`
  // passed first.
  Task<bool> wait_for_late_shards(Deadline deadline);
  // The same, after ending all present and future claims. Call it before the process exits, so that
  // backfill has less work and deleted files do not wait for kClaimTimeout.
  Task<bool> shut_down(Deadline deadline);

  // These three let the client of another process continue with this one's id, locks, claims and
  // writer registrations. Only a quiescent client may encode its state. It must not run again once
  // the other one runs, which must be new, and must have the cluster map.
  bool is_quiescent() const;
  void encode_state(StateEncoder& encoder) const;
  // Claim the open files again before the client runs.
  Result<void> decode_state(StateDecoder& decoder);

  // The timestamps and link count of a directory can be as old as its lease.
  // Errors: kNotFound, kNotDirectory, kNameTooLong.
  Task<Result<FileAttributes>> look_up_entry(InodeId directory_id, std::string name,
                                             std::optional<uint64_t> start_index = {});
  // Returns a `start_index` for the lookups of one path. They see the changes that precede this
  // call, and share one confirmation of the cached directories.
  uint64_t start_path_resolution();
  // A `handle.generation` of 0 selects the current generation. Errors: kFileGone.
  Task<Result<FileAttributes>> get_attributes(FileHandle handle);
  Task<Result<FileAttributes>> set_attributes(FileHandle handle, AttributeChanges changes);
  // Returns the entries after the name `start_after`, which is empty for the first page.
  Task<Result<DirectoryPage>> read_directory(InodeId directory_id, std::string start_after,
                                             bool include_attributes = false);
  Task<Result<std::string>> read_symlink(InodeId inode_id);

  Task<Result<FileAttributes>> create_file(InodeId directory_id, std::string name, CreateMode mode,
                                           InodeTemplate inode = {});
  Task<Result<FileAttributes>> create_directory(InodeId directory_id, std::string name,
                                                InodeTemplate inode = {.mode = 0755});
  Task<Result<FileAttributes>> create_symlink(InodeId directory_id, std::string name,
                                              std::string target, InodeTemplate inode = {});
  // Creates a FIFO, socket or device node, by the file type bits of `inode.mode`.
  Task<Result<FileAttributes>> create_special_file(InodeId directory_id, std::string name,
                                                   InodeTemplate inode);
  Task<Result<FileAttributes>> create_hard_link(InodeId inode_id, InodeId directory_id,
                                                std::string name);
  // Removes an entry that is not a directory. Removal of the last link ends the generation.
  // Unless `expected_inode_id` is 0, an entry of another inode gives kNotFound.
  // This client can still write the file `kept_inode_id`, if that has `allows_unlinked_writes`.
  Task<Result<void>> remove_file(InodeId directory_id, std::string name,
                                 InodeId expected_inode_id = 0, InodeId kept_inode_id = 0);
  // Like remove_file() for up to kMaxRemovalBatchLength `names`, of which absent ones are no error.
  // Returns the indexes of those that it has left to remove_file().
  // Errors: kNotSupported before the finalization of the upgrade.
  Task<Result<std::vector<uint32_t>>> remove_files(InodeId directory_id,
                                                   std::vector<std::string> names);
  Task<Result<void>> remove_directory(InodeId directory_id, std::string name);
  Task<Result<void>> rename_entry(InodeId old_directory_id, std::string old_name,
                                  InodeId new_directory_id, std::string new_name,
                                  RenameMode mode = RenameMode::kReplace);

  // Errors: kNoAttribute.
  Task<Result<std::string>> get_extended_attribute(FileHandle handle, std::string name);
  Task<Result<std::vector<std::string>>> list_extended_attributes(FileHandle handle);
  // Removes the attribute if `value` is absent. Errors: kAlreadyExists, kNoAttribute, kTooLarge.
  Task<Result<void>> set_extended_attribute(
      FileHandle handle, std::string name, std::optional<std::string> value,
      ExtendedAttributeMode mode = ExtendedAttributeMode::kCreateOrReplace);

  LockManager& get_lock_manager();
  WriterRegistry& get_writer_registry();
  PublishedTreeCache& get_published_tree_cache();
  MetadataSession& get_metadata_session();
  GroupClient& get_group_client();
  DataPath& get_data_path();
  FileReader& get_file_reader();
  // For the operations in subdirectories of client/. Returns the attributes of the response.
  Task<Result<FileAttributes>> mutate_inode(proto::MutationRequest request);
  // The same with the whole response.
  Task<Result<proto::MutationResponse>> apply_mutation(proto::MutationRequest request);
  Deadline get_operation_deadline() const;
  SessionSet& get_session_set();

  // A few seconds old, or the last known value while the controller does not answer.
  // It reflects the limits of the volume of `inode_id`.
  Task<Result<FileSystemUsage>> get_usage(InodeId inode_id = kRootInodeId);

  Runtime& get_runtime();
  Duration get_write_timeout() const;
  ClusterView& get_cluster_view();
  RpcClient& get_rpc_client();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace quorumfs
