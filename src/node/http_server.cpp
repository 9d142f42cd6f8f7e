#include "node/http_server.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "common/time.h"
#include "io/network/address.h"

namespace quorumfs {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr int kMaxConnectionCount = 32;
constexpr size_t kMaxBufferedBytes = 16 << 10;
constexpr Duration kConnectionTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

class HttpServer {
 public:
  // Throws boost::system::system_error if it cannot listen.
  HttpServer(const std::string& host, uint16_t port, HttpHandler handler)
      : handler_(std::move(handler)),
        acceptor_(context_, *tcp::resolver(context_).resolve(host, std::to_string(port)).begin()) {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { context_.run(); });
  }

  ~HttpServer() {
    context_.stop();
    thread_.join();
  }

 private:
  asio::awaitable<void> accept_connections() {
    while (true) {
      boost::system::error_code error;
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(use_awaitable);
      } else if (connection_count_ < kMaxConnectionCount) {
        ++connection_count_;
        asio::co_spawn(context_, serve_request(std::move(socket)), asio::detached);
      }
    }
  }

  // A timeout or a malformed request throws, which closes the connection.
  asio::awaitable<void> serve_request(tcp::socket socket) {
    const absl::Cleanup release_slot = [this] { --connection_count_; };
    boost::beast::tcp_stream stream(std::move(socket));
    stream.expires_after(kConnectionTimeout);
    boost::beast::flat_buffer buffer(kMaxBufferedBytes);
    http::request<http::empty_body> request;
    co_await http::async_read(stream, buffer, request, use_awaitable);

    const std::string target(request.target());
    http::response<http::string_body> response(http::status::ok, request.version());
    if (request.method() != http::verb::get) {
      response.result(http::status::method_not_allowed);
    } else if (std::optional<HttpResponse> page = handler_(target.substr(0, target.find('?')))) {
      response.set(http::field::content_type, page->content_type);
      response.body() = std::move(page->body);
    } else {
      response.result(http::status::not_found);
    }
    response.keep_alive(false);
    response.prepare_payload();
    co_await http::async_write(stream, response, use_awaitable);
  }

  HttpHandler handler_;
  int connection_count_ = 0;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  std::thread thread_;
};

}  // namespace

Result<std::shared_ptr<void>> start_http_server(const std::string& address, HttpHandler handler) {
  QFS_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  try {
    return std::make_shared<HttpServer>(parsed.get_host_without_brackets(), parsed.port,
                                        std::move(handler));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot serve HTTP on {}: {}", address,
                      error.code().message());
  }
}

}  // namespace quorumfs
