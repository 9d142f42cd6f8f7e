#include "common/buffer.h"

#include <algorithm>
#include <new>

namespace quorumfs {

Buffer Buffer::allocate(size_t size) {
  return {std::make_shared_for_overwrite<char[]>(size), size};
}

Buffer Buffer::allocate_aligned(size_t size) {
  constexpr std::align_val_t kAlignment{kDirectIoAlignment};
  return {std::shared_ptr<char[]>(static_cast<char*>(::operator new(size, kAlignment)),
                                  [](char* data) { ::operator delete(data, kAlignment); }),
          size};
}

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.get_mutable_data());
  return buffer;
}

}  // namespace quorumfs
