#include <gtest/gtest.h>

#include "common/checksum.h"
#include "erasure/lease_header.h"
#include "unit/storage/storage_cluster.h"

namespace quorumfs {
namespace {

class FenceTest : public testing::Test, public StorageCluster {
 protected:
  static constexpr uint64_t kLeaseId = 0x1122'3344'5566'7788;

  void SetUp() override { get_value(start_node()); }

  // Returns the serialized token.
  Task<std::string> write_shard(uint64_t offset, Buffer bytes = Buffer::copy_from("shard")) {
    proto::WriteShardRequest request;
    request.set_segment_id(kKey.segment_id);
    request.set_shard_index(kKey.shard_index);
    request.set_offset(offset);
    request.set_checksum(compute_crc32c(bytes.get_view()));
    co_return get_value(co_await rpc_client.call_with_payload(get_client().peer, kWriteShard,
                                                              request, bytes,
                                                              get_client().get_deadline()))
        .message.SerializeAsString();
  }

  proto::FenceFragmentResponse fence_fragment(uint64_t start_offset = 0) {
    proto::FenceFragmentRequest request;
    request.set_segment_id(kKey.segment_id);
    request.set_shard_index(kKey.shard_index);
    request.set_lease_id(kLeaseId);
    request.set_start_offset(start_offset);
    const auto send_request = [&]() -> Task<Result<proto::FenceFragmentResponse>> {
      co_return co_await rpc_client.call(get_client().peer, kFenceFragment, request,
                                         get_client().get_deadline());
    };
    return get_value(run(send_request()));
  }
};

TEST_F(FenceTest, TokenChangesAtFenceAndDoesNotReturnAfterRestart) {
  const std::string token = run(write_shard(0));
  EXPECT_EQ(run(write_shard(10)), token);
  fence_fragment();
  EXPECT_NE(run(write_shard(20)), token);
  restart_after_power_loss();
  simulator.run_for(1s);
  EXPECT_NE(run(write_shard(30)), token);
}

TEST_F(FenceTest, ShardThatIsSyncedAfterTheFenceGetsTheNewToken) {
  const std::string token = run(write_shard(0));
  get_disk().set_injected_delay(200ms);
  std::optional<std::string> late_token;
  TaskScope scope(client_host);
  scope.spawn(detail::store_result(write_shard(10), late_token));
  simulator.run_for(50ms);
  EXPECT_TRUE(fence_fragment(10).durable_ranges().bounds().empty());
  simulator.run_for(2s);
  EXPECT_NE(late_token.value_or(token), token);
}

TEST_F(FenceTest, DroppedBlockChangesIncarnation) {
  const Range range{0, 4 * kBlockLength};
  get_value(write(range));
  wait_for_checkpoint();
  const uint64_t incarnation = fence_fragment().incarnation();
  EXPECT_EQ(fence_fragment().incarnation(), incarnation);
  get_disk().flip_random_bit("storage/fragments");
  EXPECT_TRUE(is_error(read(range), ErrorCode::kCorruption));
  EXPECT_NE(fence_fragment().incarnation(), incarnation);
}

TEST_F(FenceTest, DeletedFragmentChangesIncarnation) {
  run(write_shard(0));
  const uint64_t incarnation = fence_fragment().incarnation();
  proto::DeleteFragmentsRequest request;
  proto::FragmentId& fragment = *request.add_fragments();
  fragment.set_segment_id(kKey.segment_id);
  fragment.set_shard_index(kKey.shard_index);
  const auto send_request = [&]() -> Task<Result<proto::Empty>> {
    co_return co_await rpc_client.call(get_client().peer, kDeleteFragments, request,
                                       get_client().get_deadline());
  };
  get_value(run(send_request()));
  EXPECT_NE(fence_fragment().incarnation(), incarnation);
}

TEST_F(FenceTest, HeaderIsFoundOnceWhereverTheScanIsDivided) {
  const LeaseHeader header{kLeaseId, 500, 100, kKey.segment_id, (1 << 20) + 1};
  std::string bytes(header.fragment_offset, 'x');
  bytes += encode_lease_header(header).get_view();
  run(write_shard(0, Buffer::copy_from(bytes)));
  for (uint64_t start_offset = 0; start_offset < kLeaseHeaderShardLength; ++start_offset) {
    const proto::FenceFragmentResponse response = fence_fragment(start_offset);
    ASSERT_EQ(response.extents_size(), 1) << start_offset;
    EXPECT_EQ(response.extents(0).file_offset(), header.file_offset);
    EXPECT_EQ(response.extents(0).fragment_offset(),
              header.fragment_offset + kLeaseHeaderShardLength);
  }
}

TEST_F(FenceTest, ScanOfManyRangesOnASlowDiskFindsEveryHeaderInTime) {
  constexpr int kRangeCount = 500;
  constexpr uint64_t kRangeSpacing = 1000;
  for (uint64_t i = 0; i < kRangeCount; ++i) {
    const LeaseHeader header{kLeaseId, i, 1, kKey.segment_id, i * kRangeSpacing};
    run(write_shard(header.fragment_offset,
                    encode_lease_header(header).get_slice(0, kLeaseHeaderShardLength)));
  }
  wait_for_checkpoint();
  get_disk().set_injected_delay(100ms);
  const TimePoint start_time = simulator.get_time();
  const proto::FenceFragmentResponse response = fence_fragment();
  // The timeout of the first attempt of a lease recovery.
  EXPECT_LT(simulator.get_time() - start_time, 250ms);
  ASSERT_EQ(response.extents_size(), kRangeCount);
  for (int i = 0; i < kRangeCount; ++i) EXPECT_EQ(response.extents(i).file_offset(), i);
}

}  // namespace
}  // namespace quorumfs
