#include "rpc/rpc_server.h"

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "common/log.h"
#include "io/runtime/admission_queue.h"
#include "io/runtime/task_scope.h"
#include "rpc/datagram_listener.h"
#include "rpc/error_record.h"
#include "rpc/frame_connection.h"
#include "rpc/peer_release.h"

namespace quorumfs {
namespace {

// Per method, so that a flood of one kind of request does not refuse the others.
constexpr size_t kMaxRunningRequestBytes = 256 << 20;
constexpr size_t kRequestOverheadBytes = 2048;
// A peer that leaves this much unread is disconnected.
constexpr size_t kMaxQueuedResponseBytes = 256 << 20;
constexpr size_t kMaxQueuedNotificationBytes = 32 << 20;
constexpr size_t kMaxHelloBytes = 4096;
constexpr Duration kRevokedConnectionLifetime = 2s;

bool is_request(const FrameHeader& header) {
  return header.kind == FrameKind::kRequest || header.kind == FrameKind::kOneWayRequest;
}

// Where a request came from.
struct Origin {
  bool is_datagram() const { return connection_id == 0; }

  Principal principal;
  uint64_t connection_id = 0;
  TimePoint connection_start_time;
  ReturnPath return_path{};
};

}  // namespace

struct RpcServer::State {
  struct Registration {
    const char* name;
    Access required_access;
    Queueing queueing;
    int weight;
    bool allows_datagrams;
    RawHandler handler;
    prometheus::Counter& request_counter;
    size_t running_request_bytes = 0;
    bool allows_any_version = false;
    // The other half is left for the handler and the response.
    QueueTimeoutFunction get_queue_timeout = [](Duration timeout) { return timeout / 2; };
  };

  State(Runtime& owner_runtime, Network& owner_network, NodeId owner_node_id)
      : runtime(owner_runtime), network(owner_network), node_id(owner_node_id), scope(runtime) {}

  void add_connection(std::unique_ptr<Stream> stream) {
    const uint64_t connection_id = ++last_connection_id;
    const Origin origin{stream->get_peer_principal(), connection_id,
                        runtime.get_time() - stream->get_handshake_duration()};
    auto connection = std::make_unique<FrameConnection>(
        runtime,
        [this, origin](Frame frame) {
          if (frame.header.kind == FrameKind::kHello)
            return accept_hello(origin.connection_id, frame.message);
          accept_request(origin, std::move(frame));
        },
        [this, connection_id](const Error& cause) {
          scope.spawn(remove_connection(connection_id, cause));
        });
    connection->attach_stream(std::move(stream));
    connections.emplace(connection_id, std::move(connection));
    connection_gauge.Set(static_cast<double>(connections.size()));
    if (is_revoked(origin.principal)) scope.spawn(close_revoked_connection_later(connection_id));
  }

  Result<CredentialPointer> authorize_request(Principal principal, uint16_t method_id) const {
    if (principal.access == Access::kNode || !authorizer) return nullptr;
    return authorizer(principal.credential_id, method_id);
  }

  bool is_revoked(Principal principal) const {
    return has_error(authorize_request(principal, 0), ErrorCode::kUnauthenticated);
  }

  // kNoResponse is not logged, so a revoked client cannot fill the log.
  static void close_revoked_connection(FrameConnection& connection) {
    connection.close({ErrorCode::kNoResponse, "the credential is revoked"});
  }

  Task<void> close_revoked_connection_later(uint64_t connection_id) {
    co_await runtime.sleep_for(kRevokedConnectionLifetime);
    const auto found = connections.find(connection_id);
    if (found != connections.end()) close_revoked_connection(*found->second);
  }

  Task<void> remove_connection(uint64_t connection_id, Error cause) {
    if (cause.code != ErrorCode::kNoResponse) {
      QFS_LOG_WARNING("closed the connection from {}: {}",
                      connections.at(connection_id)->get_stream()->get_remote_address(),
                      format_error(cause));
    }
    connections.erase(connection_id);
    hellos.erase(connection_id);
    version_refusals.erase(connection_id);
    connection_gauge.Set(static_cast<double>(connections.size()));
    co_return;
  }

