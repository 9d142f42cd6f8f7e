#include "storage_cluster.h"

#include <array>

#include "common/checksum.h"
#include "erasure/reed_solomon.h"

namespace quorumfs {
namespace {

constexpr int kMaxNodeCount = 16;

std::string get_host_name(int node_index) { return fmt::format("node{}", node_index); }
std::string get_address(int node_index) { return get_host_name(node_index) + ":7000"; }

template <typename Message>
Message make_message(FragmentKey key) {
  Message message;
  message.set_segment_id(key.segment_id);
  message.set_shard_index(key.shard_index);
  return message;
}

}  // namespace

Buffer get_expected_bytes(FragmentKey key, Range range) {
  if (key.shard_index >= kDataShardCount) {
    std::array<Buffer, kDataShardCount> shards;
    std::vector<ShardView> views;
    for (uint8_t i = 0; i < kDataShardCount; ++i) {
      shards[i] = get_expected_bytes({key.segment_id, i}, range);
      views.push_back({i, shards[i].get_view()});
    }
    return rebuild_shard(views, key.shard_index);
  }
  Buffer bytes = Buffer::allocate(range.get_length());
  const uint64_t salt = key.segment_id * 7919 + key.shard_index * 104729;
  for (uint64_t offset = range.begin; offset < range.end; ++offset) {
    const uint64_t hash = (offset + salt) * (offset + 1) * 0x9e3779b97f4a7c15;
    bytes.get_mutable_data()[offset - range.begin] = static_cast<char>(hash >> 56);
  }
  return bytes;
}

RangeSet make_range_set(std::initializer_list<Range> ranges) {
  RangeSet set;
  for (const Range& range : ranges) set.add(range);
  return set;
}

void PrintTo(const RangeSet& ranges, std::ostream* stream) {
  for (const Range& range : ranges) *stream << "[" << range.begin << ", " << range.end << ")";
}

Task<Result<proto::Empty>> StorageClient::write(FragmentKey key, uint64_t offset, Buffer bytes,
                                                bool may_use_reserve) {
  auto request = make_message<proto::WriteShardRequest>(key);
  request.set_offset(offset);
  request.set_may_use_reserve(may_use_reserve);
  request.set_checksum(compute_crc32c(bytes.get_view()));
  QFS_CO_RETURN_IF_ERROR(
      co_await client.call_with_payload(peer, kWriteShard, request, bytes, get_deadline()));
  co_return proto::Empty();
}

Task<Result<void>> StorageClient::read_and_verify(FragmentKey key, RangeSet ranges) {
  auto request = make_message<proto::ReadFragmentRequest>(key);
  *request.mutable_ranges() = ranges.to_proto();
  QFS_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await client.call_with_payload(peer, kReadFragment, request, {}, get_deadline()));
  std::string expected_bytes;
  for (const Range& range : ranges) expected_bytes += get_expected_bytes(key, range).get_view();
  EXPECT_TRUE(response.payload.get_view() == expected_bytes)
      << "wrong bytes in " << format_fragment_key(key) << testing::PrintToString(ranges);
  co_return Result<void>();
}

Task<Result<RangeSet>> StorageClient::get_durable_ranges(FragmentKey key) {
  proto::GetDurableRangesRequest request;
  *request.add_fragments() = make_message<proto::FragmentId>(key);
  QFS_CO_ASSIGN_OR_RETURN(const auto response,
                          co_await client.call(peer, kGetDurableRanges, request, get_deadline()));
  co_return RangeSet::from_proto(response.ranges(0));
}

Task<Result<proto::Empty>> StorageClient::delete_fragment(FragmentKey key) {
  proto::DeleteFragmentsRequest request;
  *request.add_fragments() = make_message<proto::FragmentId>(key);
  return client.call(peer, kDeleteFragments, request, get_deadline());
}

Task<Result<std::vector<FragmentKey>>> StorageClient::list_fragments(PartitionId owner,
                                                                     uint32_t limit) {
  std::vector<FragmentKey> keys;
  proto::ListFragmentsRequest request;
  request.set_owner_partition(owner);
  request.set_limit(limit);
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(const auto page,
                            co_await client.call(peer, kListFragments, request, get_deadline()));
    for (const proto::FragmentId& fragment : page.fragments()) {
      keys.push_back({fragment.segment_id(), static_cast<uint8_t>(fragment.shard_index())});
    }
    if (!page.has_more()) co_return keys;
    request.set_start_segment_id(keys.back().segment_id + 1);
  }
}

StorageCluster::StorageCluster(uint64_t seed) : simulator(seed) {
  proto::ClusterMap map;
  map.set_version(1);
  for (int i = 0; i < kMaxNodeCount; ++i) {
    proto::NodeRecord& node = *map.add_nodes();
    node.set_node_id(get_node_id(i));
    node.set_address(get_address(i));
  }
  view_.update_map(std::move(map));
}

Result<void> StorageCluster::start_node(int node_index) {
  stop_node(node_index);
  // Lets clients notice that their connections are closed, and their reconnection delay pass.
  simulator.run_for(100ms);
  SimulatedHost& host = get_host(node_index);
  auto process =
      std::make_unique<StorageProcess>(host, host.get_network(), get_node_id(node_index));
  std::vector<Disk*> disks;
  disks.reserve(disk_indexes.size());
  for (const int disk_index : disk_indexes) disks.push_back(&host.get_disk(disk_index));
  QFS_ASSIGN_OR_RETURN(process->service,
                       StorageService::open(host, process->server, process->client, view_,
                                            get_node_id(node_index), disks, options));
  process->service->set_damage_handler(
      [this](SegmentId id, bool) { damaged_segments.push_back(id); });
  QFS_RETURN_IF_ERROR(process->server.listen(get_address(node_index)));
  processes_[node_index] = std::move(process);
  return {};
}

void StorageCluster::restart_after_power_loss(int node_index) {
  stop_node(node_index);
  for (const int disk_index : disk_indexes) get_host(node_index).get_disk(disk_index).lose_power();
  get_value(start_node(node_index));
}

void StorageCluster::set_cluster_version(FeatureVersion version) {
  proto::ClusterMap map = *view_.get_map();
  map.set_version(map.version() + 1);
  map.set_cluster_version(version);
  view_.update_map(std::move(map));
}

SimulatedHost& StorageCluster::get_host(int node_index) {
  return simulator.get_host(get_host_name(node_index));
}

StorageClient& StorageCluster::get_client(int node_index) {
  return clients_
      .try_emplace(node_index,
                   StorageClient{rpc_client, {get_address(node_index), get_node_id(node_index)}})
      .first->second;
}

StorageStatus StorageCluster::get_status(int node_index) {
  return processes_.at(node_index)->service->get_status();
}

double StorageCluster::get_metric(const std::string& name, int node_index) {
  return get_host(node_index).get_metrics().get_values().at(name);
}

Result<proto::Empty> StorageCluster::write(Range range, FragmentKey key) {
  return run(get_client().write(key, range));
}

Result<void> StorageCluster::read(Range range, FragmentKey key) {
  return run(get_client().read_and_verify(key, RangeSet(range)));
}

RangeSet StorageCluster::get_durable_ranges(FragmentKey key) {
  return get_value(run(get_client().get_durable_ranges(key)));
}

}  // namespace quorumfs
