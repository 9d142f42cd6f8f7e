#include "simulation/maintenance/maintenance_fixture.h"

#include "client/data/data_path.h"
#include "client/data/remote_segment_directory.h"
#include "common/log.h"
#include "controller/node_administration.h"
#include "maintenance/operations/backfill_wait.h"
#include "maintenance/operations/consistency_check.h"
#include "maintenance/operations/maintenance_summary.h"
#include "protocol/controller_methods.h"
#include "protocol/storage_methods.h"
#include "storage/fragment_file.h"

namespace quorumfs {

MaintenanceFixture::MaintenanceFixture(uint64_t seed) : simulator_(seed) {
  set_log_level(LogLevel::kError);
  options_.partition_count = kPartitionCount;
}

void MaintenanceFixture::start_cluster(int storage_node_count, bool separate_roles) {
  options_.metadata_node_count =
      separate_roles ? std::max(options_.metadata_node_count, kMetadataNodeCount) : 0;
  options_.node_count = options_.metadata_node_count + storage_node_count;
  cluster_.emplace(simulator_, options_);
  for (int i = 0; i < options_.node_count; ++i) {
    node_ids_.push_back(cluster_->find_node(i)->get_node_id());
  }
  administrator_ = cluster_->connect_client("administrator");
  group_client_.emplace(administrator_->get_rpc_client(), get_view());
  writer_ = cluster_->connect_client("writer");
  simulator_.run_for(2s);
}

void MaintenanceFixture::shorten_reclamation_delays() {
  options_.node.controller.epoch_interval = 10s;
  MaintenanceOptions& maintenance = options_.node.maintenance;
  maintenance.check_interval = 1s;
  maintenance.commit_grace_period = 3s;
  maintenance.reclamation_interval = 1s;
  maintenance.compaction_delay = 2s;
}

bool MaintenanceFixture::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const Deadline deadline = simulator_.get_time() + timeout;
  while (!predicate()) {
    if (simulator_.get_time() >= deadline) return false;
    simulator_.run_for(1s);
  }
  return true;
}

std::string MaintenanceFixture::make_random_bytes(size_t length) {
  std::string bytes(length, 0);
  for (char& byte : bytes) byte = static_cast<char>(simulator_.get_random_engine()());
  return bytes;
}

FileHandle MaintenanceFixture::create_file(const std::string& name) {
  ExpectedFile& file = files_[name];
  file.directory_id =
      get_value(run_as_writer(writer_->create_directory(kRootInodeId, name))).handle.inode_id;
  file.handle = get_value(run_as_writer(writer_->create_file(file.directory_id, "data",
                                                             CreateMode::kExclusive)))
                    .handle;
  return file.handle;
}

void MaintenanceFixture::write_file(const std::string& name, uint64_t offset, size_t length) {
  if (!files_.contains(name)) create_file(name);
  ExpectedFile& file = files_.at(name);
  const std::string data = make_random_bytes(length);
  get_value(run_as_writer(writer_->write_file(file.handle, offset, Buffer::copy_from(data))));
  file.contents.resize(std::max(file.contents.size(), offset + length));
  file.contents.replace(offset, length, data);
}

void MaintenanceFixture::append_to_file(const std::string& name, size_t length, int write_count) {
  for (int i = 0; i < write_count; ++i) {
    write_file(name, files_.contains(name) ? files_.at(name).contents.size() : 0, length);
  }
}

void MaintenanceFixture::remove_file(const std::string& name) {
  get_value(run_as_writer(writer_->remove_file(files_.at(name).directory_id, "data")));
  files_.erase(name);
}

testing::AssertionResult MaintenanceFixture::are_files_intact() {
  const std::unique_ptr<Client> reader = cluster_->connect_client("reader");
  for (const auto& [name, file] : files_) {
    const Result<Buffer> data = simulator_.run_task(
        simulator_.get_host("reader"), reader->read_file(file.handle, 0, file.contents.size() + 1));
    if (!data) return testing::AssertionFailure() << name << ": " << format_error(data.error());
    if (data->get_view() != file.contents) return testing::AssertionFailure() << name << " differs";
  }
  return testing::AssertionSuccess();
}

FileInspection MaintenanceFixture::get_inspection(const std::string& name) {
  return get_value(run_as_administrator(inspect_file(
      administrator_->get_rpc_client(), *group_client_, get_view(), files_.at(name).handle)));
}

std::vector<int> MaintenanceFixture::get_shard_nodes(const std::string& name) {
  const FileInspection inspection = get_inspection(name);
  std::vector<int> indexes(kShardCount);
  for (const FragmentState& fragment :
       inspection.segments.at(inspection.extents.at(0).segment_id()).snapshot.get_fragments()) {
    indexes[fragment.location.shard_index()] =
        std::ranges::find(node_ids_, fragment.location.node_id()) - node_ids_.begin();
  }
  return indexes;
}

Result<void> MaintenanceFixture::wait_for_backfill(Duration timeout) {
  return run_as_administrator(
      quorumfs::wait_for_backfill(*group_client_, get_view(), simulator_.get_time() + timeout));
}

Result<ReclamationSummary> MaintenanceFixture::run_reclamation() {
  return run_as_administrator(quorumfs::run_reclamation(*group_client_, get_view()));
}

