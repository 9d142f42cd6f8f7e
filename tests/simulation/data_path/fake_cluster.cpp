#include "simulation/data_path/fake_cluster.h"

#include "common/log.h"
#include "protocol/storage_methods.h"
#include "support/result_assertions.h"

namespace quorumfs {

FakeStorageNode::FakeStorageNode(SimulatedHost& host, NodeId node_id)
    : host(host), node_id(node_id) {
  start();
}

void FakeStorageNode::start() {
  server_ = std::make_unique<RpcServer>(host, host.get_network(), node_id);
  server_->register_handler(kWriteShard, [this](auto request, RequestContext context) {
    return handle_write(std::move(request), std::move(context));
  });
  server_->register_handler(kReadFragment, [this](auto request, RequestContext context) {
    return handle_read(std::move(request), std::move(context));
  });
  read_scheduler_.register_acknowledgement_handler(*server_);
  get_value(server_->listen(host.get_name() + ":1"));
  QFS_CHECK(server_->listen_for_datagrams(host.get_name() + ":1").has_value());
}

Task<Result<proto::Empty>> FakeStorageNode::handle_write(proto::WriteShardRequest request,
                                                         RequestContext context) {
  const Buffer& payload = context.payload;
  ++(payload.empty() ? probe_count : write_request_count);
  if (hung_segment_ids.contains(request.segment_id()) ||
      (ignores_connections && context.connection_id != 0)) {
    co_await host.sleep_for(24h);
  }
  if (write_error && !(write_error == ErrorCode::kNoSpace && request.may_use_reserve())) {
    co_return make_error(*write_error, "injected");
  }
  queue_end_time_ =
      std::max(queue_end_time_, host.get_time()) + payload.size() * write_time_per_byte;
  co_await host.sleep_until(queue_end_time_ + disk_delay);
  if (payload.empty()) co_return proto::Empty();
  Fragment& fragment = fragments[{request.segment_id(), request.shard_index()}];
  const Range range{request.offset(), request.offset() + payload.size()};
  if (!fragment.durable_ranges.get_intersection(range).empty()) {
    EXPECT_EQ(fragment.bytes.substr(range.begin, payload.size()), payload.get_view())
        << "two values at offset " << range.begin;
  }
  fragment.bytes.resize(std::max(fragment.bytes.size(), range.end));
  fragment.bytes.replace(range.begin, payload.size(), payload.get_view());
  fragment.durable_ranges.add(range);
  co_return proto::Empty();
}

Task<Result<ReadScheduler::Response>> FakeStorageNode::handle_read(
    proto::ReadFragmentRequest request, RequestContext context) {
  ++read_request_count;
  if (!has_flow_control) request.clear_accepts_flow_control();
  const RangeSet ranges = get_value(RangeSet::from_proto(request.ranges()));
  co_return co_await read_scheduler_.serve_read(
      request, context.connection_id, ranges.get_total_length(), read_ranges(request, ranges));
}

Task<Result<Buffer>> FakeStorageNode::read_ranges(const proto::ReadFragmentRequest& request,
                                                  RangeSet ranges) {
  co_await host.sleep_for(hung_segment_ids.contains(request.segment_id()) ? 24h : disk_delay);
  const Fragment& fragment = fragments[{request.segment_id(), request.shard_index()}];
  std::string bytes;
  for (const Range range : ranges) {
    if (!fragment.durable_ranges.contains(range)) {
      co_return make_error(ErrorCode::kRangeMissing, "offset {}", range.begin);
    }
    bytes.append(fragment.bytes, range.begin, range.get_length());
  }
  read_bytes += bytes.size();
  co_return Buffer::copy_from(bytes);
}

Task<Result<SegmentId>> FakeSegmentDirectory::open_segment(SegmentNodes nodes, Epoch min_epoch,
                                                           Deadline) {
  co_await Runtime::get_current().sleep_for(latency);
  if (!is_available) co_return make_error(ErrorCode::kUnavailable, "injected");
  EXPECT_EQ(std::set(nodes.begin(), nodes.end()).size(), kShardCount);
  ++open_count;
  const SegmentId segment_id = make_segment_id(open_count % 2, min_epoch, open_count);
  for (int i = 0; i < kShardCount; ++i) {
    proto::FragmentLocation& location = *layouts[segment_id].add_locations();
    location.set_shard_index(i);
    location.set_node_id(nodes[i]);
  }
  co_return segment_id;
}

Task<Result<std::vector<proto::SegmentLayout>>> FakeSegmentDirectory::fetch_layouts(
    std::vector<SegmentId> segment_ids, Deadline) {
  ++fetch_count;
  co_await Runtime::get_current().sleep_for(latency);
  std::vector<proto::SegmentLayout> response;
  for (const SegmentId segment_id : segment_ids) {
    EXPECT_EQ(get_segment_owner(segment_id), get_segment_owner(segment_ids.front()));
    response.push_back(layouts.contains(segment_id) ? layouts[segment_id] : proto::SegmentLayout());
  }
  co_return response;
}

Task<Result<proto::WriteAdmission>> FakeSegmentDirectory::fetch_write_admission(PartitionId,
                                                                                Deadline) {
  ++admission_request_count;
  co_return admission;
}

FakeCluster::FakeCluster(int node_count, const DataPathOptions& options, uint64_t seed)
    : simulator(seed),
      client_host(simulator.get_host("client")),
      options(options),
      rpc_client(client_host, client_host.get_network()) {
  set_log_level(LogLevel::kError);
  map.set_epoch(1);
  for (int i = 0; i < node_count; ++i) {
    const std::string name = fmt::format("node{}", i);
    nodes.push_back(std::make_unique<FakeStorageNode>(simulator.get_host(name), i + 1));
    proto::NodeRecord& record = *map.add_nodes();
    record.set_node_id(i + 1);
    record.set_address(name + ":1");
    record.set_has_storage_role(true);
  }
  publish_map();
  restart_client();
}

void FakeCluster::restart_client() {
  data_path = std::make_unique<DataPath>(client_host, rpc_client, view, directory, options);
}

void FakeCluster::publish_map() {
  map.set_version(map.version() + 1);
  view.update_map(map);
}

std::string FakeCluster::generate_data(size_t length) {
  std::string data(length + sizeof(uint64_t), 0);
  for (size_t i = 0; i < length; i += sizeof(uint64_t)) {
    const uint64_t word = simulator.get_random_engine()();
    std::memcpy(&data[i], &word, sizeof word);
  }
  data.resize(length);
  return data;
}

Task<Result<void>> FakeCluster::write_through_window(WriteWindow& window, Buffer data) {
  const Deadline deadline = simulator.get_time() + kWriteTimeout;
  WriteWindow::Permit permit(window, data.size() + (16 << 10));
  QFS_CO_RETURN_IF_ERROR(co_await permit.wait_for_admission(deadline));
  const Result<Extents> extents = co_await data_path->write_data(data, deadline);
  if (extents) permit.record_success();
  co_return extents.map([](const Extents&) {});
}

Result<Extents> FakeCluster::write_data(std::string_view data, WriteMode mode) {
  const TimePoint start_time = simulator.get_time();
  Result<Extents> result = simulator.run_task(
      client_host,
      data_path->write_data(Buffer::copy_from(data), start_time + kWriteTimeout, mode));
  last_latency = simulator.get_time() - start_time;
  EXPECT_LE(last_latency, kWriteTimeout);
  for (const proto::Extent& extent : result.value_or(Extents())) {
    EXPECT_GE(count_durable_shards(extent), kWriteQuorum) << "P1";
  }
  return result;
}

Result<std::string> FakeCluster::read_range(const Extents& extents, uint64_t offset,
                                            uint64_t length, ReadMode mode) {
  const TimePoint start_time = simulator.get_time();
  const Result<Buffer> result = simulator.run_task(
      client_host, data_path->read_data(extents, offset, length, start_time + kReadTimeout, mode));
  last_latency = simulator.get_time() - start_time;
  return result.map([](const Buffer& bytes) { return std::string(bytes.get_view()); });
}

Result<std::string> FakeCluster::read_data(const Extents& extents, ReadMode mode) {
  return read_range(extents, 0, extents.back().file_offset() + extents.back().length(), mode);
}

proto::Extent FakeCluster::warm_up(size_t length) {
  const Extents extents = get_value(write_data(generate_data(length)));
  simulator.run_for(100ms);
  return extents.front();
}

FakeStorageNode& FakeCluster::get_holder(SegmentId segment_id, int shard_index) {
  return *nodes[directory.layouts.at(segment_id).locations(shard_index).node_id() - 1];
}

int FakeCluster::count_durable_shards(const proto::Extent& extent) {
  const Range range{extent.fragment_offset(),
                    extent.fragment_offset() + get_shard_length(extent.stripe_length())};
  int count = 0;
  for (int i = 0; i < kShardCount; ++i) {
    count += get_fragment(extent.segment_id(), i).durable_ranges.contains(range) ? 1 : 0;
  }
  return count;
}

uint64_t FakeCluster::sum_over_nodes(uint64_t FakeStorageNode::* counter) const {
  uint64_t sum = 0;
  for (const auto& node : nodes) sum += (*node).*counter;
  return sum;
}

}  // namespace quorumfs
