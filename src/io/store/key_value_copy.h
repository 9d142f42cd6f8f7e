#pragma once

#include "common/buffer.h"
#include "io/store/key_value_store.h"

namespace quorumfs {

// Makes the views of `updates` refer to the returned buffer.
inline Buffer copy_referenced_bytes(std::vector<KeyValueUpdate>& updates) {
  size_t byte_count = 0;
  for (const KeyValueUpdate& update : updates)
    byte_count += update.key.size() + update.value.size();
  Buffer bytes = Buffer::allocate(byte_count);
  char* output = bytes.get_mutable_data();
  for (KeyValueUpdate& update : updates) {
    for (std::string_view* view : {&update.key, &update.value}) {
      *view = {output, view->copy(output, view->size())};
      output += view->size();
    }
  }
  return bytes;
}

}  // namespace quorumfs
