#include "metadata/sessions/claim_table.h"

#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

constexpr int kReleaseBatchLength = 1024;
// No client reaches this sequence.
constexpr uint64_t kExpiredSequence = uint64_t{1} << 63;

auto make_claim_key(uint64_t holder_id, FileHandle handle) {
  return keys::FixedKey(keys::kClaimTag, holder_id, handle.inode_id, handle.generation);
}

}  // namespace

ClaimTable::ClaimTable(GroupStore& store, RetainedFileTable& retained_files)
    : store_(store), retained_files_(retained_files) {
  store_.scan(keys::get_tag_begin(keys::kClaimHolderTag), keys::get_tag_end(keys::kClaimHolderTag),
              [&](std::string_view key, std::string_view value) {
                holders_[keys::KeyParser(key).read_integer<uint64_t>()].sequence =
                    VarintReader(value).read_varint();
                return true;
              });
  store_.scan(keys::get_tag_begin(keys::kClaimTag), keys::get_tag_end(keys::kClaimTag),
              [&](std::string_view key, std::string_view) {
                keys::KeyParser parser(key);
                Holder& holder = holders_[parser.read_integer<uint64_t>()];
                const FileHandle handle{parser.read_integer<InodeId>(),
                                        parser.read_integer<uint64_t>()};
                holder.handles.insert(handle);
                retained_files_.add_claim(handle);
                return true;
              });
}

uint64_t ClaimTable::get_sequence(uint64_t holder_id) const {
  const auto found = holders_.find(holder_id);
  return found == holders_.end() ? 0 : found->second.sequence;
}

proto::UpdateClaimsResponse ClaimTable::make_response(
    const proto::UpdateClaimsRequest& request) const {
  proto::UpdateClaimsResponse response;
  response.set_sequence(get_sequence(request.holder_id()));
  return response;
}

void ClaimTable::update_claims(const proto::UpdateClaimsRequest& request) {
  if (!is_next_update(request)) return;
  Holder& holder = holders_[request.holder_id()];
  for (const proto::ClaimChange& change : request.changes()) {
    const FileHandle handle{change.inode_id(), change.generation()};
    if (!change.is_claimed()) {
      remove_claim(request.holder_id(), handle);
    } else if (holder.handles.insert(handle).second) {
      store_.put(make_claim_key(request.holder_id(), handle), {});
      retained_files_.add_claim(handle);
    }
  }
  store_sequence(request.holder_id(), request.sequence());
}

void ClaimTable::release_claims(uint64_t holder_id) {
  const Holder& holder = holders_[holder_id];
  for (int i = 0; i < kReleaseBatchLength && !holder.handles.empty(); ++i) {
    remove_claim(holder_id, *holder.handles.begin());
  }
  store_sequence(holder_id, kExpiredSequence);
}

void ClaimTable::remove_claim(uint64_t holder_id, FileHandle handle) {
  if (holders_.at(holder_id).handles.erase(handle) == 0) return;
  store_.erase(make_claim_key(holder_id, handle));
  retained_files_.remove_claim(handle);
}

void ClaimTable::store_sequence(uint64_t holder_id, uint64_t sequence) {
  const keys::FixedKey key(keys::kClaimHolderTag, holder_id);
  Holder& holder = holders_.at(holder_id);
  if (holder.handles.empty()) {
    store_.erase(key);
    holders_.erase(holder_id);
  } else {
    store_.put(key, encode_varints(sequence));
    holder.sequence = sequence;
  }
}

}  // namespace quorumfs
