// The requests that remove or move a directory entry.
#pragma once

#include "client/file_types.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

inline proto::MutationRequest make_remove_request(InodeId directory_id, std::string name,
                                                  bool is_directory) {
  proto::MutationRequest request;
  request.mutable_remove_entry()->set_directory_id(directory_id);
  request.mutable_remove_entry()->set_name(std::move(name));
  request.mutable_remove_entry()->set_is_directory(is_directory);
  return request;
}

inline proto::MutationRequest make_rename_request(InodeId old_directory_id, std::string old_name,
                                                  InodeId new_directory_id, std::string new_name,
                                                  RenameMode mode) {
  proto::MutationRequest request;
  proto::RenameEntry& rename = *request.mutable_rename_entry();
  rename.set_source_directory_id(old_directory_id);
  rename.set_source_name(std::move(old_name));
  rename.set_target_directory_id(new_directory_id);
  rename.set_target_name(std::move(new_name));
  rename.set_must_not_replace(mode == RenameMode::kNoReplace);
  return request;
}

}  // namespace quorumfs
