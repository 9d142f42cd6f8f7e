#pragma once

#include <functional>

#include "cluster/cluster_view.h"
#include "protocol/routing/group_client.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// What an administrative procedure needs to run in a command, on a node or in a simulation.
struct AdminContext {
  Runtime& runtime;
  RpcClient& rpc_client;
  // Has a map, and is kept current.
  ClusterView& view;
  GroupClient& group_client;
  // Receives one line for the operator per call, without a line terminator.
  std::function<void(std::string_view)> progress_handler;

  Deadline get_deadline(Duration timeout) const { return runtime.get_time() + timeout; }

  template <typename... Arguments>
  void report_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    progress_handler(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

// Calls a method of the controller, and waits until the view has the resulting map.
template <typename Request, typename Response>
Task<Result<Response>> change_cluster_map(AdminContext& cluster,
                                          GroupMethod<Request, Response> method, Request request) {
  const Deadline deadline = cluster.get_deadline(15s);
  QFS_CO_ASSIGN_OR_RETURN(const Response response,
                          co_await cluster.group_client.call(kControllerGroupId, method, request,
                                                             deadline, {.is_long_running = true}));
  while (cluster.view.get_map()->version() < response.map_version()) {
    if (cluster.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kDeadlineExceeded, "no node has returned map version {}",
                           response.map_version());
    }
    if (!co_await cluster.view.get_change_queue().wait(cluster.get_deadline(250ms))) {
      cluster.view.request_refresh();
    }
  }
  co_return response;
}

}  // namespace quorumfs
