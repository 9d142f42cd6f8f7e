#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "common/result.h"

struct mg_connection;
struct mg_context;

namespace quorumfs {

// Serves the page and /state.json over HTTP, from its own threads. Only GET is allowed.
class DashboardServer {
 public:
  ~DashboardServer();

  // Errors: kUnavailable if `address` (host:port) cannot be bound.
  Result<void> listen(const std::string& address);
  // Replaces the body of /state.json. Thread-safe.
  void publish_state(std::string json);

 private:
  int handle_request(mg_connection* connection);

  mg_context* context_ = nullptr;
  std::mutex mutex_;
  std::string state_ = "null";  // Guarded by mutex_.
};

}  // namespace quorumfs
