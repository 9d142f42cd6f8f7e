#include "controller/clone_detector.h"

#include "cluster/methods.h"

namespace quorumfs {
namespace {

// Half of a heartbeat's shortest timeout.
constexpr Duration kProbeTimeout = 500ms;

}  // namespace

Task<Result<void>> CloneDetector::check_sender(const proto::HeartbeatRequest& heartbeat,
                                               const proto::NodeRecord* current) {
  const proto::NodeRecord& sender = heartbeat.node();
  const TimePoint now = rpc_client_.get_runtime().get_time();
  if (!heartbeat.clone_process().empty()) {
    remove_expired_reports();
    report_times_[fmt::format("{} runs on a copy of the directories of {}; stop it and erase them",
                              heartbeat.clone_process(),
                              (current != nullptr ? *current : sender).name())] = now;
  } else {
    if (current == nullptr || current->state() != proto::NODE_STATE_UP ||
        current->incarnation() == sender.incarnation()) {
      co_return {};
    }
    const Result<proto::NodeStatus> status = co_await rpc_client_.call(
        {current->address(), current->node_id()}, kGetNodeStatus, {}, now + kProbeTimeout);
    if (!status || status->start_id() == heartbeat.start_id()) co_return {};
  }
  co_return make_error(ErrorCode::kConflict,
                       "another process runs as node_id={:016x}, so these directories are a copy; "
                       "erase them to add a new node",
                       sender.node_id());
}

std::vector<std::string> CloneDetector::describe_clones() {
  remove_expired_reports();
  std::vector<std::string> descriptions;
  descriptions.reserve(report_times_.size());
  for (const auto& [description, time] : report_times_) descriptions.push_back(description);
  return descriptions;
}

void CloneDetector::remove_expired_reports() {
  const TimePoint now = rpc_client_.get_runtime().get_time();
  std::erase_if(report_times_,
                [&](const auto& report) { return now - report.second >= report_lifetime_; });
}

}  // namespace quorumfs
