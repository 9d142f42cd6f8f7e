// `publish` and `unpublish` while the tree or the cluster changes.
#include "client/tree/tree_publication.h"

#include "client/path_resolution.h"
#include "protocol/controller_methods.h"
#include "simulation/client/client_fixture.h"

namespace quorumfs {
namespace {

// The commands run on `first`, whose links are so slow that they take seconds for `deep_path`.
class TreePublicationTest : public ClientFixture {
 protected:
  TreePublicationTest() {
    for (int depth = 0; depth < 40; ++depth) deep_path += "/d";
    deep_id = get_value(run(*second, create_directories(*second, deep_path))).handle.inode_id;
    top_id = get_attributes("/tool").handle.inode_id;
    for (int index = 0; index < kMetadataNodeCount; ++index)
      simulator.get_host("first").set_link_delay(cluster.get_host(index), 100ms);
  }

  FileAttributes get_attributes(const std::string& path) {
    return get_value(run(*second, resolve_path(*second, path)));
  }

  // Runs `interfere` one second after the start of `command`.
  template <typename T>
  Result<T> run_with_interference(Task<Result<T>> command, const std::function<void()>& interfere) {
    std::optional<Result<T>> result;
    TaskScope scope(first->get_runtime());
    scope.spawn(detail::store_result(std::move(command), result));
    simulator.run_for(1s);
    interfere();
    simulator.run_for(1min);
    return result.value();
  }

  Result<PublicationReport> publish_during_move(InodeId source_id, InodeId target_id) {
    return run_with_interference(publish_tree(*first, walk, "/tool"), [&] {
      get_value(run(*second, second->rename_entry(source_id, "link", target_id, "link",
                                                  RenameMode::kNoReplace)));
    });
  }

  std::string deep_path = "/tool";
  InodeId deep_id = 0;
  InodeId top_id = 0;
  TreeWalk walk{first->get_runtime()};
};

TEST_F(TreePublicationTest, OutsideLinkStaysWritableIfTheCheckMissesTheInsideOne) {
  get_value(run(*second, second->create_hard_link(file.inode_id, deep_id, "link")));
  EXPECT_TRUE(is_error(publish_during_move(deep_id, top_id), ErrorCode::kTooManyLinks));
  EXPECT_TRUE(is_ok(append_text(*second, "data")));

  get_value(run(*second, second->remove_file(kRootInodeId, "file")));
  EXPECT_TRUE(is_ok(run(*first, publish_tree(*first, walk, "/tool"))));
  EXPECT_TRUE(is_error(append_text(*second, "data"), ErrorCode::kNotPermitted));
}

TEST_F(TreePublicationTest, OutsideLinkStaysWritableIfTheCheckCountsTheInsideOneTwice) {
  get_value(run(*second, second->create_hard_link(file.inode_id, top_id, "link")));
  EXPECT_TRUE(is_error(publish_during_move(top_id, deep_id), ErrorCode::kTooManyLinks));
  EXPECT_TRUE(is_ok(append_text(*second, "data")));
}

TEST_F(TreePublicationTest, RemovalThatARestoreAbortsLeavesTheNameOfItsTree) {
  TreeWalk second_walk(second->get_runtime());
  get_value(run(*second, publish_tree(*second, second_walk, deep_path)));
  const auto start_and_cancel_restore = [&] {
    for (const bool is_suspended : {true, false}) {
      proto::SuspendPartitionsRequest request;
      request.set_is_suspended(is_suspended);
      request.set_is_cancellation(!is_suspended);
      request.set_restore_id(1);
      get_value(
          run(*second, second->get_group_client().call(kControllerGroupId, kSuspendPartitions,
                                                       request, second->get_operation_deadline())));
    }
  };
  EXPECT_TRUE(is_error(
      run_with_interference(unpublish_tree(*first, walk, deep_path), start_and_cancel_restore),
      ErrorCode::kAborted));
  EXPECT_TRUE(is_ok(run(*second, resolve_path(*second, deep_path))));
}

}  // namespace
}  // namespace quorumfs
