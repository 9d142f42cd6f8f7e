#include "node.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <memory>
#include <random>
#include <utility>

#include "transport.h"

namespace quorumfs::night_floor {
namespace {

constexpr int kFollowerQuorum = 4;
constexpr size_t kBlockBytes = 4096;
constexpr size_t kMaxBatchBytes = 32 << 20;

// A prewritten ring of random bytes.
class Journal {
 public:
  Journal(const std::string& path, size_t size)
      : size_(size),
        batch_size_(std::min(size, kMaxBatchBytes)),
        batch_(static_cast<char*>(std::aligned_alloc(kBlockBytes, batch_size_)), &std::free),
        descriptor_(check_call(open(path.c_str(), O_CREAT | O_WRONLY | O_DIRECT | O_DSYNC, 0600),
                               "open " + path)) {
    std::generate_n(batch_.get(), batch_size_, std::mt19937(std::random_device()()));
    while (offset_ < size_) write_batch(std::min(batch_size_, size_ - offset_));
  }

  void write_batch(size_t length) {
    length = std::min((length + kBlockBytes - 1) / kBlockBytes * kBlockBytes, batch_size_);
    if (offset_ + length > size_) offset_ = 0;
    offset_ += check_call(pwrite(descriptor_, batch_.get(), length, offset_), "pwrite");
  }

 private:
  const size_t size_;
  const size_t batch_size_;
  std::unique_ptr<char, decltype(&std::free)> batch_;
  const int descriptor_;
  size_t offset_ = 0;
};

class Node {
 public:
  explicit Node(const NodeOptions& options)
      : journal_(options.journal_path, size_t{options.journal_mib} << 20),
        follower_addresses_(resolve_addresses(options.followers)) {
    transport_.listen_at(resolve_addresses({options.address}).front());
  }

  void run_iteration() {
    transport_.receive_messages(
        1, [this](const Peer& peer, const Header& header) { handle_message(peer, header); });
    if (replicating_commits_.empty() && !waiting_commits_.empty()) start_round();
    if (unsynced_stores_.empty()) return;
    journal_.write_batch(std::exchange(unsynced_bytes_, 0));
    answer_requests(unsynced_stores_, MessageType::kStored);
  }

 private:
  using Requests = std::vector<std::pair<Peer, uint64_t>>;

  void handle_message(const Peer& peer, const Header& header) {
    if (header.type == MessageType::kStore) {
      unsynced_stores_.emplace_back(peer, header.id);
      unsynced_bytes_ += sizeof header + header.length;
    } else if (header.type == MessageType::kCommit) {
      waiting_commits_.emplace_back(peer, header.id);
    } else if (header.id == round_ && ++response_count_ == kFollowerQuorum) {
      answer_requests(replicating_commits_, MessageType::kCommitted);
    }
  }

  void start_round() {
    while (followers_.size() < follower_addresses_.size()) {
      followers_.push_back(transport_.connect_stream(follower_addresses_[followers_.size()]));
    }
    replicating_commits_.swap(waiting_commits_);
    ++round_;
    response_count_ = 0;
    const uint32_t length =
        std::min<size_t>(replicating_commits_.size() * kCommitBytes, kMaxPayloadBytes);
    for (const Peer& follower : followers_) {
      transport_.send_message(follower, {length, MessageType::kStore, round_});
    }
    journal_.write_batch(length);
  }

  void answer_requests(Requests& requests, MessageType type) {
    for (const auto& [peer, id] : requests) transport_.send_message(peer, {0, type, id});
    requests.clear();
  }

  Journal journal_;
  Transport transport_;
  const std::vector<sockaddr_in> follower_addresses_;
  std::vector<Peer> followers_;
  Requests unsynced_stores_;
  size_t unsynced_bytes_ = 0;
  Requests waiting_commits_;
  Requests replicating_commits_;
  uint64_t round_ = 0;
  int response_count_ = 0;
};

}  // namespace

void run_node(const NodeOptions& options) {
  Node node(options);
  std::cout << "ready\n" << std::flush;
  while (true) node.run_iteration();
}

}  // namespace quorumfs::night_floor
