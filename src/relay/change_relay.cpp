#include "relay/change_relay.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs {
namespace {

// Covers two of the longest intervals between a watcher's heartbeats.
constexpr Duration kClientRetention = 250ms;

}  // namespace

ChangeRelay::ChangeRelay(Runtime& runtime, RpcServer& rpc_server)
    : runtime_(runtime),
      rpc_server_(rpc_server),
      notification_counter_(runtime.get_metrics().get_counter(
          "relay_forwarded_changes_total", "Notifications that this node forwarded to watchers")) {
  rpc_server.register_handler(kForwardChange, [this](auto request, RequestContext) {
    return forward_change(std::move(request));
  });
  rpc_server.register_handler(kAcknowledgeChange,
                              [this](auto request, RequestContext) -> Task<Result<proto::Empty>> {
                                record_acknowledgement(request);
                                co_return proto::Empty();
                              });
}

void ChangeRelay::record_client(uint64_t client_id, uint64_t connection_id) {
  const TimePoint now = runtime_.get_time();
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kClientRetention;
    absl::erase_if(clients_, [now](const auto& entry) { return entry.second.expiry_time < now; });
  }
  clients_[client_id] = {connection_id, now + kClientRetention};
}

Task<Result<proto::ForwardChangeResponse>> ChangeRelay::forward_change(
    proto::ForwardChangeRequest request) {
  const uint64_t change_id = request.forwarded().change().change_id();
  PendingChange pending;
  if (!pending_changes_.try_emplace(change_id, &pending).second) {
    co_return make_error(ErrorCode::kAlreadyExists, "change_id={:x} is being forwarded", change_id);
  }
  const absl::Cleanup remove_change = [&] { pending_changes_.erase(change_id); };
  const TimePoint now = runtime_.get_time();
  for (const uint64_t client_id : request.client_ids()) {
    const auto client = clients_.find(client_id);
    if (client != clients_.end() && now <= client->second.expiry_time &&
        rpc_server_.send_notification(client->second.connection_id, kNotifyChange,
                                      request.forwarded())) {
      pending.awaited_client_ids.insert(client_id);
    }
  }
  notification_counter_.Increment(pending.awaited_client_ids.size());
  co_await pending.finished.wait_until([&] { return pending.awaited_client_ids.empty(); },
                                       now + kForwardedAcknowledgementTimeout);
  co_return std::move(pending.response);
}

void ChangeRelay::record_acknowledgement(const proto::ChangeAcknowledgement& acknowledgement) {
  const auto found = pending_changes_.find(acknowledgement.change_id());
  if (found == pending_changes_.end()) return;
  PendingChange& pending = *found->second;
  if (pending.awaited_client_ids.erase(acknowledgement.client_id()) == 0) return;
  pending.response.add_acknowledged_client_ids(acknowledgement.client_id());
  if (pending.awaited_client_ids.empty()) pending.finished.notify_all();
}

}  // namespace quorumfs
