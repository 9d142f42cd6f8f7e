#include "client/data/segment_damage_reporter.h"

#include <algorithm>

#include "protocol/segment_methods.h"

namespace quorumfs {

namespace {
constexpr Duration kCallTimeout = 5s;
constexpr Duration kReportInterval = 1s;
}  // namespace

SegmentDamageReporter::SegmentDamageReporter(Runtime& runtime, GroupClient& group_client)
    : runtime_(runtime), group_client_(group_client), tasks_(runtime) {}

void SegmentDamageReporter::report_damage(SegmentId segment_id, bool needs_rewrite) {
  // A segment that only a backup refers to is not rewritten, but a check can repair it.
  if (needs_rewrite) report_damage(segment_id, /*needs_rewrite=*/false);
  const auto [queue, is_new] = queues_.try_emplace({get_segment_owner(segment_id), needs_rewrite});
  queue->second.insert(segment_id);
  if (is_new) tasks_.spawn(deliver_reports(queue->first));
}

Task<void> SegmentDamageReporter::wait_for_rewrite_reports(Deadline deadline) {
  const auto is_undelivered = [this](const auto& entry) {
    const auto& [key, queue] = entry;
    return key.second && (!queue.empty() || sending_keys_.contains(key));
  };
  co_await report_sent_.wait_until([&] { return std::ranges::none_of(queues_, is_undelivered); },
                                   deadline);
}

Task<void> SegmentDamageReporter::deliver_reports(QueueKey key) {
  while (!queues_[key].empty()) {
    std::set<SegmentId>& queue = queues_[key];
    std::set<SegmentId> segment_ids;
    while (!queue.empty() && segment_ids.size() < kMaxSegmentBatchLength) {
      segment_ids.insert(queue.extract(queue.begin()));
    }
    proto::ReportDamageRequest request;
    request.mutable_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
    request.set_needs_rewrite(key.second);
    sending_keys_.insert(key);
    const auto response = co_await group_client_.call(key.first, kReportDamage, std::move(request),
                                                      runtime_.get_time() + kCallTimeout);
    if (!response && response.error().code != ErrorCode::kInvalidArgument) {
      for (const SegmentId segment_id : segment_ids) report_damage(segment_id, key.second);
    }
    sending_keys_.erase(key);
    report_sent_.notify_all();
    co_await runtime_.sleep_for(runtime_.add_jitter(kReportInterval));
  }
  queues_.erase(key);
}

}  // namespace quorumfs
