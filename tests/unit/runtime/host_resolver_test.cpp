#include "io/network/host_resolver.h"

#include <gmock/gmock.h>

#include <condition_variable>

#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::HasSubstr;

constexpr const char* kNamedAddress = "node.test:1";

// Each lookup blocks until it has a response.
class MockDns {
 public:
  // `response` fails the lookup unless it is a numeric host:port.
  void add_response(std::string response) {
    const std::lock_guard lock(mutex_);
    responses_.push_back(std::move(response));
    response_added_.notify_one();
  }

  Result<HostResolver::Addresses> take_response() {
    std::unique_lock lock(mutex_);
    response_added_.wait(lock, [this] { return !responses_.empty(); });
    const std::string response = std::move(responses_.front());
    responses_.pop_front();
    return resolve_address(response, /*may_block=*/false);
  }

 private:
  std::mutex mutex_;
  std::condition_variable response_added_;
  std::deque<std::string> responses_;
};

class HostResolverTest : public testing::Test {
 protected:
  // Returns the first address, or the error message.
  std::string resolve_name(const std::string& address = kNamedAddress) {
    const auto result = loop.run_task(resolver->resolve_for_connect(loop, address));
    return result ? format_socket_address(result->front()) : result.error().message;
  }

  // Adds `response` once the prefetch waits. A pending lookup could take an earlier one.
  bool prefetch_with_response(const std::string& response) {
    const auto prefetch_address = [&]() -> Task<bool> {
      loop.post([this, response] { dns->add_response(response); });
      co_return co_await resolver->prefetch_address(loop, kNamedAddress);
    };
    return loop.run_task(prefetch_address());
  }

  bool resolve_until(const std::string& expected_address) {
    for (const Deadline deadline = loop.get_time() + 20s; loop.get_time() < deadline;) {
      if (resolve_name() == expected_address) return true;
    }
    return false;
  }

  EventLoop loop;
  std::shared_ptr<MockDns> dns = std::make_shared<MockDns>();
  std::shared_ptr<HostResolver> resolver = std::make_shared<HostResolver>(
      [dns = dns](const std::string&) { return dns->take_response(); });
};

TEST_F(HostResolverTest, NumericAndMalformedAddressesNeedNoLookup) {
  EXPECT_EQ(resolve_name("[::1]:7"), "[::1]:7");
  EXPECT_TRUE(loop.run_task(resolver->prefetch_address(loop, "127.0.0.1:7")));
  EXPECT_THAT(resolve_name("node.test"), HasSubstr("is not host:port"));
}

TEST_F(HostResolverTest, LastAddressIsReturnedIfLookupsFailOrBlock) {
  ASSERT_TRUE(prefetch_with_response("127.0.0.1:1"));
  dns->add_response(kNamedAddress);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(resolve_name(), "127.0.0.1:1");
}

TEST_F(HostResolverTest, LateResponseReplacesTheLastAddress) {
  ASSERT_TRUE(prefetch_with_response("127.0.0.1:1"));
  EXPECT_EQ(resolve_name(), "127.0.0.1:1");
  dns->add_response("127.0.0.2:1");
  EXPECT_TRUE(resolve_until("127.0.0.2:1"));
}

TEST_F(HostResolverTest, ErrorsOfAnUnknownNameMentionDns) {
  EXPECT_THAT(resolve_name(), HasSubstr("DNS lookup has no response"));
  EXPECT_FALSE(prefetch_with_response(kNamedAddress));
  EXPECT_THAT(resolve_name(), HasSubstr("DNS lookup failed"));
  dns->add_response("127.0.0.1:1");
  EXPECT_TRUE(resolve_until("127.0.0.1:1"));
}

}  // namespace
}  // namespace quorumfs
