#include "client/client.h"

#include "client/client_components.h"
#include "cluster/credentials.h"
#include "common/stripe_geometry.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kUsageLifetime = 1s;

// A longer write timeout is meant for a slower network, whose latency is no sign of overload.
ClientOptions scale_congestion_latency(ClientOptions options) {
  const double factor =
      to_seconds(options.write_timeout) / to_seconds(ClientOptions().write_timeout);
  Duration& latency = options.data_path.congestion_latency;
  latency = from_seconds(to_seconds(latency) * std::max(factor, 1.0));
  return options;
}

Result<InodeId> find_root_inode_id(const proto::Credential& credential,
                                   const std::string& root_volume) {
  for (const proto::CredentialVolume& volume : credential.volumes()) {
    if (root_volume.empty() || volume.path() == root_volume)
      return get_volume_root_id(volume.volume_id());
  }
  if (root_volume.empty()) return kRootInodeId;
  return make_error(ErrorCode::kPermissionDenied,
                    "client.root_volume is '{}', expected a volume of the credential as `quorumfs "
                    "credential list` prints it",
                    root_volume);
}

}  // namespace

Client::Components::Components(Client& client, Runtime& runtime, Network& network,
                               std::vector<std::string> seed_addresses,
                               const ClientOptions& client_options)
    : runtime(runtime),
      options(scale_congestion_latency(client_options)),
      rpc_client(runtime, network, make_client_hello(options.name, options.max_feature_version)),
      map_subscriber(rpc_client, cluster_view, std::move(seed_addresses)),
      group_client(rpc_client, cluster_view, options.group_client),
      segment_directory(runtime, group_client, cluster_view),
      data_path(runtime, rpc_client, cluster_view, segment_directory, options.data_path),
      session(runtime, group_client, cluster_view, options.waits_for_settlement),
      cache(rpc_client, session_set, cluster_view, session, options),
      lock_manager(runtime, session, session_set, options),
      claim_reporter(runtime, session, session_set),
      activity_reporter(rpc_client, cluster_view, session.get_client_id(), options.name),
      writer(runtime, session, data_path, lock_manager, outage_detector, options),
      reader(runtime, session, data_path, final_extents, options,
             [&client](InodeId directory_id, std::string name) {
               return client.look_up_entry(directory_id, std::move(name));
             }) {}

Client::Client(Runtime& runtime, Network& network, std::vector<std::string> seed_addresses,
               ClientOptions options)
    : components_(std::make_unique<Components>(*this, runtime, network, std::move(seed_addresses),
                                               options)) {}

Client::~Client() = default;

Task<Result<void>> Client::connect(Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(co_await components_->map_subscriber.wait_for_map(deadline));
  QFS_CO_ASSIGN_OR_RETURN(components_->root_inode_id,
                          find_root_inode_id(get_credential(), components_->options.root_volume));
  co_return {};
}

const proto::Credential& Client::get_credential() const {
  return components_->cluster_view.get_map()->credentials().own_record();
}

InodeId Client::get_root_inode_id() const { return components_->root_inode_id; }

Task<Result<WriteResult>> Client::write_file(FileHandle handle, uint64_t offset, Buffer data,
                                             WriteOptions options) {
  Components& client = *components_;
  QFS_CO_RETURN_IF_ERROR(check_own_access(client.rpc_client, client.cluster_view));
  // The data path would take the refusals of storage nodes for an outage.
  if (get_credential().is_read_only()) co_return make_read_only_error();
  const TimePoint start_time = client.runtime.get_time();
  const size_t byte_count = data.size();
  Result<WriteResult> result =
      co_await client.writer.write_file(handle, offset, std::move(data), options);
  if (result) {
    client.activity_reporter.record_write(byte_count, client.runtime.get_time() - start_time);
  } else if (result.error().code != ErrorCode::kFileGone) {
    client.activity_reporter.record_failed_write();
  }
  co_return result;
}

