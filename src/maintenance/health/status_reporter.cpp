#include "maintenance/health/status_reporter.h"

#include "common/log.h"
#include "maintenance/health/missing_data.h"
#include "maintenance/health/rack_segments.h"

namespace quorumfs {

namespace {

using Status = proto::MaintenanceStatus;

constexpr uint32_t kMaxWriteDelayMs = 200;
constexpr int kMaxBlockedInodeCount = 100;

struct GaugeDefinition {
  const char* name;
  const char* help;
  double (*get_value)(const Status&);
};

template <auto Getter, int Divisor = 1>
double read_field(const Status& status) {
  return static_cast<double>((status.*Getter)()) / Divisor;
}

constexpr GaugeDefinition kGauges[] = {
    {"segments", "Segments that the partition owns", read_field<&Status::segment_count>},
    {"open_segments", "Segments that are not sealed", read_field<&Status::open_segment_count>},
    {"backfill_unchecked_segments",
     "Segments whose redundancy is a lower bound until their next check",
     read_field<&Status::unchecked_segment_count>},
    {"backfill_debt_bytes", "Fragment bytes that recent writes missed",
     read_field<&Status::debt_bytes>},
    {"backfill_oldest_age_seconds", "Age of the oldest missed shard",
     read_field<&Status::oldest_debt_age_ms, 1000>},
    {"repair_debt_bytes", "Fragment bytes of sealed segments that are lost or unreachable",
     read_field<&Status::repair_bytes>},
    {"repair_segments", "Sealed segments with a lost or unreachable fragment",
     read_field<&Status::repair_segment_count>},
    {"repair_oldest_age_seconds", "Time since the oldest of those fragments was lost",
     read_field<&Status::oldest_repair_age_ms, 1000>},
    {"unreachable_fragments", "Fragments on nodes that are not up",
     read_field<&Status::unreachable_fragment_count>},
    {"unavailable_segments", "Segments with data on fewer than ten reachable nodes",
     read_field<&Status::unavailable_segment_count>},
    {"misplaced_segments", "Segments of which one rack holds more than its share",
     read_field<&Status::misplaced_segment_count>},
    {"redundancy_known", "1 if this node leads the partition and knows its lowest redundancy",
     read_field<&Status::is_redundancy_known>},
    {"most_missing_shards", "Shards that the least redundant range may lack; 14 if that is unknown",
     [](const Status& status) -> double { return kShardCount - status.guaranteed_shard_count(); }},
    {"admission_delay_seconds", "Delay that admission control adds to writers with late shards",
     [](const Status& status) { return status.admission().delay_ms() / 1000.0; }},
};

void add_segment(const SegmentHealth& health, TimePoint now, Status& status) {
  // Rebalancing is no repair: the old location still holds everything.
  if (health.move_target) return;
  MissingData missing{.is_sealed = health.is_sealed};
  for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
    missing.byte_count += fragment.debt.get_missing_ranges().get_total_length();
    missing.segment_count = 1;
    missing.age = std::max<Duration>(missing.age, now - fragment.debt.get_start_time());
  }
  add_missing_data(missing, status);
  if (!health.is_sealed) status.set_open_segment_count(status.open_segment_count() + 1);
  status.set_unavailable_bytes(status.unavailable_bytes() + health.unavailable_bytes);
}

}  // namespace

proto::WriteAdmission compute_admission(const MaintenanceOptions& options, Duration debt_age) {
  proto::WriteAdmission admission;
  const Duration limit = options.admission_debt_age;
  if (!options.is_admission_control_enabled || debt_age <= limit) return admission;
  const double excess = std::min(to_seconds(debt_age - limit) / to_seconds(limit / 2), 1.0);
  admission.set_delay_ms(std::max(1U, static_cast<uint32_t>(excess * kMaxWriteDelayMs)));
  admission.set_is_refused(excess == 1);
  return admission;
}

StatusReporter::StatusReporter(const LeaderContext& context, const EpochTracker& epochs,
                               const SegmentMonitor& segments, const NodeFragmentMonitor& nodes,
                               const RackBalancer& racks)
    : context_(context),
      epochs_(epochs),
      segments_(segments),
      nodes_(nodes),
      racks_(racks),
      redundancy_counter_(context, segments, nodes),
      tasks_(context.runtime) {
  for (const GaugeDefinition& gauge : kGauges) {
    gauges_.push_back(&context.runtime.get_metrics().get_gauge(
        gauge.name, gauge.help, {{"partition", std::to_string(context.get_partition_id())}}));
  }
  tasks_.spawn(refresh_periodically());
}

StatusReporter::~StatusReporter() {
  for (prometheus::Gauge* gauge : gauges_) gauge->Set(0);
}

Task<void> StatusReporter::refresh_periodically() {
  while (true) {
    refresh_admission();
    co_await redundancy_counter_.load_index();
    const Status status = compute_status({});
    for (size_t i = 0; i < gauges_.size(); ++i) gauges_[i]->Set(kGauges[i].get_value(status));
    co_await context_.runtime.sleep_for(kRefreshInterval);
  }
}

Status StatusReporter::compute_status(const proto::GetMaintenanceStatusRequest& request) {
  const TimePoint now = context_.runtime.get_time();
  Status status;
  status.set_segment_count(context_.table.get_header().segment_count());
  status.set_closed_epoch(epochs_.get_closed_epoch());
  status.set_unreachable_fragment_count(nodes_.get_unreachable_fragment_count());
  status.set_misplaced_segment_count(racks_.get_misplaced_segments().size());
  if (!request.rack().empty()) {
    *status.mutable_rack_segments() =
        count_rack_segments(context_, segments_, racks_, request.rack());
  }
  *status.mutable_admission() = admission_;
  for (const auto& [segment_id, segment] : segments_.get_tracked_segments()) {
    add_segment(segment.health, now, status);
  }
  for (const auto& [inode_id, lease] : context_.partition.get_tables().write_leases.get_leases()) {
    if (lease.is_blocked() && status.blocked_inode_ids_size() < kMaxBlockedInodeCount)
      status.add_blocked_inode_ids(inode_id);
  }
  redundancy_counter_.count_redundancy(request, status);
  return status;
}

void StatusReporter::refresh_admission() {
  const TimePoint now = context_.runtime.get_time();
  payable_debt_age_ = Duration::zero();
  for (const auto& [segment_id, segment] : segments_.get_tracked_segments()) {
    for (const auto& [shard_index, fragment] : segment.health.incomplete_fragments) {
      if (segment.health.is_sealed || !fragment.is_payable) continue;
      const TimePoint start_time = std::max(fragment.debt.get_start_time(), fragment.payable_time);
      payable_debt_age_ = std::max<Duration>(payable_debt_age_, now - start_time);
    }
  }
  const bool was_restricted = admission_.delay_ms() > 0;
  admission_ = compute_admission(context_.options, payable_debt_age_);
  const bool is_restricted = admission_.delay_ms() > 0;
  if (is_restricted != was_restricted) {
    QFS_LOG_WARNING(
        "partition {}: admission control is {}; the oldest payable debt is {:.0f} s old",
        context_.get_partition_id(), is_restricted ? "on" : "off", to_seconds(payable_debt_age_));
  }
}

}  // namespace quorumfs
