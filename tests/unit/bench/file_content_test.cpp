#include "bench/file_content.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <map>
#include <set>

#include "bench/directory_set.h"
#include "bench/night_mix.h"
#include "support/result_assertions.h"

namespace quorumfs::bench {
namespace {

TEST(FileContentTest, EveryChangedByteOfARecordIsDetected) {
  const FileContent content{.seed = 7, .min_record_bytes = 8, .max_record_bytes = 40};
  for (uint32_t sequence = 0; sequence < 200; ++sequence) {
    std::string record(content.generate_record(sequence).get_view());
    ASSERT_EQ(content.decode_sequence(record), sequence);
    ASSERT_TRUE(content.is_record_equal(sequence, record));
    ASSERT_FALSE(content.is_record_equal(sequence, record + "x"));
    for (char& byte : record) {
      byte ^= 0x10;
      ASSERT_FALSE(content.is_record_equal(sequence, record));
      byte ^= 0x10;
    }
  }
}

TEST(FileContentTest, BytesAreUniformAndNoWordRepeats) {
  std::array<double, 256> byte_counts{};
  std::set<std::string> words;
  constexpr uint32_t kRecordBytes = 8192;
  constexpr uint32_t kRecordCount = 64;
  for (uint32_t index = 0; index < kRecordCount; ++index) {
    const FileContent content{index / 8, kRecordBytes, kRecordBytes};
    const Buffer record = content.generate_record(index % 8);
    for (const unsigned char byte : record.get_view()) ++byte_counts[byte];
    for (size_t i = 0; i < record.size(); i += 8) words.emplace(record.data() + i, 8);
  }
  double entropy_bits = 0;
  for (const double count : byte_counts) {
    const double probability = count / (kRecordBytes * kRecordCount);
    entropy_bits -= probability * std::log2(probability);
  }
  EXPECT_GT(entropy_bits, 7.99);
  EXPECT_EQ(words.size(), kRecordBytes * kRecordCount / 8);
}

TEST(DirectorySetTest, DirectoriesFollowZipfsLaw) {
  const DirectorySet directories("/root", 4, 1);
  std::mt19937_64 random_engine(1);
  std::map<std::string, int> file_counts;
  for (int i = 0; i < 25'000; ++i) {
    const std::string path = directories.choose_new_file(random_engine, "log", 8, 8).path;
    ++file_counts[path.substr(0, path.rfind('/'))];
  }
  for (int rank = 1; rank <= 4; ++rank) {
    EXPECT_NEAR(file_counts[directories.get_paths()[rank - 1]], 12'000.0 / rank, 300);
  }
}

TEST(NightMixTest, MeanWriteIs13KilobytesWithOneFilePer29Writes) {
  std::mt19937_64 random_engine(1);
  constexpr int kArrivalCount = 500'000;
  double write_count = 0;
  double byte_count = 0;
  double file_count = 0;
  for (int i = 0; i < kArrivalCount; ++i) {
    const auto [kind, arrival_write_count] = draw_arrival(random_engine);
    const FileContent content{random_engine(), kind->min_record_bytes, kind->max_record_bytes};
    for (uint32_t sequence = 0; sequence < arrival_write_count; ++sequence) {
      byte_count += content.get_record_length(sequence);
    }
    write_count += arrival_write_count;
    file_count += kind != &kLog;
  }
  EXPECT_NEAR(byte_count / write_count, 13'100, 400);
  EXPECT_NEAR(write_count / file_count, 29, 1);
  EXPECT_NEAR(kArrivalCount / write_count, kArrivalsPerWrite, 0.01);
}

TEST(ManifestTest, InvalidRecordLengthIsRefused) {
  const std::string text = format_manifest({{.path = "/file", .content = {1, 100, 99}}});
  EXPECT_TRUE(is_error(parse_manifest(text), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs::bench
