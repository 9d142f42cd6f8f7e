#include "node/activity_table.h"

#include <ranges>
#include <set>

namespace quorumfs {
namespace {

constexpr size_t kMaxReportCount = 4096;
constexpr size_t kMaxReportBytes = 2048;
// Covers the time between two reports of a busy client.
constexpr Duration kReportLifetime = kActivityInterval + 1s;

}  // namespace

void ActivityTable::register_with(RpcServer& server) {
  server.register_handler(kReportActivity, [this](auto activity, RequestContext) {
    return add_report(std::move(activity));
  });
  server.register_handler(kGetActivity, [this](auto, RequestContext) { return list_reports(); });
}

Task<Result<proto::Empty>> ActivityTable::add_report(proto::ClientActivity activity) {
  if (activity.ByteSizeLong() > kMaxReportBytes || activity.interval_ms() == 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "activity report has interval_ms={} and {} bytes; the limit is {} bytes",
                         activity.interval_ms(), activity.ByteSizeLong(), kMaxReportBytes);
  }
  const Duration lifetime = activity.is_final() ? kActivityInterval : kReportLifetime;
  reports_.push_back({runtime_.get_time() + lifetime, std::move(activity)});
  remove_old_reports();
  co_return proto::Empty();
}

Task<Result<proto::ClientActivityList>> ActivityTable::list_reports() {
  remove_old_reports();
  proto::ClientActivityList list;
  std::set<uint64_t> client_ids;
  for (const Report& report : reports_ | std::views::reverse) {
    if (client_ids.insert(report.activity.client_id()).second &&
        report.expiry_time >= runtime_.get_time())
      *list.add_clients() = report.activity;
  }
  co_return list;
}

void ActivityTable::remove_old_reports() {
  while (!reports_.empty() && (reports_.size() > kMaxReportCount ||
                               reports_.front().expiry_time < runtime_.get_time())) {
    reports_.pop_front();
  }
}

}  // namespace quorumfs
