#include "storage/source_reader.h"

#include <algorithm>
#include <bitset>

#include "erasure/reed_solomon.h"
#include "storage/methods.h"

namespace quorumfs {
namespace {

// A read without a response for this long no longer counts, so another source is added.
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kReadTimeout = 10s;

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

// The reads for one set of ranges.
class SourceReader::Attempt {
 public:
  Attempt(SourceReader& reader, const RangeSet& ranges, Deadline deadline)
      : reader_(reader),
        runtime_(reader.client_.get_runtime()),
        ranges_(ranges),
        deadline_(deadline),
        reads_(reader.sources_.size()),
        tasks_(runtime_) {}

  Task<Result<Buffer>> run() {
    while (!is_sufficient(get_shards({State::kSucceeded}), reader_.target_)) {
      start_missing_reads();
      if (!is_sufficient(get_shards({State::kSucceeded, State::kRunning, State::kSlow}),
                         reader_.target_)) {
        co_return make_error(is_range_missing_ ? ErrorCode::kRangeMissing : ErrorCode::kUnavailable,
                             "too few sources for fragment {}; the last error was {}",
                             format_fragment_key(reader_.target_), format_error(last_error_));
      }
      if (co_await progress_.wait(runtime_.get_time() + kHedgeDelay)) continue;
      for (Read& read : reads_) {
        if (read.state == State::kRunning) read.state = State::kSlow;
      }
    }
    co_return decode_target();
  }

  bool is_source_slow_or_failed(size_t source_index) const {
    return reads_[source_index].state == State::kSlow ||
           reads_[source_index].state == State::kFailed;
  }

 private:
  enum class State { kUnused, kRunning, kSlow, kSucceeded, kFailed };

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
    if (Result<Buffer> bytes = co_await fetch_bytes(source)) {
      read = {State::kSucceeded, std::move(*bytes)};
    } else {
      read.state = State::kFailed;
      is_range_missing_ |=
          has_error(bytes, ErrorCode::kRangeMissing) || has_error(bytes, ErrorCode::kCorruption);
      last_error_ = std::move(bytes.error());
    }
    progress_.notify_all();
  }

  Task<Result<Buffer>> fetch_bytes(const proto::FragmentLocation& source) {
    const std::optional<Peer> peer = reader_.view_.find_peer(source.node_id());
    if (!peer) {
      reader_.view_.request_refresh();
      co_return make_error(ErrorCode::kNotSent, "node {:016x} is not in the cluster map",
                           source.node_id());
    }
    proto::ReadFragmentRequest request;
    request.set_segment_id(reader_.target_.segment_id);
    request.set_shard_index(source.shard_index());
    *request.mutable_ranges() = ranges_.to_proto();
    QFS_CO_ASSIGN_OR_RETURN(
        Envelope<proto::Empty> response,
        co_await reader_.client_.call_with_payload(
            *peer, kReadFragment, request, {},
            std::min(deadline_, runtime_.get_time() + kReadTimeout), Lane::kBulk));
    if (response.payload.size() != ranges_.get_total_length()) {
      co_return make_error(ErrorCode::kProtocolError, "node {:016x} returned {} bytes, expected {}",
                           source.node_id(), response.payload.size(), ranges_.get_total_length());
    }
    co_return std::move(response.payload);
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
  WaitQueue progress_;
  TaskScope tasks_;
};

Result<SourceReader> SourceReader::create(RpcClient& client, ClusterView& view, FragmentKey target,
                                          std::vector<proto::FragmentLocation> sources) {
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
  return SourceReader(client, view, target, std::move(sources));
}

Task<Result<Buffer>> SourceReader::read_ranges(RangeSet ranges, Deadline deadline) {
  Attempt attempt(*this, ranges, deadline);
  Result<Buffer> bytes = co_await attempt.run();
  move_to_end(sources_, [&](size_t i) { return attempt.is_source_slow_or_failed(i); });
  co_return bytes;
}

}  // namespace quorumfs
