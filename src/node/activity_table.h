#pragma once

#include <deque>

#include "cluster/client_activity.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// Serves kReportActivity and kGetActivity from a bounded list of recent reports.
class ActivityTable {
 public:
  explicit ActivityTable(Runtime& runtime) : runtime_(runtime) {}

  void register_with(RpcServer& server);

 private:
  struct Report {
    TimePoint expiry_time;
    proto::ClientActivity activity;
  };

  Task<Result<proto::Empty>> add_report(proto::ClientActivity activity);
  Task<Result<proto::ClientActivityList>> list_reports();
  void remove_old_reports();

  Runtime& runtime_;
  // Oldest first.
  std::deque<Report> reports_;
};

}  // namespace quorumfs
