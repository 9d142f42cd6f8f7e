#include "client_fixture.h"
#include "protocol/claim_timing.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

class ClientReadTest : public ClientFixture {
 protected:
  // Fills the file with `extent_count` one-byte extents of `value`.
  void write_small_extents(uint32_t extent_count, char value) {
    for (uint32_t offset = 0; offset < extent_count;) {
      std::vector<Task<Result<WriteResult>>> writes;
      for (; offset < extent_count && writes.size() < 500; ++offset) {
        writes.push_back(second->write_file(file, offset, Buffer::copy_from({&value, 1})));
      }
      for (const auto& result : run(*second, run_all(std::move(writes))))
        ASSERT_TRUE(is_ok(result));
    }
  }
};

TEST_F(ClientReadTest, ReadIsShortOnlyAtTheEndOfTheFile) {
  ASSERT_TRUE(is_ok(run(*first, first->write_file(file, 3, Buffer::copy_from("end")))));
  EXPECT_EQ(read_text(*second), std::string(3, '\0') + "end");
  for (const uint64_t offset : {uint64_t{6}, kMaxFileSize - 1, UINT64_MAX}) {
    EXPECT_TRUE(get_value(run(*second, second->read_file(file, offset, 100))).empty());
  }
  EXPECT_TRUE(is_error(run(*second, second->read_file(file, 0, UINT64_MAX)), ErrorCode::kTooLarge));
}

TEST_F(ClientReadTest, ReadOfSeveralExtentPagesIsNotTornByAnOverwrite) {
  constexpr uint32_t kLength = 3 * kMaxExtentPageLength;
  constexpr uint32_t kOverwriteOffset = kMaxExtentPageLength - 1;
  write_small_extents(kLength, 'a');
  // The slow client fetches a page every 100 ms, and the overwrite spans the first two.
  simulator.get_host("first").set_network_delay(100ms);
  ASSERT_EQ(read_text(*first), std::string(kLength, 'a'));
  std::optional<Result<Buffer>> data;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->read_file(file, 0, kLength), data));
  simulator.run_for(150ms);
  ASSERT_TRUE(
      is_ok(run(*second, second->write_file(file, kOverwriteOffset, Buffer::copy_from("bb")))));
  ASSERT_TRUE(simulator.run_until([&] { return data.has_value(); }, 20s));
  EXPECT_EQ(get_value(*data).get_view().substr(kOverwriteOffset - 1, 4), "abba");
}

TEST_F(ClientReadTest, ReadOfSeveralExtentPagesReturnsOneVersionUnderContinuousRewrites) {
  constexpr uint32_t kLength = 3 * kMaxExtentPageLength;
  write_small_extents(kLength, 'a');
  std::vector<std::string> versions{std::string(kLength, 'a')};
  const auto rewrite_file = [&]() -> Task<void> {
    Runtime& runtime = second->get_runtime();
    while (true) {
      co_await runtime.sleep_for(10ms);
      std::string contents = versions.back();
      if (versions.size() % 5 == 0) {
        contents.resize(kLength - runtime.get_random_below(200));
        versions.push_back(contents);
        get_value(co_await second->set_attributes(file, {.size = contents.size()}));
        continue;
      }
      const uint64_t offset =
          versions.size() % 5 == 1 ? contents.size() : runtime.get_random_below(contents.size());
      const std::string text = std::to_string(versions.size());
      versions.push_back(contents.replace(offset, text.size(), text));
      get_value(co_await second->write_file(file, offset, Buffer::copy_from(text)));
    }
  };
  TaskScope scope(second->get_runtime());
  scope.spawn(rewrite_file());
  simulator.run_for(100ms);
  simulator.get_host("first").set_network_delay(50ms);
  for (int i = 0; i < 10; ++i) {
    // The last version may not be acknowledged yet.
    const size_t oldest_index = versions.size() - 2;
    const Result<Buffer> data = run(*first, first->read_file(file, 0, 2 * kLength));
    ASSERT_TRUE(is_ok(data));
    EXPECT_NE(std::find(versions.begin() + oldest_index, versions.end(), data->get_view()),
              versions.end());
  }
}

TEST_F(ClientReadTest, ConcurrentReadsGetTheirOwnResults) {
  const FileHandle removed_file = create_file("removed");
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "removed"))));
  simulator.run_for(kUnclaimedFileRetention + 2s);
  const std::string text = "0123456789";
  ASSERT_TRUE(is_ok(append_text(*second, text)));
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(300);
  for (int i = 0; i < 300; ++i) {
    reads.push_back(first->read_file(i % 7 == 0 ? removed_file : file, i % 10, 1));
  }
  const auto results = run(*first, run_all(std::move(reads)));
  for (int i = 0; i < 300; ++i) {
    if (i % 7 == 0) {
      EXPECT_TRUE(is_error(results[i], ErrorCode::kFileGone));
    } else {
      EXPECT_EQ(get_value(results[i]).get_view(), text.substr(i % 10, 1));
    }
  }
}

TEST_F(ClientReadTest, CachedDataIsNotReturnedWithoutValidation) {
  ASSERT_TRUE(is_ok(append_text(*second, "a")));
  ASSERT_EQ(read_text(*first), "a");
  block_requests_to_metadata("first");
  EXPECT_TRUE(is_error(run(*first, first->read_file(file, 0, 1)), ErrorCode::kUnavailable));
}

TEST_F(ClientReadTest, ExtentsFromALookupAreNotUsedAfterAnOverwrite) {
  ASSERT_TRUE(is_ok(append_text(*second, "old")));
  ASSERT_TRUE(is_ok(run(*first, first->look_up_entry(kRootInodeId, "file"))));
  ASSERT_TRUE(is_ok(run(*second, second->write_file(file, 1, Buffer::copy_from("new")))));
  EXPECT_EQ(read_text(*first), "onew");
}

}  // namespace
}  // namespace quorumfs
