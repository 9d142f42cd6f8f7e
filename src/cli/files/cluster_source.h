#pragma once

#include "client/copy/tree_copy.h"
#include "proto/metadata.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

DataRangePage get_data_ranges(const proto::ExtentPage& page);

// The live files of the cluster as the source of a copy.
class ClusterSource final : public TreeSource {
 public:
  explicit ClusterSource(Client& client)
      : client_(client), group_client_(client.get_rpc_client(), client.get_cluster_view()) {}

  EntryPageReader open_directory(const SourceEntry& directory) override;
  Task<Result<FileAttributes>> get_attributes(std::string path, DirectoryEntry entry) override;
  Task<Result<ExtendedAttributes>> read_extended_attributes(SourceEntry entry) override;
  Task<Result<std::unique_ptr<SourceFile>>> open_file(SourceEntry file) override;

 private:
  Client& client_;
  GroupClient group_client_;
};

}  // namespace quorumfs
