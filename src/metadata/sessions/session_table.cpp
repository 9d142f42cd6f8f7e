#include "metadata/sessions/session_table.h"

#include <algorithm>
#include <vector>

#include "metadata/state/varint_codec.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr size_t kCachedSessionCount = 8192;
constexpr uint64_t kMaxSessionCount = 10'000'000;
constexpr int kExpiryBatchLength = 512;

}  // namespace

std::string SessionTable::SessionCodec::encode(const Session& session) {
  std::string bytes =
      encode_varints(session.epoch, session.lowest_unresolved_sequence, session.results.size());
  for (const auto& [sequence, result] : session.results) {
    bytes += encode_varints(sequence, result.size());
    bytes += result;
  }
  return bytes;
}

void SessionTable::SessionCodec::decode(std::string_view bytes, Session& session) {
  VarintReader reader(bytes);
  session.epoch = reader.read_varint();
  session.lowest_unresolved_sequence = reader.read_varint();
  for (uint64_t remaining_count = reader.read_varint(); remaining_count > 0; --remaining_count) {
    const uint64_t sequence = reader.read_varint();
    session.results.emplace(sequence, reader.read_bytes(reader.read_varint()));
  }
}

SessionTable::SessionTable(GroupStore& store, proto::PartitionHeader& header)
    : partition_header_(header), sessions_(store, keys::kSessionTag, kCachedSessionCount) {}

Result<void> SessionTable::check_may_start(const proto::SessionHeader& header,
                                           const Session* session) const {
  // This holds for an existing session too: it may have been dropped and opened again.
  if (header.epoch() < partition_header_.session_watermark()) {
    return make_error(ErrorCode::kSessionExpired, "epoch={} is below session_watermark={}",
                      header.epoch(), partition_header_.session_watermark());
  }
  if (session != nullptr && header.sequence() < session->lowest_unresolved_sequence) {
    return make_error(ErrorCode::kSessionExpired,
                      "sequence={} is below lowest_unresolved_sequence={}", header.sequence(),
                      session->lowest_unresolved_sequence);
  }
  return {};
}

Result<std::optional<std::string>> SessionTable::find_result(
    const proto::SessionHeader& header) const {
  Session buffer;
  const Session* session = sessions_.find(header.client_id(), buffer);
  if (session != nullptr) {
    const auto found = session->results.find(header.sequence());
    if (found != session->results.end()) return found->second;
  }
  QFS_RETURN_IF_ERROR(check_may_start(header, session));
  return std::nullopt;
}

Result<std::string*> SessionTable::reserve_result(const proto::SessionHeader& header) {
  Session* session = sessions_.find_for_update(header.client_id());
  if (session != nullptr) {
    const auto found = session->results.find(header.sequence());
    if (found != session->results.end()) return &found->second;
  }
  QFS_RETURN_IF_ERROR(check_may_start(header, session));
  if (session == nullptr) {
    proto::PartitionStatistics& statistics = *partition_header_.mutable_statistics();
    if (statistics.session_count() >= kMaxSessionCount) {
      return make_error(ErrorCode::kOverloaded, "the partition has {} sessions", kMaxSessionCount);
    }
    statistics.set_session_count(statistics.session_count() + 1);
    session = &sessions_.insert(header.client_id(), {});
  }

  auto& results = session->results;
  session->epoch = std::max(session->epoch, header.epoch());
  if (header.lowest_unresolved_sequence() > session->lowest_unresolved_sequence) {
    session->lowest_unresolved_sequence = header.lowest_unresolved_sequence();
    // Inserted first, so that the tree keeps its node when all older results are erased.
    results.try_emplace(header.sequence());
    results.erase(results.begin(), results.lower_bound(header.lowest_unresolved_sequence()));
  }
  const auto slot = results.try_emplace(header.sequence()).first;
  // The lowest sequence is always admitted, because resolving it is what frees the others.
  if (results.size() > kMaxSessionResultCount && slot != results.begin()) {
    results.erase(slot);
    return make_error(ErrorCode::kOverloaded, "client_id={:x} has {} unresolved results",
                      header.client_id(), kMaxSessionResultCount);
  }
  return &slot->second;
}

void SessionTable::replace_result(const proto::SessionHeader& header, std::string result) {
  Session* session = sessions_.find_for_update(header.client_id());
  if (session == nullptr) return;
  const auto found = session->results.find(header.sequence());
  if (found != session->results.end()) found->second = std::move(result);
}

void SessionTable::erase_result(const proto::SessionHeader& header) {
  if (Session* session = sessions_.find_for_update(header.client_id())) {
    session->results.erase(header.sequence());
  }
}

proto::ExpireSessions SessionTable::expire_sessions(const proto::ExpireSessions& command) {
  const Epoch watermark = std::max(partition_header_.session_watermark(), command.watermark());
  partition_header_.set_session_watermark(watermark);

  proto::ExpireSessions next_command;
  std::vector<uint64_t> expired_ids;
  int visited_count = 0;
  TimeSlice unlimited;
  sessions_.scan(command.start_client_id(), unlimited,
                 [&](uint64_t client_id, const Session& session) {
                   if (++visited_count > kExpiryBatchLength) {
                     next_command.set_watermark(watermark);
                     next_command.set_start_client_id(client_id);
                     return false;
                   }
                   if (session.epoch < watermark) expired_ids.push_back(client_id);
                   return true;
                 });
  for (const uint64_t client_id : expired_ids) sessions_.erase(client_id);
  proto::PartitionStatistics& statistics = *partition_header_.mutable_statistics();
  statistics.set_session_count(statistics.session_count() - expired_ids.size());
  return next_command;
}

}  // namespace quorumfs