  void accept_hello(uint64_t connection_id, const Buffer& message) {
    proto::ConnectionHello hello;
    if (message.size() > kMaxHelloBytes ||
        !hello.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      return connections.at(connection_id)
          ->close({ErrorCode::kProtocolError, fmt::format("malformed hello of {} bytes (limit {})",
                                                          message.size(), kMaxHelloBytes)});
    }
    if (const Result<void> result = check_peer_release("a peer", hello.version()); !result)
      QFS_LOG_WARNING("{}", result.error().message);
    update_version_refusal(connection_id, hellos[connection_id] = std::move(hello));
  }

  void update_version_refusal(uint64_t connection_id, const proto::ConnectionHello& hello) {
    version_refusals.erase(connection_id);
    const std::string_view name = hello.has_client_name() ? "this client" : "this node";
    Result<void> result = check_peer_release(name, hello.version());
    if (result && cluster_version)
      result = check_program_version(name, hello.version(), *cluster_version);
    if (!result) version_refusals.emplace(connection_id, result.error());
  }

  Result<Registration*> find_registration(const FrameHeader& header, const Origin& origin) {
    if (!is_request(header)) {
      return make_error(ErrorCode::kProtocolError, "malformed frame: expected a request");
    }
    const auto found = registrations.find(header.method_id);
    if (found == registrations.end()) {
      return make_error(ErrorCode::kNotSent, "node {:016x} does not serve method {}", node_id,
                        header.method_id);
    }
    Registration& registration = found->second;
    if (origin.principal.access < registration.required_access) {
      return make_error(ErrorCode::kUnauthenticated, "{} requires the node key", registration.name);
    }
    if (const auto refusal = version_refusals.find(origin.connection_id);
        refusal != version_refusals.end() && !registration.allows_any_version) {
      return Failure(refusal->second);
    }
    if (origin.is_datagram() && !registration.allows_datagrams) {
      return make_error(ErrorCode::kProtocolError, "{} requires a connection", registration.name);
    }
    if (registration.running_request_bytes > kMaxRunningRequestBytes) {
      return make_error(ErrorCode::kOverloaded, "running {} requests exceed {} bytes",
                        registration.name, kMaxRunningRequestBytes);
    }
    return &registration;
  }

  // On a connection, the error has no request id. The sender therefore closes the connection, also
  // after a one-way request, and resolves the address again.
  void refuse_misdirected_request(const Origin& origin, const FrameHeader& request) {
    send_response(
        origin, {.request_id = origin.is_datagram() ? request.request_id : 0},
        make_error(ErrorCode::kNotSent, "request is for node {:016x}, this is node {:016x}",
                   request.node_id, node_id));
  }

  void accept_request(const Origin& origin, Frame frame) {
    if (frame.header.node_id != 0 && frame.header.node_id != node_id && is_request(frame.header)) {
      return refuse_misdirected_request(origin, frame.header);
    }
    const Result<Registration*> registration = find_registration(frame.header, origin);
    if (!registration) return send_response(origin, frame.header, Failure(registration.error()));
    Result<CredentialPointer> credential =
        authorize_request(origin.principal, frame.header.method_id);
    if (!credential) return send_response(origin, frame.header, Failure(credential.error()));
    if ((*registration)->queueing == Queueing::kBeforeReading && !origin.is_datagram()) {
      connections.at(origin.connection_id)->get_stream()->enable_scheduled_reads();
    }
    if ((*registration)->queueing == Queueing::kNone &&
        (*registration)->required_access == Access::kNode) {
      connections.at(origin.connection_id)->get_stream()->pin_to_loop();
    }
    RequestContext context{.payload = std::move(frame.payload),
                           .principal = origin.principal,
                           .credential = std::move(*credential),
                           .connection_id = origin.connection_id,
                           .connection_start_time = origin.connection_start_time};
    if (frame.header.timeout_ms != 0) {
      context.deadline = runtime.get_time() + frame.header.timeout_ms * 1ms;
    }
    (*registration)->request_counter.Increment();
    (*registration)->running_request_bytes += get_request_cost(frame.header);
    scope.spawn(
        run_handler(origin, frame.header, **registration,
                    (*registration)->handler(std::move(frame.message), std::move(context))));
  }

