// The queues of one node that has more work than processor time.
#include <gtest/gtest.h>

#include "io/runtime/task_scope.h"
#include "metadata/queue_timeouts.h"
#include "protocol/storage_methods.h"
#include "rpc/rpc_client.h"
#include "support/known_issue.h"
#include "support/queue_load.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

class BusyLeaderTest : public testing::Test {
 protected:
  BusyLeaderTest() {
    for (const auto& method : {kCommit, kRepeatMutation, kAbort}) register_empty_handler(method);
    register_empty_handler(kWriteShard);
    set_write_queue_timeouts(server);
    EXPECT_TRUE(is_ok(server.listen_for_datagrams(peer.address)));
    client.enable_datagrams(Lane::kSmallData);
  }

  template <typename Request, typename Response>
  void register_empty_handler(Method<Request, Response> method) {
    server.register_handler(
        method, [](Request, RequestContext) -> Task<Result<Response>> { co_return Response(); });
  }

  template <typename Request, typename Response>
  Result<Response> call_leader(Method<Request, Response> method, Duration timeout,
                               Lane lane = Lane::kLatency) {
    return simulator.run_task(
        client_host, client.call(peer, method, Request(), simulator.get_time() + timeout, lane));
  }

  // A commit then waits for about 1 s, and an abort for 70 ms.
  void occupy_request_queue() {
    for (int i = 0; i < 2; ++i)
      work.spawn(occupy_queue(host, host.get_request_queue(), {.class_weight = 1024}, 8ms));
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("leader");
  SimulatedHost& client_host = simulator.get_host("client");
  RpcServer server{host, host.get_network(), /*node_id=*/1};
  const Peer peer{.address = get_value(server.listen("leader:1")), .node_id = 1};
  RpcClient client{client_host, client_host.get_network()};
  TaskScope work{host};
};

TEST_F(BusyLeaderTest, CommitLeavesTheQueueWhileItsTimeoutStillCoversAFailover) {
  occupy_request_queue();
  const TimePoint start_time = simulator.get_time();
  EXPECT_TRUE(is_error(call_leader(kCommit, 1s), ErrorCode::kOverloaded));
  EXPECT_LT(simulator.get_time() - start_time, 300ms);
}

TEST_F(BusyLeaderTest, RequestsThatDecideAWriteAreServedAfterHalfOfTheirTimeout) {
  ASSERT_TRUE(is_ok(call_leader(kCommit, 1s)));
  occupy_request_queue();
  EXPECT_TRUE(is_ok(call_leader(kAbort, 100ms)));
  EXPECT_TRUE(is_ok(call_leader(kRepeatMutation, 100ms)));
}

TEST_F(BusyLeaderTest, SmallShardDoesNotWaitForTheTurnsOfAllStreams) {
  occupy_request_queue();
  simulator.run_for(2 * AdmissionQueue::kLongBacklog);
  work.cancel_all();
  for (int i = 0; i < 200; ++i) work.spawn(occupy_queue(host, host.get_input_queue(), {}, 10ms));
  EXPECT_TRUE(is_ok(call_leader(kWriteShard, 200ms, Lane::kSmallData)));
}

TEST_F(BusyLeaderTest, SmallShardDoesNotWaitForStreamsWithoutABacklogOfRequests) {
  for (int i = 0; i < 200; ++i) work.spawn(occupy_queue(host, host.get_input_queue(), {}, 10ms));
  check_known_issue(call_leader(kWriteShard, 200ms, Lane::kSmallData).has_value(),
                    "datagrams have priority only after a backlog of requests", "no response");
}

}  // namespace
}  // namespace quorumfs
