#include "storage/read_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMinWindowBytes = 512 << 10;
// 7 ms of a link of 10 Gbit/s.
constexpr uint64_t kMaxWindowBytes = 8 << 20;
// A connection counts for at most this part of the window, so that a slow client cannot fill it.
constexpr uint64_t kConnectionShareDivisor = 4;
// The shortest of several round trips has met only this node's queues, and none of a client.
constexpr Duration kTargetRoundTrip = 10ms;
constexpr int kMinRoundTripCount = 4;
constexpr Duration kAdaptationInterval = 50ms;
// Reads of up to this length may exceed the window by a quarter.
constexpr uint64_t kMaxSmallReadBytes = 64 << 10;
// Below the delay of a client's hedge.
constexpr Duration kFirstQueueDuration = 2ms;
// A read that waits for its disk for longer than this leaves the window to the other disks.
constexpr Duration kDiskChargeDuration = 10ms;
// For a response that asks for no acknowledgement, and for one whose client sends none.
constexpr std::array<Duration, 2> kResponseChargeDurations{200ms, 1s};
constexpr Duration kCleanupInterval = 10s;

}  // namespace

ReadScheduler::ReadScheduler(Runtime& runtime)
    : runtime_(runtime),
      window_bytes_(kMaxWindowBytes),
      deferral_counter_(runtime.get_metrics().get_counter(
          "storage_deferred_reads_total", "Responses that told a reader to wait for its turn.")) {}

void ReadScheduler::register_acknowledgement_handler(RpcServer& server) {
  server.register_handler(kAcknowledgeReads,
                          [this](proto::AcknowledgeReadsRequest request,
                                 RequestContext context) -> Task<Result<proto::Empty>> {
                            release_responses(context.connection_id, request.acknowledgement_id());
                            admit_queued_reads();
                            co_return proto::Empty();
                          });
}

Task<Result<ReadScheduler::Response>> ReadScheduler::serve_read(
    const proto::ReadFragmentRequest& request, uint64_t connection_id, uint64_t length,
    Task<Result<Buffer>> read_task) {
  Response response;
  // `read_task` refuses an excessive length.
  if (!request.accepts_flow_control() || length > kMaxPayloadBytes) {
    QFS_CO_ASSIGN_OR_RETURN(response.payload, co_await read_task);
    co_return response;
  }
  Read read;
  read.connection_id = connection_id;
  read.length = length;
  const absl::Cleanup end_read = [&] {
    release_disk_read(read);
    if (!queue_.empty()) runtime_.schedule(admission_callback_);
  };
  if (request.has_ticket())
    record_round_trip(runtime_.get_time().time_since_epoch() -
                      Duration(request.ticket().issue_time_ns() & INT64_MAX));
  release_expired_charges();
  if (queue_.empty() && has_capacity(read)) {
    admit_read(read);
  } else if (auto ticket = co_await wait_in_queue(request, read)) {
    deferral_counter_.Increment();
    ticket->set_issue_time_ns(runtime_.get_time().time_since_epoch() / 1ns);
    *response.message.mutable_ticket() = std::move(*ticket);
    co_return response;
  }
  QFS_CO_ASSIGN_OR_RETURN(response.payload, co_await read_task);

  release_disk_read(read);
  change_charge(connection_id, static_cast<int64_t>(length));
  const uint64_t acknowledgement_id = ++last_sequence_;
  connections_[connection_id].sent_responses.push_back({acknowledgement_id, length});
  // A node with few readers needs no acknowledgements.
  const bool needs_acknowledgement = used_window_bytes_ > window_bytes_ / 2;
  if (needs_acknowledgement) response.message.set_acknowledgement_id(acknowledgement_id);
  response_expiries_[needs_acknowledgement].push_back(
      {runtime_.get_time() + kResponseChargeDurations[needs_acknowledgement], connection_id,
       acknowledgement_id});
  co_return response;
}

Task<std::optional<proto::ReadTicket>> ReadScheduler::wait_in_queue(
    const proto::ReadFragmentRequest& request, Read& read) {
  uint64_t& finish_tag = connections_[read.connection_id].finish_tag;
  proto::ReadTicket ticket = request.ticket();
  // No ticket that this connection has received exceeds its finish tag.
  if (!request.has_ticket() || ticket.start_tag() > std::max(finish_tag, virtual_time_)) {
    ticket.set_start_tag(std::max(finish_tag, virtual_time_));
    ticket.set_sequence(++last_sequence_);
    finish_tag = ticket.start_tag() + read.length;
  }
  read.start_tag = ticket.start_tag();
  const auto entry =
      queue_.emplace(QueueKey{read.start_tag + read.length, ticket.sequence()}, &read);
  const absl::Cleanup leave_queue = [&] {
    if (!read.admitted.is_set()) queue_.erase(entry);
  };
  admit_queued_reads();
  const Duration duration = request.has_ticket() ? kMaxReadQueueDuration : kFirstQueueDuration;
  if (co_await read.admitted.wait(runtime_.get_time() + duration)) co_return std::nullopt;
  co_return ticket;
}