  static size_t get_request_cost(const FrameHeader& header) {
    return kRequestOverheadBytes + header.message_length + header.payload_length;
  }

  Task<void> run_handler(Origin origin, FrameHeader header, Registration& registration,
                         RawTask handler_task) {
    set_work_source(WorkSource::kRequests);
    const Deadline start_deadline =
        header.timeout_ms == 0
            ? kNoDeadline
            : runtime.get_time() + registration.get_queue_timeout(header.timeout_ms * 1ms);
    if (registration.queueing != Queueing::kAfterReading ||
        co_await runtime.get_request_queue().wait_for_turn(
            {header.method_id, origin.connection_id, registration.weight}, start_deadline)) {
      send_response(origin, header, co_await handler_task);
    } else {
      expired_request_counter.Increment();
      send_response(origin, header,
                    make_error(ErrorCode::kOverloaded,
                               "{} waited too long on node {:016x} for its timeout of {} ms",
                               registration.name, node_id, header.timeout_ms));
    }
    registration.running_request_bytes -= get_request_cost(header);
  }

  void send_response(const Origin& origin, const FrameHeader& request,
                     Result<Envelope<std::string>> response) {
    if (request.kind == FrameKind::kOneWayRequest) return;
    if (response && (response->message.size() > kMaxMessageBytes ||
                     response->payload.size() > kMaxPayloadBytes)) {
      response = make_error(ErrorCode::kTooLarge, "response to method {} exceeds the frame limit",
                            request.method_id);
    }
    FrameHeader header{.kind = response ? FrameKind::kResponse : FrameKind::kError,
                       .request_id = request.request_id,
                       .node_id = node_id};
    if (!origin.is_datagram()) {
      header.node_id = (runtime.get_time() - origin.connection_start_time) / 1ns;
    }
    if (response)
      return send_frame(origin, header, response->message, std::move(response->payload));
    send_frame(origin, header, make_error_record(response.error()).SerializeAsString(), {});
  }

  void send_frame(const Origin& origin, const FrameHeader& header, std::string_view message,
                  Buffer payload) {
    if (origin.is_datagram()) {
      return datagram_listener->send_frame(origin.return_path, header, message, payload.get_view());
    }
    const auto found = connections.find(origin.connection_id);
    if (found == connections.end()) return;
    FrameConnection& connection = *found->second;
    if (connection.get_queued_bytes() > kMaxQueuedResponseBytes) {
      return connection.close({ErrorCode::kOverloaded, "the peer does not read its responses"});
    }
    connection.send_frame(header, message, std::move(payload));
  }

