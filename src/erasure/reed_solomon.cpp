#include "erasure/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <array>
#include <cstdint>

namespace quorumfs {
namespace {

using MatrixRow = std::array<uint8_t, kDataShardCount>;

struct Generator {
  Generator() {
    gf_gen_cauchy1_matrix(reinterpret_cast<uint8_t*>(rows.data()), kShardCount, kDataShardCount);
    ec_init_tables(kDataShardCount, kParityShardCount,
                   reinterpret_cast<uint8_t*>(&rows[kDataShardCount]), parity_tables.data());
  }

  std::array<MatrixRow, kShardCount> rows;
  std::array<uint8_t, kTableBytesPerCoefficient * kDataShardCount * kParityShardCount>
      parity_tables;
};

// Constant after construction; ISA-L's signatures lack const.
Generator& get_generator() {
  static Generator generator;
  return generator;
}

// Returns the coefficients that combine the first 10 `sources` into shard `target_index`.
MatrixRow compute_coefficients(std::span<const ShardView> sources, int target_index) {
  const auto& rows = get_generator().rows;
  std::array<MatrixRow, kDataShardCount> source_rows;
  for (int i = 0; i < kDataShardCount; ++i) source_rows[i] = rows.at(sources[i].shard_index);
  std::array<MatrixRow, kDataShardCount> inverse;
  // Any 10 distinct rows of a Cauchy generator are independent.
  QFS_CHECK(gf_invert_matrix(reinterpret_cast<uint8_t*>(source_rows.data()),
                             reinterpret_cast<uint8_t*>(inverse.data()), kDataShardCount) == 0);
  const MatrixRow& target_row = rows.at(target_index);
  MatrixRow coefficients{};
  for (int row = 0; row < kDataShardCount; ++row) {
    if (target_row[row] == 0) continue;
    for (int column = 0; column < kDataShardCount; ++column) {
      coefficients[column] ^= gf_mul(target_row[row], inverse[row][column]);
    }
  }
  return coefficients;
}

}  // namespace

void encode_parity(std::span<char* const, kShardCount> shards, size_t length) {
  std::array<uint8_t*, kShardCount> areas;
  for (int i = 0; i < kShardCount; ++i) areas[i] = reinterpret_cast<uint8_t*>(shards[i]);
  ec_encode_data(static_cast<int>(length), kDataShardCount, kParityShardCount,
                 get_generator().parity_tables.data(), areas.data(), &areas[kDataShardCount]);
}

Buffer rebuild_shard(std::span<const ShardView> sources, int target_index) {
  QFS_CHECK(sources.size() >= kDataShardCount);
  const size_t length = sources[0].bytes.size();
  std::array<uint8_t*, kDataShardCount> inputs;
  for (int i = 0; i < kDataShardCount; ++i) {
    QFS_CHECK(sources[i].bytes.size() == length);
    inputs[i] = reinterpret_cast<uint8_t*>(const_cast<char*>(sources[i].bytes.data()));
  }
  MatrixRow coefficients = compute_coefficients(sources, target_index);
  std::array<uint8_t, kTableBytesPerCoefficient * kDataShardCount> tables;
  ec_init_tables(kDataShardCount, 1, coefficients.data(), tables.data());
  Buffer shard = Buffer::allocate(length);
  auto* output = reinterpret_cast<uint8_t*>(shard.get_mutable_data());
  ec_encode_data(static_cast<int>(length), kDataShardCount, 1, tables.data(), inputs.data(),
                 &output);
  return shard;
}

}  // namespace quorumfs
