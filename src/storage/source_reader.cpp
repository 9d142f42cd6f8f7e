#include "storage/source_reader.h"

#include <algorithm>
#include <bitset>

#include "erasure/reed_solomon.h"
#include "protocol/storage_methods.h"
#include "storage/block_digests.h"
#include "storage/fragment_fetch.h"

namespace quorumfs {
namespace {

// A read without a response for this long no longer counts, so another source is added.
constexpr Duration kHedgeDelay = 250ms;

using ShardSet = std::bitset<kShardCount>;

bool is_sufficient(ShardSet shards, FragmentKey target) {
  return shards[target.shard_index] || shards.count() >= kDataShardCount;
}

// Keeps the order among the moved sources, and among the others.
void move_to_end(std::vector<proto::FragmentLocation>& sources,
                 const std::function<bool(size_t source_index)>& is_moved) {
  std::vector<proto::FragmentLocation> reordered;
  for (const bool select_moved : {false, true}) {
    for (size_t i = 0; i < sources.size(); ++i) {
      if (is_moved(i) == select_moved) reordered.push_back(sources[i]);
    }
  }
  sources = std::move(reordered);
}

}  // namespace

prometheus::Counter& get_unverified_bytes_counter(Metrics& metrics) {
  return metrics.get_counter("storage_unverified_rebuilt_bytes_total",
                             "Bytes that were decoded while only ten sources answered.");
}

// The reads for one set of ranges.
class SourceReader::Attempt {
 public:
  Attempt(SourceReader& reader, const RangeSet& ranges, ShardSet excluded_shards, Deadline deadline)
      : reader_(reader),
        runtime_(reader.client_.get_runtime()),
        ranges_(ranges),
        deadline_(deadline),
        reads_(reader.sources_.size()),
        comparison_(reader.client_, reader.view_, reader.target_.segment_id, ranges),
        tasks_(runtime_) {
    for (size_t i = 0; i < reads_.size(); ++i) {
      if (excluded_shards[reader.sources_[i].shard_index()]) reads_[i].state = State::kFailed;
    }
  }

  Task<Result<std::vector<DataPiece>>> run() {
    while (!is_sufficient(get_shards({State::kSucceeded}), reader_.target_)) {
      start_missing_reads();
      if (!is_sufficient(get_shards({State::kSucceeded, State::kRunning, State::kSlow}),
                         reader_.target_)) {
        co_return make_error(is_range_missing_ ? ErrorCode::kRangeMissing : ErrorCode::kUnavailable,
                             "too few sources for fragment {}; the last error was {}",
                             format_fragment_key(reader_.target_), format_error(last_error_));
      }
      if (co_await progress_.wait(runtime_.get_time() + kHedgeDelay)) continue;
      mark_running_reads_slow();
    }
    tasks_.cancel_all();
    std::vector<DataPiece> pieces = split_into_pieces(ranges_, decode_target());
    if (!is_copy()) co_await collect_digests();
    co_return pieces;
  }

  bool is_copy() const { return get_shards({State::kSucceeded})[reader_.target_.shard_index]; }
  const ParityComparison& get_comparison() const { return comparison_; }

  bool is_source_slow_or_failed(size_t source_index) const {
    return reads_[source_index].state == State::kSlow ||
           reads_[source_index].state == State::kFailed;
  }

 private:
  enum class State { kUnused, kRunning, kSlow, kSucceeded, kCompared, kFailed };

  struct Read {
    State state = State::kUnused;
    Buffer bytes;
  };

  ShardSet get_shards(std::initializer_list<State> states) const {
    ShardSet shards;
    for (size_t i = 0; i < reads_.size(); ++i) {
      if (std::ranges::count(states, reads_[i].state) > 0) {
        shards.set(reader_.sources_[i].shard_index());
      }
    }
    return shards;
  }

  void start_missing_reads() {
    ShardSet expected_shards = get_shards({State::kSucceeded, State::kRunning});
    for (size_t i = 0; i < reads_.size() && !is_sufficient(expected_shards, reader_.target_); ++i) {
      const uint32_t shard_index = reader_.sources_[i].shard_index();
      if (reads_[i].state != State::kUnused || expected_shards[shard_index]) continue;
      expected_shards.set(shard_index);
      reads_[i].state = State::kRunning;
      tasks_.spawn(run_read(reader_.sources_[i], reads_[i]));
    }
  }

  Task<void> run_read(proto::FragmentLocation source, Read& read) {
    proto::ReadFragmentRequest request =
        make_read_request(reader_.target_.segment_id, source.shard_index(), ranges_);
    request.set_is_background(true);
    Result<Buffer> bytes = co_await fetch_fragment_payload(reader_.client_, reader_.view_,
                                                           source.node_id(), kReadFragment, request,
                                                           ranges_.get_total_length(), deadline_);
    if (bytes) {
      read = {State::kSucceeded, std::move(*bytes)};
    } else {
      read.state = State::kFailed;
      is_range_missing_ |=
          has_error(bytes, ErrorCode::kRangeMissing) || has_error(bytes, ErrorCode::kCorruption);
      last_error_ = std::move(bytes.error());
    }
    progress_.notify_all();
  }

  void mark_running_reads_slow() {
    for (size_t i = 0; i < reads_.size(); ++i) {
      if (reads_[i].state != State::kRunning) continue;
      reads_[i].state = State::kSlow;
      reader_.slow_node_ids_.insert(reader_.sources_[i].node_id());
    }
  }

