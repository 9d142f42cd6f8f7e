#pragma once

#include "common/ids.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// What the watchers of a file are told about a mutation.
struct FileChange {
  explicit FileChange(const proto::MutationRequest& request);

  // Takes the inode from the mutation's result, because a creation or an abort names none.
  void set_result(const proto::MutationResponse& response);
  // Extends this change by `other`, which has the same client id. Neither is a truncation.
  void merge_change(const FileChange& other);

  uint64_t client_id;
  uint64_t sequence;
  // False for the kinds of mutation of which no watcher is notified.
  bool may_change_file;
  bool is_append;
  bool is_truncation;
  InodeId inode_id;
  // See WatchNotification.
  uint64_t begin_offset = 0;
  uint64_t end_offset;
};

}  // namespace quorumfs
