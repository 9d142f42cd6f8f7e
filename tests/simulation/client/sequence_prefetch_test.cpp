// Reads of numbered files. The client's counters show what was fetched before it was needed.
#include "client/sequence_prefetcher.h"
#include "client_fixture.h"

namespace quorumfs {
namespace {

constexpr uint64_t kFrameSize = 300'000;
constexpr int kFrameCount = 60;

class SequencePrefetchTest : public ClientFixture {
 protected:
  SequencePrefetchTest() {
    for (int number = 0; number < kFrameCount; ++number) {
      frames.push_back(create_file(get_name(number)));
      write_frame(number, static_cast<char>(number));
    }
  }

  static std::string get_name(int number) { return fmt::format("shot_v2.{:04}.jp2", number); }

  void write_frame(int number, char value, uint64_t size = kFrameSize) {
    get_value(run(*second, second->write_file(frames[number], 0,
                                              Buffer::copy_from(std::string(size, value)))));
  }

  std::string read_frame(int number, uint64_t length = kFrameSize) {
    const FileAttributes attributes =
        get_value(run(*first, first->look_up_entry(kRootInodeId, get_name(number))));
    const Buffer data = get_value(run(*first, first->read_file(attributes.handle, 0, length)));
    simulator.run_for(20ms);
    return std::string(data.get_view());
  }

  double get_metric(const std::string& name) {
    return first->get_runtime().get_metrics().get_values()[name];
  }

  std::vector<FileHandle> frames;
};

class SequenceStepTest : public SequencePrefetchTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Steps, SequenceStepTest, testing::Values(1, 2, -1));

TEST_P(SequenceStepTest, FramesAfterTheFifthAreCachedAndAQuarterIsFetchedInVain) {
  for (int index = 0; index < 25; ++index) {
    const int number = (GetParam() < 0 ? kFrameCount - 1 : 0) + index * GetParam();
    EXPECT_TRUE(read_frame(number) == std::string(kFrameSize, static_cast<char>(number)));
    EXPECT_EQ(get_metric("client_cache_hit_bytes_total"), std::max(index - 4, 0) * kFrameSize);
    EXPECT_LE(get_metric("client_fetched_bytes_total"), 1.25 * (index + 1) * kFrameSize);
  }
}

TEST_F(SequencePrefetchTest, PrefetchedFrameShowsALaterWriteAndALaterReplacement) {
  for (int number = 0; number < 12; ++number) read_frame(number);
  ASSERT_GE(get_metric("client_fetched_bytes_total"), 14 * kFrameSize);
  write_frame(12, 'w');
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, get_name(13)))));
  frames[13] = create_file(get_name(13));
  write_frame(13, 'r');
  EXPECT_TRUE(read_frame(12) == std::string(kFrameSize, 'w'));
  EXPECT_TRUE(read_frame(13) == std::string(kFrameSize, 'r'));
}

TEST_F(SequencePrefetchTest, ReadsOfHeadersAndOfShuffledFramesFetchNothingElse) {
  for (int number = 0; number < 30; ++number) read_frame(number, 1000);
  EXPECT_EQ(get_metric("client_fetched_bytes_total"), 30 * 1000);
  for (const int number : {31, 40, 33, 34, 50, 52, 45, 37, 58, 57}) read_frame(number);
  EXPECT_EQ(get_metric("client_fetched_bytes_total"), 30 * 1000 + 10 * kFrameSize);
}

TEST_F(SequencePrefetchTest, LargeSuccessorIsFetchedOnlyInPart) {
  write_frame(5, 'l', 20 * kFrameSize);
  for (int number = 0; number < 5; ++number) read_frame(number);
  EXPECT_EQ(get_metric("client_fetched_bytes_total"), 6 * kFrameSize);
}

TEST(NumberedNameTest, LastNumberBeforeTheExtensionChanges) {
  for (const auto& [name, expected_name] :
       std::map<std::string, std::string>{{"9", "10"},
                                          {"a.0099.exr", "a.0100.exr"},
                                          {"v2_7.mp4", "v2_8.mp4"},
                                          {"cache.12", "cache.13"},
                                          {"f1.bgeo.sc", "f2.bgeo.sc"}}) {
    const NumberedName parsed = NumberedName::parse(name).value_or(NumberedName());
    EXPECT_EQ(parsed.format_with_number(parsed.number + 1), expected_name);
  }
  for (const char* name : {"", ".", "movie.mp4", "a.99999999999999999999.exr"})
    EXPECT_FALSE(NumberedName::parse(name)) << name;
}

}  // namespace
}  // namespace quorumfs
