#include "metadata/snapshots/preserved_rows.h"

#include "metadata/state/keys.h"
#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

// A NUL follows a name, so that the versions of one name are adjacent.
std::string_view get_terminator(std::string_view live_key) {
  const bool has_name =
      live_key.starts_with(keys::kEntryTag) || live_key.starts_with(keys::kExtendedAttributeTag);
  return {"\0", has_name ? size_t{1} : 0};
}

}  // namespace

std::string make_preserved_key(std::string_view live_key, SnapshotId death_id) {
  return encode_key(keys::kPreservedRowTag, live_key, get_terminator(live_key), death_id);
}

std::string make_preserved_prefix(std::string_view live_prefix) {
  return encode_key(keys::kPreservedRowTag, live_prefix);
}

PreservedRow parse_preserved_row(std::string_view key, std::string_view value) {
  key.remove_prefix(1);
  VarintReader reader(value);
  const RowLifetime lifetime{reader.read_varint(), reader.read_varint(),
                             decode_key_integer<SnapshotId>(key, key.size() - sizeof(SnapshotId))};
  key.remove_suffix(sizeof(SnapshotId) + get_terminator(key).size());
  return {key, value.substr(reader.get_position()), lifetime};
}

std::string make_index_key(VolumeId volume_id, SnapshotId death_id, std::string_view live_key) {
  return encode_key(keys::kPreservedIndexTag, volume_id, death_id, live_key);
}

PreservedRow parse_index_row(std::string_view key, std::string_view value) {
  keys::KeyParser parser(key);
  return {.key = key.substr(1 + sizeof(VolumeId) + sizeof(SnapshotId)),
          .lifetime = {parser.read_integer<VolumeId>(), VarintReader(value).read_varint(),
                       parser.read_integer<SnapshotId>()}};
}

void put_preserved_row(GroupStore& store, const PreservedRow& row) {
  if (row.lifetime.is_empty()) return;
  store.put(make_preserved_key(row.key, row.lifetime.death_id),
            encode_varints(row.lifetime.volume_id, row.lifetime.birth_id).append(row.value));
  put_index_row(store, row.key, row.lifetime);
}

void put_index_row(GroupStore& store, std::string_view live_key, RowLifetime lifetime) {
  store.put(make_index_key(lifetime.volume_id, lifetime.death_id, live_key),
            encode_varints(lifetime.birth_id));
}

void erase_preserved_row(GroupStore& store, std::string_view live_key, RowLifetime lifetime) {
  store.erase(make_preserved_key(live_key, lifetime.death_id));
  store.erase(make_index_key(lifetime.volume_id, lifetime.death_id, live_key));
}

void scan_preserved_rows(const GroupStore& store, std::string_view begin, std::string_view end,
                         absl::FunctionRef<bool(const PreservedRow&)> visitor) {
  store.scan(begin, end, [&](std::string_view key, std::string_view value) {
    return visitor(parse_preserved_row(key, value));
  });
}

}  // namespace quorumfs
