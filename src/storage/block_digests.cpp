#include "storage/block_digests.h"

#include <algorithm>

#include "common/log.h"
#include "protocol/storage_methods.h"
#include "storage/fragment_fetch.h"

namespace quorumfs {
namespace {

static_assert(kBlockLength <= kDigestInputLength);

size_t get_digests_length(const RangeSet& ranges) {
  return get_overlapping_blocks(ranges).get_total_length() / kBlockLength * kDigestLength;
}

}  // namespace

Buffer compute_block_digests(const RangeSet& ranges, std::string_view bytes, uint8_t multiplier) {
  const LinearDigest digest(multiplier);
  Buffer digests = Buffer::allocate(get_digests_length(ranges));
  char* output = digests.get_mutable_data();
  for (const Range& block : list_blocks(get_overlapping_blocks(ranges))) {
    std::array<char, kDigestInputLength> input{};
    for (const Range& range : ranges.get_intersection(block)) {
      bytes.remove_prefix(bytes.copy(&input[range.begin - block.begin], range.get_length()));
    }
    digest.compute_digest(input, output);
    output += kDigestLength;
  }
  return digests;
}

prometheus::Counter& get_parity_mismatch_counter(Metrics& metrics) {
  return metrics.get_counter("storage_parity_mismatches_total",
                             "Comparisons in which shards with valid checksums were no codeword.");
}

ParityComparison::ParityComparison(RpcClient& client, ClusterView& view, SegmentId segment_id,
                                   RangeSet ranges)
    : client_(client),
      view_(view),
      segment_id_(segment_id),
      ranges_(std::move(ranges)),
      multiplier_(kMinDigestMultiplier + client.get_runtime().get_random_below(
                                             kMaxDigestMultiplier - kMinDigestMultiplier + 1)) {}

void ParityComparison::add_shard(const proto::FragmentLocation& location, std::string_view bytes) {
  add_digests(location, compute_block_digests(ranges_, bytes, multiplier_));
}

Task<Result<void>> ParityComparison::fetch_digests(proto::FragmentLocation location,
                                                   Deadline deadline) {
  proto::GetBlockDigestsRequest request;
  *request.mutable_read() = make_read_request(segment_id_, location.shard_index(), ranges_);
  request.set_multiplier(multiplier_);
  QFS_CO_ASSIGN_OR_RETURN(
      Buffer digests,
      co_await fetch_fragment_payload(client_, view_, location.node_id(), kGetBlockDigests,
                                      std::move(request), get_digests_length(ranges_), deadline));
  add_digests(location, std::move(digests));
  co_return Result<void>();
}

void ParityComparison::add_digests(const proto::FragmentLocation& location, Buffer digests) {
  const auto has_same_index = [&](const Shard& shard) {
    return shard.location.shard_index() == location.shard_index();
  };
  if (std::ranges::none_of(shards_, has_same_index)) {
    shards_.push_back({location, std::move(digests)});
  }
}

std::vector<ShardView> ParityComparison::get_digest_views(size_t offset, size_t length) const {
  std::vector<ShardView> views;
  views.reserve(shards_.size());
  for (const Shard& shard : shards_) {
    views.push_back({static_cast<int>(shard.location.shard_index()),
                     shard.digests.get_view().substr(offset, length)});
  }
  return views;
}

std::optional<ParityMismatch> ParityComparison::find_mismatch() const {
  QFS_CHECK(has_redundant_shard());
  if (is_codeword(get_digest_views(0, get_digests_length(ranges_)))) return std::nullopt;
  for (size_t block_index = 0;; ++block_index) {
    const auto views = get_digest_views(block_index * kDigestLength, kDigestLength);
    if (is_codeword(views)) continue;
    const ParityMismatch mismatch{list_blocks(get_overlapping_blocks(ranges_))[block_index].begin,
                                  find_inconsistent_shard(views)};
    report_mismatch(mismatch);
    return mismatch;
  }
}

void ParityComparison::report_mismatch(const ParityMismatch& mismatch) const {
  std::string cause = "no single shard explains it";
  for (const auto& [location, digests] : shards_) {
    if (mismatch.shard_index != static_cast<int>(location.shard_index())) continue;
    const proto::NodeRecord* node = view_.find_node(location.node_id());
    cause = fmt::format("shard {} on {} differs from the others", location.shard_index(),
                        node != nullptr ? node->name() : "a removed node");
  }
  QFS_LOG_ERROR("segment_id={:016x}: {} shards fail the parity check at offset {}: {}", segment_id_,
                shards_.size(), mismatch.block_offset, cause);
  get_parity_mismatch_counter(client_.get_runtime().get_metrics()).Increment();
}

}  // namespace quorumfs
