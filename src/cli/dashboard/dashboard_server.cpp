#include "cli/dashboard/dashboard_server.h"

#include <civetweb.h>

#include <array>

#include "dashboard_files.h"

namespace quorumfs {
namespace {

int send_response(mg_connection* connection, int status, const char* content_type,
                  std::string_view body) {
  const std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'self'; style-src 'unsafe-inline'\r\n"
      "Connection: close\r\n\r\n",
      status, mg_get_response_code_text(connection, status), content_type, body.size());
  mg_write(connection, head.data(), head.size());
  mg_write(connection, body.data(), body.size());
  return status;
}

}  // namespace

DashboardServer::~DashboardServer() {
  if (context_ != nullptr) mg_stop(context_);
}

Result<void> DashboardServer::listen(const std::string& address) {
  std::array<const char*, 7> options{"listening_ports",    address.c_str(), "num_threads", "4",
                                     "request_timeout_ms", "5000",          nullptr};
  mg_callbacks callbacks{};
  callbacks.begin_request = [](mg_connection* connection) {
    void* server = mg_get_user_data(mg_get_context(connection));
    return static_cast<DashboardServer*>(server)->handle_request(connection);
  };
  context_ = mg_start(&callbacks, this, options.data());
  if (context_ != nullptr) return {};
  return make_error(ErrorCode::kUnavailable,
                    "cannot listen on {}: the port is in use, or the address is not one of this "
                    "machine",
                    address);
}

void DashboardServer::publish_state(std::string json) {
  const std::lock_guard lock(mutex_);
  state_ = std::move(json);
}

int DashboardServer::handle_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  if (std::string_view(request.request_method) != "GET") {
    return send_response(connection, 405, "text/plain", "The dashboard is read-only.\n");
  }
  const std::string_view path = request.local_uri != nullptr ? request.local_uri : "";
  if (path == "/") return send_response(connection, 200, "text/html", kDashboardPage);
  if (path == "/dashboard.js") return send_response(connection, 200, "text/javascript", kDashboardScript);
  if (path != "/state.json") return send_response(connection, 404, "text/plain", "Not found.\n");
  std::unique_lock lock(mutex_);
  const std::string state = state_;
  lock.unlock();
  return send_response(connection, 200, "application/json", state);
}

}  // namespace quorumfs