  Runtime& runtime;
  Network& network;
  NodeId node_id;
  std::map<uint16_t, Registration> registrations;
  absl::btree_map<uint64_t, std::unique_ptr<FrameConnection>> connections;
  std::optional<FeatureVersion> cluster_version;
  Authorizer authorizer;
  // Both by connection id.
  absl::btree_map<uint64_t, proto::ConnectionHello> hellos;
  absl::btree_map<uint64_t, Error> version_refusals;
  uint64_t last_connection_id = 0;
  prometheus::Counter& expired_request_counter = runtime.get_metrics().get_counter(
      "rpc_expired_requests_total", "Requests that were refused after waiting for their turn");
  prometheus::Gauge& connection_gauge =
      runtime.get_metrics().get_gauge("rpc_connections", "Open inbound connections");
  std::unique_ptr<Listener> listener;
  std::unique_ptr<DatagramListener> datagram_listener;
  TaskScope scope;
};

RpcServer::RpcServer(Runtime& runtime, Network& network, NodeId node_id)
    : state_(std::make_unique<State>(runtime, network, node_id)) {}

RpcServer::~RpcServer() = default;

Result<std::string> RpcServer::listen(const std::string& address) {
  QFS_ASSIGN_OR_RETURN(state_->listener,
                       state_->network.listen(address, [this](std::unique_ptr<Stream> stream) {
                         state_->add_connection(std::move(stream));
                       }));
  return state_->listener->get_address();
}

Result<void> RpcServer::listen_for_datagrams(const std::string& address) {
  auto listener = std::make_unique<DatagramListener>(
      state_->runtime, [this](Frame frame, const ReturnPath& return_path) {
        state_->accept_request(
            {.principal = {Access::kClient, return_path.credential_id}, .return_path = return_path},
            std::move(frame));
      });
  QFS_RETURN_IF_ERROR(listener->start_listening(state_->network, address));
  state_->datagram_listener = std::move(listener);
  return {};
}

void RpcServer::defer_datagrams(TimePoint resume_time) {
  if (state_->datagram_listener) state_->datagram_listener->defer_receiving(resume_time);
}

void RpcServer::stop() {
  state_->listener.reset();
  state_->scope.cancel_all();
  state_->connections.clear();
  state_->hellos.clear();
  state_->version_refusals.clear();
  state_->datagram_listener.reset();
}

uint64_t RpcServer::get_accepted_connection_count() const { return state_->last_connection_id; }

void RpcServer::set_queue_timeout(uint16_t method_id, QueueTimeoutFunction get_queue_timeout) {
  state_->registrations.at(method_id).get_queue_timeout = get_queue_timeout;
}

bool RpcServer::is_connection_open(uint64_t connection_id) const {
  return state_->connections.contains(connection_id);
}

void RpcServer::set_cluster_version(FeatureVersion cluster_version) {
  state_->cluster_version = cluster_version;
  for (const auto& [connection_id, hello] : state_->hellos) {
    state_->update_version_refusal(connection_id, hello);
  }
}

void RpcServer::allow_any_version(uint16_t method_id) {
  state_->registrations.at(method_id).allows_any_version = true;
}

void RpcServer::set_authorizer(Authorizer authorizer) {
  state_->authorizer = std::move(authorizer);
}

Result<CredentialPointer> RpcServer::find_credential(Principal principal) const {
  return state_->authorize_request(principal, 0);
}

void RpcServer::close_revoked_connections() {
  for (const auto& [connection_id, connection] : state_->connections) {
    if (!connection->is_closed() &&
        state_->is_revoked(connection->get_stream()->get_peer_principal())) {
      State::close_revoked_connection(*connection);
    }
  }
}

proto::ConnectedClientList RpcServer::list_connected_clients() const {
  proto::ConnectedClientList list;
  std::set<std::string> listed_clients;
  for (const auto& [connection_id, hello] : state_->hellos) {
    if (!hello.has_client_name()) continue;
    const std::string address =
        state_->connections.at(connection_id)->get_stream()->get_remote_address();
    proto::ConnectedClient client;
    *client.mutable_hello() = hello;
    client.set_host(address.substr(0, address.rfind(':')));
    if (listed_clients.insert(client.SerializeAsString()).second) {
      *list.add_clients() = std::move(client);
    }
  }
  return list;
}

bool RpcServer::send_raw_notification(uint64_t connection_id, uint16_t method_id,
                                      std::string_view message) {
  const auto found = state_->connections.find(connection_id);
  if (found == state_->connections.end() || found->second->is_closed() ||
      found->second->get_queued_bytes() > kMaxQueuedNotificationBytes ||
      message.size() > kMaxMessageBytes) {
    return false;
  }
  found->second->send_frame({.kind = FrameKind::kOneWayRequest, .method_id = method_id}, message,
                            {});
  return true;
}

void RpcServer::register_raw_handler(uint16_t method_id, const char* name, Access required_access,
                                     Queueing queueing, int weight, bool allows_datagrams,
                                     RawHandler handler) {
  prometheus::Counter& request_counter = state_->runtime.get_metrics().get_counter(
      "rpc_requests_total", "Requests that were accepted", {{"method", name}});
  const bool is_new =
      state_->registrations
          .emplace(method_id,
                   State::Registration{name, required_access, queueing, weight, allows_datagrams,
                                       std::move(handler), request_counter})
          .second;
  QFS_CHECK(is_new);
}

}  // namespace quorumfs
