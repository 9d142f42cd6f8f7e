#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>

#include "io/store/key_value_store.h"

namespace quorumfs {

// The ordered key-value state of one replica. Only the StateMachine's apply_command() and
// flush_to_store() modify it; any code in its strand may read it. Changes are buffered, so a
// key that is overwritten often reaches the disk rarely. A scan costs several times as much as a
// get.
//
// Methods do not fail. After a disk error a read finds nothing, and the node discards every
// response and proposal from then on. Any other action on an absent key must check has_failed().
class GroupStore {
 public:
  using Visitor = KeyValueReader::Visitor;
  using GapHandler = KeyValueReader::GapHandler;

  virtual ~GroupStore() = default;

  // The view is valid until the next call of a method of this store, or the next suspension.
  virtual std::optional<std::string_view> get_view(std::string_view key) const = 0;
  // Visits the keys in [begin, end) in ascending order. An empty `end` is unbounded. `visitor` may
  // read the store but must not modify it.
  virtual void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const = 0;
  // See KeyValueReader::scan_interruptibly(). Gaps differ between replicas, so a command must not
  // use it.
  virtual void scan_interruptibly(std::string_view begin, std::string_view end,
                                  const Visitor& visitor, const GapHandler& gap_handler) const {
    scan(begin, end, visitor);
  }

  // True after a disk error: a key that a read did not find may exist.
  virtual bool has_failed() const { return false; }

  virtual void put(std::string_view key, std::string value) = 0;
  // Like put(), for a `key` that is absent. If it is erased before the next flush, neither change
  // reaches the disk.
  virtual void insert(std::string_view key, std::string value) { put(key, std::move(value)); }
  // Does nothing if `key` is absent.
  virtual void erase(std::string_view key) = 0;
  // Erases `old_key` and inserts the greater `new_key`. `value` must not be a view of this store.
  virtual void replace(std::string_view old_key, std::string_view new_key, std::string_view value);

  std::optional<std::string> get(std::string_view key) const;
  // Parses the value of `key` into `record`. Returns false if `key` is absent.
  bool get_record(std::string_view key, google::protobuf::MessageLite& record) const;
  void put_record(std::string_view key, const google::protobuf::MessageLite& record);
};

}  // namespace quorumfs
