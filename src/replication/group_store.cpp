#include "replication/group_store.h"

#include "common/check.h"

namespace quorumfs {

void GroupStore::replace(std::string_view old_key, std::string_view new_key,
                         std::string_view value) {
  erase(old_key);
  insert(new_key, std::string(value));
}

std::optional<std::string> GroupStore::get(std::string_view key) const {
  return std::optional<std::string>(get_view(key));
}

bool GroupStore::get_record(std::string_view key, google::protobuf::MessageLite& record) const {
  const std::optional<std::string_view> value = get_view(key);
  if (!value) return false;
  QFS_CHECK(record.ParseFromArray(value->data(), static_cast<int>(value->size())));
  return true;
}

void GroupStore::put_record(std::string_view key, const google::protobuf::MessageLite& record) {
  put(key, record.SerializeAsString());
}

}  // namespace quorumfs