void ReadScheduler::record_round_trip(Duration duration) {
  const TimePoint now = runtime_.get_time();
  // An earlier ticket says nothing about the present window.
  if (duration < 0s || duration > now - adaptation_time_) return;
  min_round_trip_ = std::min(min_round_trip_, duration);
  if (++round_trip_count_ < kMinRoundTripCount || now < adaptation_time_ + kAdaptationInterval)
    return;
  window_bytes_ = min_round_trip_ > kTargetRoundTrip ? window_bytes_ / 2 : window_bytes_ * 5 / 4;
  window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  min_round_trip_ = Duration::max();
  round_trip_count_ = 0;
  adaptation_time_ = now;
  used_window_bytes_ = 0;
  for (const auto& [connection_id, connection] : connections_)
    used_window_bytes_ += get_window_share(connection);
}

uint64_t ReadScheduler::get_window_share(const Connection& connection) const {
  return std::min(connection.charged_bytes, window_bytes_ / kConnectionShareDivisor + 1);
}

bool ReadScheduler::has_capacity(const Read& read) const {
  return used_window_bytes_ <
         window_bytes_ + (read.length <= kMaxSmallReadBytes ? window_bytes_ / 4 : 0);
}

void ReadScheduler::admit_read(Read& read) {
  virtual_time_ = std::max(virtual_time_, read.start_tag);
  read.expiry_time = runtime_.get_time() + kDiskChargeDuration;
  disk_reads_.push_back(read);
  change_charge(read.connection_id, static_cast<int64_t>(read.length));
  read.admitted.set();
}

void ReadScheduler::admit_queued_reads() {
  release_expired_charges();
  while (!queue_.empty() && has_capacity(*queue_.begin()->second)) {
    admit_read(*queue_.extract(queue_.begin()).mapped());
  }
  if (queue_.empty()) return;
  TimePoint expiry_time = disk_reads_.empty() ? kNoDeadline : disk_reads_.front().expiry_time;
  for (const auto& expiries : response_expiries_) {
    if (!expiries.empty()) expiry_time = std::min(expiry_time, expiries.front().expiry_time);
  }
  runtime_.schedule_at(admission_callback_, expiry_time);
}

void ReadScheduler::change_charge(uint64_t connection_id, int64_t byte_count) {
  Connection& connection = connections_[connection_id];
  used_window_bytes_ -= get_window_share(connection);
  connection.charged_bytes += byte_count;
  used_window_bytes_ += get_window_share(connection);
}

void ReadScheduler::release_disk_read(Read& read) {
  if (!read.is_linked()) return;
  read.unlink();
  change_charge(read.connection_id, -static_cast<int64_t>(read.length));
}

void ReadScheduler::release_responses(uint64_t connection_id, uint64_t acknowledgement_id) {
  const auto found = connections_.find(connection_id);
  if (found == connections_.end()) return;
  std::deque<SentResponse>& responses = found->second.sent_responses;
  for (; !responses.empty() && responses.front().acknowledgement_id <= acknowledgement_id;
       responses.pop_front()) {
    change_charge(connection_id, -static_cast<int64_t>(responses.front().length));
  }
}

void ReadScheduler::release_expired_charges() {
  const TimePoint now = runtime_.get_time();
  while (!disk_reads_.empty() && disk_reads_.front().expiry_time <= now) {
    release_disk_read(disk_reads_.front());
  }
  for (auto& expiries : response_expiries_) {
    for (; !expiries.empty() && expiries.front().expiry_time <= now; expiries.pop_front())
      release_responses(expiries.front().connection_id, expiries.front().acknowledgement_id);
  }
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kCleanupInterval;
  absl::erase_if(connections_, [&](const auto& entry) {
    const Connection& connection = entry.second;
    return connection.charged_bytes == 0 &&
           (queue_.empty() || connection.finish_tag <= virtual_time_);
  });
}

}  // namespace quorumfs