ConsistencyReport MaintenanceFixture::check_consistency() {
  return get_value(run_as_administrator(
      quorumfs::check_consistency(administrator_->get_rpc_client(), *group_client_, get_view())));
}

proto::MaintenanceStatus MaintenanceFixture::get_status() {
  return run_as_administrator(collect_maintenance_summary(*group_client_, get_view(), {},
                                                          simulator_.get_time() + 5s))
      .total;
}

double MaintenanceFixture::get_metric(const std::string& name) {
  return cluster_->sum_metric(name);
}

uint64_t MaintenanceFixture::get_stored_bytes() {
  RpcClient& rpc_client = administrator_->get_rpc_client();
  uint64_t stored_bytes = 0;
  for (int i = options_.metadata_node_count; i < cluster_->get_node_count(); ++i) {
    if (cluster_->find_node(i) == nullptr) continue;
    const Peer peer = get_view().find_peer(get_node_id(i)).value();
    const Deadline deadline = simulator_.get_time() + 10s;
    proto::GetDurableRangesRequest request;
    for (PartitionId owner = 0; owner < options_.partition_count; ++owner) {
      proto::ListFragmentsRequest list_request;
      list_request.set_owner_partition(owner);
      list_request.set_limit(1024);
      request.mutable_fragments()->MergeFrom(
          get_value(
              run_as_administrator(rpc_client.call(peer, kListFragments, list_request, deadline)))
              .fragments());
    }
    const auto response = get_value(
        run_as_administrator(rpc_client.call(peer, kGetDurableRanges, request, deadline)));
    for (const proto::RangeList& ranges : response.ranges()) {
      stored_bytes += get_value(RangeSet::from_proto(ranges)).get_total_length();
    }
  }
  return stored_bytes;
}

void MaintenanceFixture::crash_nodes(const std::vector<int>& indexes) {
  for (const int index : indexes) cluster_->crash_node(index);
}

void MaintenanceFixture::start_nodes(const std::vector<int>& indexes) {
  for (const int index : indexes) {
    get_value(cluster_->start_node(index));
    node_ids_[index] = cluster_->find_node(index)->get_node_id();
  }
}

void MaintenanceFixture::add_nodes(int count) {
  for (int i = 0; i < count; ++i) {
    node_ids_.push_back(cluster_->find_node(cluster_->add_node())->get_node_id());
  }
  simulator_.run_for(5s);
}

std::set<int> MaintenanceFixture::find_used_disks(int index) {
  std::set<int> disk_indexes;
  for (int i = 0; i < options_.disks_per_node; ++i) {
    Disk& disk = cluster_->get_host(index).get_disk(i);
    for (const PartitionId owner : get_value(list_fragment_directories(disk))) {
      if (!get_value(list_fragment_files(disk, owner)).empty()) disk_indexes.insert(i);
    }
  }
  return disk_indexes;
}

void MaintenanceFixture::start_drain(int index) {
  proto::DrainNodeRequest request;
  request.set_node_id(get_node_id(index));
  request.set_is_draining(true);
  call_group(kControllerGroupId, kDrainNode, request);
}

uint64_t MaintenanceFixture::count_segments(int index) {
  return get_value(run_as_administrator(count_node_segments(
      *group_client_, options_.partition_count, get_node_id(index), simulator_.get_time() + 10s)));
}

void MaintenanceFixture::create_backup() {
  proto::RetainDataRequest request;
  request.set_duration_seconds(24h / 1s);
  call_group(kControllerGroupId, kRetainData, request);
  for (const auto& [name, file] : files_) {
    backed_up_files_.push_back({name, file.contents, get_inspection(name).extents});
  }
}

void MaintenanceFixture::release_backups() {
  call_group(kControllerGroupId, kRetainData);
  backed_up_files_.clear();
}

testing::AssertionResult MaintenanceFixture::are_backups_intact() {
  Runtime& runtime = simulator_.get_host("administrator");
  RemoteSegmentDirectory directory(runtime, *group_client_, get_view());
  DataPath data_path(runtime, administrator_->get_rpc_client(), get_view(), directory, {});
  for (const auto& [name, contents, extents] : backed_up_files_) {
    const Result<Buffer> data = run_as_administrator(data_path.read_data(
        extents, 0, contents.size(), simulator_.get_time() + 10s, ReadMode::kUncached));
    if (!data) return testing::AssertionFailure() << name << ": " << format_error(data.error());
    if (data->get_view() != contents) return testing::AssertionFailure() << name << " differs";
  }
  return testing::AssertionSuccess();
}

int MaintenanceFixture::get_leader_index(GroupId group_id) {
  int leader_index = -1;
  const auto has_leader = [&] {
    for (int i = 0; i < cluster_->get_node_count(); ++i) {
      GroupHost* host =
          cluster_->find_node(i) ? cluster_->find_node(i)->find_group_host() : nullptr;
      const auto replica = host != nullptr ? host->find_replica(group_id) : nullptr;
      if (replica != nullptr && replica->is_leader()) leader_index = i;
    }
    return leader_index >= 0;
  };
  if (!wait_until(has_leader, 30s)) throw std::runtime_error("the group has no leader");
  return leader_index;
}

}  // namespace quorumfs
