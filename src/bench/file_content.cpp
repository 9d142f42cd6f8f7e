#include "bench/file_content.h"

#include <cstring>

namespace quorumfs::bench {
namespace {

// Odd, so that multiplication by it is invertible modulo 2^64.
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kInverseMultiplier = 0xf1de83e19937733d;
static_assert(kMultiplier * kInverseMultiplier == 1);

// One multiplication per word, with no dependency between words.
uint64_t mix_bits(uint64_t value) {
  const auto product = static_cast<unsigned __int128>(value) * (value ^ 0xd6e8feb86659fd93);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

uint64_t encode_header(uint64_t seed, uint32_t sequence) { return seed + sequence * kMultiplier; }

// Calls `visit(offset, word, byte_count)` for each word of a record. Only the last can be short.
template <typename Visitor>
void visit_words(uint64_t header, size_t length, Visitor visit) {
  visit(0, header, sizeof header);
  uint64_t counter = mix_bits(header);
  size_t offset = sizeof header;
  for (; offset + sizeof counter <= length; offset += sizeof counter) {
    visit(offset, mix_bits(counter += kMultiplier), sizeof counter);
  }
  visit(offset, mix_bits(counter + kMultiplier), length - offset);
}

}  // namespace

uint32_t FileContent::get_record_length(uint32_t sequence) const {
  return min_record_bytes +
         mix_bits(~encode_header(seed, sequence)) % (max_record_bytes - min_record_bytes + 1);
}

Buffer FileContent::generate_record(uint32_t sequence) const {
  Buffer record = Buffer::allocate(get_record_length(sequence));
  char* const destination = record.get_mutable_data();
  visit_words(encode_header(seed, sequence), record.size(),
              [destination](size_t offset, uint64_t word, size_t byte_count) {
                std::memcpy(destination + offset, &word, byte_count);
              });
  return record;
}

uint64_t FileContent::decode_sequence(std::string_view bytes) const {
  uint64_t header = 0;
  std::memcpy(&header, bytes.data(), sizeof header);
  return (header - seed) * kInverseMultiplier;
}

bool FileContent::is_record_equal(uint32_t sequence, std::string_view bytes) const {
  if (bytes.size() != get_record_length(sequence)) return false;
  bool is_equal = true;
  visit_words(encode_header(seed, sequence), bytes.size(),
              [&](size_t offset, uint64_t word, size_t byte_count) {
                is_equal &= std::memcmp(bytes.data() + offset, &word, byte_count) == 0;
              });
  return is_equal;
}

}  // namespace quorumfs::bench
