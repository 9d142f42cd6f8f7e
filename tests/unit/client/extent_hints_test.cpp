#include "client/extent_hints.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace quorumfs {
namespace {

proto::LookupResponse make_response(InodeId inode_id, int extent_count) {
  proto::LookupResponse response;
  proto::InodeAttributes& attributes = *response.mutable_entry()->mutable_attributes();
  attributes.set_inode_id(inode_id);
  attributes.set_generation(1);
  attributes.set_mode(S_IFREG);
  attributes.set_size(100);
  for (int i = 0; i < extent_count; ++i) response.add_extents();
  return response;
}

TEST(ExtentHintsTest, LatestHintIsReturnedOnceAndOnlyForItsGeneration) {
  ExtentHints hints;
  hints.record_lookup(make_response(7, 1));
  hints.record_lookup(make_response(7, 2));
  EXPECT_TRUE(hints.take_extents({7, 2}).empty());
  EXPECT_EQ(hints.take_extents({7, 1}).size(), 2);
  EXPECT_TRUE(hints.take_extents({7, 1}).empty());
}

TEST(ExtentHintsTest, LookupsWithoutReadsSuspendHintsUntilTheNextRead) {
  ExtentHints hints;
  for (InodeId inode_id = 1; inode_id <= 1000; ++inode_id) {
    hints.record_lookup(make_response(inode_id, hints.should_request_extents() ? 1 : 0));
  }
  EXPECT_FALSE(hints.should_request_extents());
  EXPECT_TRUE(hints.take_extents({1, 1}).empty());
  EXPECT_FALSE(hints.should_request_extents());
  hints.take_extents({1000, 1});
  EXPECT_TRUE(hints.should_request_extents());
}

}  // namespace
}  // namespace quorumfs
