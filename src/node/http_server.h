#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/result.h"

namespace quorumfs {

struct HttpResponse {
  std::string content_type;
  std::string body;
};

// Receives the path of a GET request, without its query. nullopt answers 404.
using HttpHandler = std::function<std::optional<HttpResponse>(std::string_view path)>;

// Serves read-only HTTP at `address` (host:port) until the result is destroyed, which does not
// wait for clients. `handler` runs on the server's own thread. Connections are limited in number
// and duration. Errors: kInvalidArgument; kUnavailable if the address cannot be bound.
Result<std::shared_ptr<void>> start_http_server(const std::string& address, HttpHandler handler);

}  // namespace quorumfs
