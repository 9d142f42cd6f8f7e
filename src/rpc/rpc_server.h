#pragma once

#include <functional>
#include <memory>

#include "common/result.h"
#include "io/network/network.h"
#include "io/runtime/runtime.h"
#include "io/runtime/sync.h"
#include "io/runtime/task.h"
#include "rpc/method.h"
#include "rpc/program_version.h"

namespace quorumfs {

namespace proto {
class Credential;
}  // namespace proto

// The record of a caller's credential. Null for the node key and the default credential.
using CredentialPointer = std::shared_ptr<const proto::Credential>;

struct RequestContext {
  // When the caller stops waiting. Handlers are not cancelled then, nor when the caller
  // disconnects; they pass it on to whatever they wait for.
  Deadline deadline = kNoDeadline;
  Buffer payload;
  // For a group request that a replica has forwarded, the original caller.
  Principal principal;
  CredentialPointer credential;
  // For send_notification(). A newer connection has a higher id. 0 for a datagram.
  uint64_t connection_id = 0;
  // The origin of RpcClient::get_connection_age_at().
  TimePoint connection_start_time;
};

// Runs one task per request; see Queueing. Those of one connection and method start in arrival
// order. Requests beyond a memory limit are refused with kOverloaded. Call stop() before destroying
// anything that a handler uses.
class RpcServer {
 public:
  // Refuses requests that are addressed to another id than `node_id`.
  RpcServer(Runtime& runtime, Network& network, NodeId node_id);
  ~RpcServer();

  // Returns the bound address.
  Result<std::string> listen(const std::string& address);
  // Also serves the methods with `allows_datagrams` on the UDP port of `address`.
  Result<void> listen_for_datagrams(const std::string& address);
  // See DatagramSocket::defer_receiving().
  void defer_datagrams(TimePoint resume_time);
  // Closes all connections and cancels running handlers.
  void stop();
  // Counts completed handshakes, including those of connections that have closed.
  uint64_t get_accepted_connection_count() const;
  bool is_connection_open(uint64_t connection_id) const;

  // From now on, the requests of each connection whose hello does not support `cluster_version` get
  // kUnsupportedVersion. The connection stays open, so that running requests keep their results.
  void set_cluster_version(FeatureVersion cluster_version);
  // Exempts a method that has a handler from that check.
  void allow_any_version(uint16_t method_id);

  // Decides whether a credential may call a method. A `method_id` of 0 tests only its validity.
  // Errors: kUnauthenticated if it is revoked; any other refusal.
  using Authorizer = std::function<Result<CredentialPointer>(CredentialId, uint16_t method_id)>;
  // `authorizer` runs before each request of a client.
  void set_authorizer(Authorizer authorizer);
  // Errors: those of the authorizer.
  Result<CredentialPointer> find_credential(Principal principal) const;
  // Call it when the authorizer's answers have changed. A later connection with a revoked
  // credential stays open just long enough to tell its client the cause.
  void close_revoked_connections();

  // Has one element for all connections with the same hello and host.
  proto::ConnectedClientList list_connected_clients() const;

  // `handler` is called as handler(Request, RequestContext) and returns Task<Result<Response>>
  // or Task<Result<Envelope<Response>>>. It lives as long as the server, so it may capture.
  template <typename Request, typename Response, typename Handler>
  void register_handler(Method<Request, Response> method, Handler handler) {
    register_raw_handler(
        method.id, method.name, method.required_access, method.queueing, method.weight,
        method.allows_datagrams,
        [handler = std::move(handler)](Buffer message, RequestContext context) -> RawTask {
          Request request;
          if (!request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
            co_return make_error(ErrorCode::kProtocolError, "malformed {}", request.GetTypeName());
          }
          QFS_CO_ASSIGN_OR_RETURN(auto response,
                                  co_await handler(std::move(request), std::move(context)));
          if constexpr (std::is_same_v<decltype(response), Response>) {
            co_return Envelope<std::string>{response.SerializeAsString(), {}};
          } else {
            co_return Envelope<std::string>{response.message.SerializeAsString(),
                                            std::move(response.payload)};
          }
        });
  }

  // Maps the timeout of a request to the time for which it may wait in the queue.
  using QueueTimeoutFunction = Duration (*)(Duration timeout);
  // Replaces the default of Queueing::kAfterReading for a method that has a handler.
  void set_queue_timeout(uint16_t method_id, QueueTimeoutFunction get_queue_timeout);

  // Sends a one-way request back to the RpcClient at the other end of an accepted connection.
  // Returns false if that connection has closed or its send queue is full.
  template <typename Request, typename Response>
  bool send_notification(uint64_t connection_id, Method<Request, Response> method,
                         const Request& request) {
    return send_raw_notification(connection_id, method.id, request.SerializeAsString());
  }

 private:
  using RawTask = Task<Result<Envelope<std::string>>>;
  using RawHandler = std::function<RawTask(Buffer, RequestContext)>;
  struct State;

  void register_raw_handler(uint16_t method_id, const char* name, Access required_access,
                            Queueing queueing, int weight, bool allows_datagrams,
                            RawHandler handler);
  bool send_raw_notification(uint64_t connection_id, uint16_t method_id, std::string_view message);

  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