Task<Result<Buffer>> Client::read_file(FileHandle handle, uint64_t offset, uint64_t length,
                                       std::vector<FileExtent>* extents, bool reads_ahead) {
  Result<Buffer> data =
      co_await components_->reader.read_file(handle, offset, length, extents, reads_ahead);
  if (data) components_->activity_reporter.record_read(data->size());
  co_return data;
}

Task<Result<Buffer>> Client::read_extents(std::vector<FileExtent> extents, Range range) {
  std::vector<proto::Extent> messages;
  for (const FileExtent& extent : extents) extent.copy_to_proto(messages.emplace_back());
  return components_->data_path.read_data(std::move(messages), range.begin, range.get_length(),
                                          components_->get_operation_deadline(),
                                          ReadMode::kOldExtents);
}

void Client::read_extents_ahead(std::vector<proto::Extent> extents) {
  components_->reader.read_extents_ahead(std::move(extents));
}

FileClaim Client::claim_file(FileHandle handle) {
  return components_->claim_reporter.claim_file(handle);
}

Task<bool> Client::shut_down(Deadline deadline) {
  co_await components_->writer_registry.wait_for_all_releases(deadline);
  components_->cache.release_leases();
  co_await components_->session_set.shut_down(deadline);
  const bool is_released = co_await components_->claim_reporter.release_claims(deadline);
  const bool is_delivered = co_await wait_for_late_shards(deadline);
  co_await components_->activity_reporter.flush_report();
  co_return is_released&& is_delivered;
}

void Client::prepare_for_writes() {
  if (!get_credential().is_read_only()) components_->data_path.prepare_for_writes();
}

Task<bool> Client::wait_for_late_shards(Deadline deadline) {
  return components_->data_path.wait_for_late_shards(deadline);
}

Task<Result<FileSystemUsage>> Client::Components::get_cluster_usage() {
  const TimePoint now = runtime.get_time();
  if (usage && now < usage_expiry) co_return *usage;
  const Result<proto::StorageUsage> raw_usage = co_await group_client.call(
      kControllerGroupId, kGetClusterUsage, {},
      usage ? now + kUsageLifetime : get_operation_deadline(), {.is_read_only = true});
  if (raw_usage) {
    usage = {raw_usage->capacity_bytes() / kShardCount * kDataShardCount,
             raw_usage->available_bytes() / kShardCount * kDataShardCount};
  }
  if (!usage) co_return Failure(raw_usage.error());
  usage_expiry = runtime.get_time() + kUsageLifetime;
  co_return *usage;
}

Task<Result<FileSystemUsage>> Client::get_usage(InodeId inode_id) {
  QFS_CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await components_->get_cluster_usage());
  co_return co_await components_->volume_statuses.apply_volume_limits(*this, inode_id, usage);
}

Task<Result<proto::MutationResponse>> Client::apply_mutation(proto::MutationRequest request) {
  return components_->apply_mutation(std::move(request));
}

Task<Result<FileAttributes>> Client::mutate_inode(proto::MutationRequest request) {
  return components_->mutate_inode(std::move(request));
}

Deadline Client::get_operation_deadline() const { return components_->get_operation_deadline(); }
GroupClient& Client::get_group_client() { return components_->group_client; }
FileReader& Client::get_file_reader() { return components_->reader; }
DataPath& Client::get_data_path() { return components_->data_path; }

LockManager& Client::get_lock_manager() { return components_->lock_manager; }
WriterRegistry& Client::get_writer_registry() { return components_->writer_registry; }
PublishedTreeCache& Client::get_published_tree_cache() { return components_->published_trees; }
MetadataSession& Client::get_metadata_session() { return components_->session; }
SessionSet& Client::get_session_set() { return components_->session_set; }
Runtime& Client::get_runtime() { return components_->runtime; }
Duration Client::get_write_timeout() const { return components_->options.write_timeout; }
ClusterView& Client::get_cluster_view() { return components_->cluster_view; }
RpcClient& Client::get_rpc_client() { return components_->rpc_client; }

}  // namespace quorumfs