  // Asks all remaining sources, because shards that were decoded from a wrong one agree with it.
  // Slow sources are awaited only while no other has answered.
  Task<void> collect_digests() {
    for (size_t i = 0; i < reads_.size(); ++i) {
      const proto::FragmentLocation& source = reader_.sources_[i];
      Read& read = reads_[i];
      if (read.state == State::kSucceeded) {
        comparison_.add_shard(source, std::exchange(read.bytes, {}).get_view());
      } else if (reader_.unresponsive_node_ids_.contains(source.node_id())) {
        read.state = State::kFailed;
      } else if (read.state != State::kFailed) {
        const bool is_slow = reader_.slow_node_ids_.contains(source.node_id());
        read.state = is_slow ? State::kSlow : State::kRunning;
        tasks_.spawn(fetch_digests(source, read));
      }
    }
    while (get_shards({State::kRunning}).any() ||
           (get_shards({State::kSlow}).any() && !comparison_.has_redundant_shard())) {
      if (!co_await progress_.wait(runtime_.get_time() + kHedgeDelay)) mark_running_reads_slow();
    }
  }

  Task<void> fetch_digests(proto::FragmentLocation source, Read& read) {
    const Result<void> result = co_await comparison_.fetch_digests(source, deadline_);
    if (has_error(result, ErrorCode::kNoResponse)) {
      reader_.unresponsive_node_ids_.insert(source.node_id());
    }
    read.state = result ? State::kCompared : State::kFailed;
    progress_.notify_all();
  }

  Buffer decode_target() const {
    std::vector<ShardView> shards;
    ShardSet used_shards;
    for (size_t i = 0; i < reads_.size(); ++i) {
      const uint32_t shard_index = reader_.sources_[i].shard_index();
      if (reads_[i].state != State::kSucceeded || used_shards[shard_index]) continue;
      if (shard_index == reader_.target_.shard_index) return reads_[i].bytes;
      used_shards.set(shard_index);
      shards.push_back({static_cast<int>(shard_index), reads_[i].bytes.get_view()});
    }
    return rebuild_shard(shards, reader_.target_.shard_index);
  }

  SourceReader& reader_;
  Runtime& runtime_;
  const RangeSet& ranges_;
  Deadline deadline_;
  // One per source.
  std::vector<Read> reads_;
  bool is_range_missing_ = false;
  Error last_error_;
  ParityComparison comparison_;
  WaitQueue progress_;
  TaskScope tasks_;
};

Result<SourceReader> SourceReader::create(RpcClient& client, ClusterView& view, FragmentKey target,
                                          std::vector<proto::FragmentLocation> sources,
                                          SuspicionHandler suspicion_handler) {
  ShardSet shards;
  for (const proto::FragmentLocation& source : sources) {
    if (source.shard_index() >= kShardCount) {
      return make_error(ErrorCode::kInvalidArgument, "source shard_index is {}, expected below {}",
                        source.shard_index(), kShardCount);
    }
    shards.set(source.shard_index());
  }
  if (!is_sufficient(shards, target)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sources have {} distinct shard indexes, expected {} or a copy of index {}",
                      shards.count(), kDataShardCount, target.shard_index);
  }
  // A copy costs one read instead of ten.
  move_to_end(sources, [&](size_t i) { return sources[i].shard_index() != target.shard_index; });
  return SourceReader(client, view, target, std::move(sources), std::move(suspicion_handler));
}

uint64_t SourceReader::get_required_source_count() const {
  return sources_.front().shard_index() == target_.shard_index ? 1 : kDataShardCount;
}

Task<Result<std::vector<DataPiece>>> SourceReader::read_ranges(RangeSet ranges, Deadline deadline) {
  Runtime& runtime = client_.get_runtime();
  ShardSet excluded_shards;
  while (true) {
    Attempt attempt(*this, ranges, excluded_shards, deadline);
    Result<std::vector<DataPiece>> pieces = co_await attempt.run();
    const bool is_copy = attempt.is_copy();
    move_to_end(sources_, [&](size_t i) { return attempt.is_source_slow_or_failed(i); });
    if (!pieces || is_copy) co_return pieces;
    if (!attempt.get_comparison().has_redundant_shard()) {
      if (runtime.get_time() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable,
                             "no source verified fragment {} before the deadline",
                             format_fragment_key(target_));
      }
      if (excluded_shards.any()) break;
      // The next loss would be final, and is far more likely than a wrong source.
      get_unverified_bytes_counter(runtime.get_metrics())
          .Increment(static_cast<double>(ranges.get_total_length()));
      suspicion_handler_(/*has_mismatch=*/false);
      co_return pieces;
    }
    const std::optional<ParityMismatch> mismatch = attempt.get_comparison().find_mismatch();
    if (!mismatch) co_return pieces;
    suspicion_handler_(/*has_mismatch=*/true);
    if (!mismatch->shard_index) break;
    excluded_shards.set(*mismatch->shard_index);
  }
  co_return make_error(
      ErrorCode::kCorruption, "the sources of fragment {} fail the parity check in bytes [{}, {})",
      format_fragment_key(target_), ranges.begin()->begin, ranges.get_ranges().back().end);
}

}  // namespace quorumfs
