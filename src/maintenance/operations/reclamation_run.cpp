#include "maintenance/operations/reclamation_run.h"

#include "maintenance/operations/step_retry.h"
#include "maintenance/operations/storage_survey.h"
#include "maintenance/partition_calls.h"
#include "metadata/state/command_codec.h"
#include "protocol/controller_methods.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

namespace {

using Request = proto::RunReclamationRequest;

// Most clients learn the epoch and rotate in this time; the others rewrite one write.
constexpr Duration kRotationDelay = 1500ms;
constexpr Duration kFirstPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;
// Under load there may always be dead extents that await removal.
constexpr Duration kExtentRemovalTimeout = 2min;

struct StepDefinition {
  Request::Step step;
  const char* activity;
};

// Deletion comes first too, because it frees the space that a full cluster needs for rewrites.
constexpr StepDefinition kSteps[] = {
    {Request::STEP_FORWARD_HINTS, "collecting hints"},
    {Request::STEP_DELETE_SEGMENTS, "deleting segments"},
    {Request::STEP_MERGE_FILES, "merging small extents"},
    {Request::STEP_FORWARD_HINTS, "collecting hints"},
    {Request::STEP_COMPACT_SEGMENTS, "compacting segments"},
    {Request::STEP_DELETE_SEGMENTS, "deleting compacted segments"},
};

class ReclamationRun {
 public:
  ReclamationRun(GroupClient& group_client, ClusterView& view,
                 std::function<void(std::string_view)> report_progress)
      : group_client_(group_client), view_(view), report_progress_(std::move(report_progress)) {}

  Task<Result<ReclamationSummary>> run() {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::RaiseEpochResponse response,
        co_await call_partition(group_client_, kControllerGroupId, kRaiseEpoch));
    summary_.epoch = response.epoch();
    co_await runtime_.sleep_for(kRotationDelay);
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(
        view_, std::bind_front(&ReclamationRun::close_segments, this)));

    Result<void> outcome;
    for (const StepDefinition& definition : kSteps) {
      if (definition.step == Request::STEP_DELETE_SEGMENTS) {
        fragment_counts_ =
            co_await survey_fragment_counts(group_client_.get_rpc_client(), view_, summary_.epoch);
      }
      const Result<void> result = co_await run_for_all_partitions(
          view_, std::bind_front(&ReclamationRun::run_step, this, definition));
      if (!result && outcome) {
        outcome = make_error(result.error().code, "{} failed: {}", definition.activity,
                             result.error().message);
      }
    }
    QFS_CO_RETURN_IF_ERROR(outcome);
    co_return summary_;
  }

 private:
  // Also waits until the extents of earlier deletions are out of the reverse index.
  Task<Result<void>> close_segments(PartitionId partition_id) {
    proto::RaiseCommitWatermarkRequest request;
    request.set_epoch(summary_.epoch);
    QFS_CO_RETURN_IF_ERROR(
        co_await call_partition(group_client_, partition_id, kRaiseCommitWatermark, request));
    QFS_CO_ASSIGN_OR_RETURN(
        proto::PartitionStatistics statistics,
        co_await query_partition(group_client_, partition_id, kGetPartitionStatistics));
    // Unclaimed files are deleted oldest first, so later deletions do not prolong the wait.
    const uint64_t deletion_target =
        statistics.unclaimed_deletion_count() + statistics.unclaimed_file_count();
    const auto has_dead_extents = [&] {
      return statistics.garbage_range_count() > 0 ||
             (statistics.unclaimed_file_count() > 0 &&
              statistics.unclaimed_deletion_count() < deletion_target);
    };
    const Deadline deadline = runtime_.get_time() + kExtentRemovalTimeout;
    while (has_dead_extents() && runtime_.get_time() < deadline) {
      report_progress_("removing the extents of deleted files");
      co_await runtime_.sleep_for(kMaxPollInterval);
      QFS_CO_ASSIGN_OR_RETURN(statistics, co_await query_partition(group_client_, partition_id,
                                                                   kGetPartitionStatistics));
    }
    co_return Result<void>();
  }

  Task<Result<void>> run_step(StepDefinition definition, PartitionId partition_id) {
    bool is_retry = false;
    co_return co_await retry_step(
        [&] {
          if (std::exchange(is_retry, true)) report_progress_(definition.activity);
          return attempt_step(definition, partition_id);
        },
        [&] { return summary_.deleted_segment_count + summary_.rewritten_bytes; },
        [&] { return group_client_.get_leadership(partition_id).term; });
  }

  Task<Result<void>> attempt_step(StepDefinition definition, PartitionId partition_id) {
    Request request;
    request.set_run_id(runtime_.get_random());
    request.set_epoch(summary_.epoch);
    request.set_step(definition.step);
    if (definition.step == Request::STEP_DELETE_SEGMENTS)
      *request.mutable_fragment_counts() = fragment_counts_.at(partition_id);
    uint64_t counted_bytes = 0;
    for (Duration interval = kFirstPollInterval;;
         interval = std::min(2 * interval, kMaxPollInterval)) {
      const auto method = interval == kFirstPollInterval ? kRunReclamation : kPollReclamation;
      QFS_CO_ASSIGN_OR_RETURN(
          const proto::RunReclamationResponse response,
          co_await call_partition(group_client_, partition_id, method, request));
      // A new leader counts from 0 again.
      if (response.rewritten_bytes() < counted_bytes) counted_bytes = 0;
      summary_.rewritten_bytes +=
          response.rewritten_bytes() - std::exchange(counted_bytes, response.rewritten_bytes());
      if (response.is_complete()) {
        summary_.deleted_segment_count += response.deleted_segment_count();
        if (!response.has_error()) co_return Result<void>();
        const Error error = parse_error_record(response.error());
        // Rewrites wait for all voters. The next attempt repeats a failed request.
        if (error.code == ErrorCode::kBusy) {
          std::ignore =
              co_await call_partition(group_client_, kControllerGroupId, kReplaceDownVoters);
        }
        co_return Failure(error);
      }
      report_progress_(definition.activity);
      co_await runtime_.sleep_for(interval);
    }
  }

  Runtime& runtime_ = Runtime::get_current();
  GroupClient& group_client_;
  ClusterView& view_;
  std::function<void(std::string_view)> report_progress_;
  ReclamationSummary summary_;
  std::vector<proto::FragmentCounts> fragment_counts_;
};

}  // namespace

Task<Result<ReclamationSummary>> run_reclamation(
    GroupClient& group_client, ClusterView& cluster_view,
    std::function<void(std::string_view)> report_progress) {
  co_return co_await ReclamationRun(group_client, cluster_view, std::move(report_progress)).run();
}

}  // namespace quorumfs
