// Private to the implementation of Client.
#pragma once

#include <tuple>

#include "client/activity_reporter.h"
#include "client/client.h"
#include "client/data/remote_segment_directory.h"
#include "client/file_reader.h"
#include "client/file_writer.h"
#include "client/immutable/final_extent_cache.h"
#include "client/immutable/writer_registry.h"
#include "client/lock_manager.h"
#include "client/metadata_cache.h"
#include "client/metadata_session.h"
#include "client/sessions/claim_reporter.h"
#include "client/volumes/volume_status_cache.h"
#include "cluster/map_subscriber.h"

namespace quorumfs {

struct Client::Components {
  Components(Client& client, Runtime& runtime, Network& network,
             std::vector<std::string> seed_addresses, const ClientOptions& options);

  Deadline get_operation_deadline() const { return runtime.get_time() + options.operation_timeout; }
  // Sends `request`, and brings the cached directories and the ended generations up to date.
  Task<Result<proto::MutationResponse>> apply_mutation(proto::MutationRequest request);
  // The same, for a mutation whose response has attributes.
  Task<Result<FileAttributes>> mutate_inode(proto::MutationRequest request);
  Task<Result<FileSystemUsage>> get_cluster_usage();
  // An empty `name` lists the names.
  Task<Result<proto::GetExtendedAttributesResponse>> query_extended_attributes(
      FileHandle handle, const std::string& name);

  auto get_state_fields() {
    return std::tie(session, session_set, lock_manager, claim_reporter, writer_registry);
  }

  Runtime& runtime;
  const ClientOptions options;
  RpcClient rpc_client;
  ClusterView cluster_view;
  MapSubscriber map_subscriber;
  GroupClient group_client;
  RemoteSegmentDirectory segment_directory;
  DataPath data_path;
  MetadataSession session;
  SessionSet session_set{rpc_client, cluster_view, session};
  MetadataCache cache;
  PublishedTreeCache published_trees{runtime, cluster_view, session, options.operation_timeout};
  FinalExtentCache final_extents{runtime, cluster_view, session, published_trees};
  LockManager lock_manager;
  WriterRegistry writer_registry{runtime, session, lock_manager, options.operation_timeout};
  ClaimReporter claim_reporter;
  ActivityReporter activity_reporter;
  OutageDetector outage_detector{rpc_client, cluster_view, data_path};
  FileWriter writer;
  FileReader reader;
  InodeId root_inode_id = kRootInodeId;
  std::optional<FileSystemUsage> usage;
  TimePoint usage_expiry;
  VolumeStatusCache volume_statuses;
};

}  // namespace quorumfs
