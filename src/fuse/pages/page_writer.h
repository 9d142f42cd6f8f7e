#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "fuse/pages/page_copy_cache.h"
#include "fuse/pages/shared_pages.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Writes the dirty pages of shared mappings. The kernel sends hundreds of MiB of them at once, and
// discards those whose write fails. So the writes wait here until few enough are in flight to meet
// their deadline, and a failed one is repeated.
//
// Invariant: a commit changes only bytes that a program has stored, and that no other client has
// changed since the page was read. Each attempt reads the stored pages, compares them with
// SharedPages, and commits only if their extents are the same.
class PageWriter {
 public:
  struct Target {
    FileHandle handle;
    SharedPages& pages;
    // If present, it precedes each commit, and fails after the loss of a lock that protects it.
    std::function<Task<Result<void>>()> verify_locks;
    // Returns whether all stores preceded the acknowledgement of the changes that their pages lack.
    // Only then can a page be merged with those changes, because a store of an unchanged value is
    // invisible. If it is null, no page is merged.
    std::function<Task<Result<bool>>()> verify_store_order;
  };

  PageWriter(Client& client, const MountOptions& options);

  // Of the pages that can be merged.
  PageCopyCache& get_page_copies() { return page_copies_; }

  // Errors: kConflict if some pages cannot be merged with another client's changes; the others are
  // written.
  // Those of Client::read_file() and Client::write_file(). Transient ones only after no page write
  // has succeeded until MountOptions::get_retry_deadline(), or if a commit's outcome stays unknown.
  Task<Result<void>> write_pages(Target target, uint64_t offset, Buffer data);

 private:
  struct Request {
    Buffer get_data(Range range) const {
      return data.get_slice(range.begin - offset, range.get_length());
    }

    PartitionId get_partition_id() const { return get_inode_partition(target.handle.inode_id); }

    Target target;
    uint64_t offset = 0;
    Buffer data;
    TimePoint arrival_time;
    RangeSet conflicts;
    // Another client can have restored the old bytes since then, which a repetition would undo.
    bool has_unsettled_commit = false;
  };

  // The result of comparing a range of a request with the cluster's pages.
  struct Comparison {
    // The request's data, without the zeros that the kernel has written.
    std::string page_data;
    // The same with other clients' changes.
    std::string merged_data;
    RangeSet merged_pieces;
    RangeSet conflicts;
    // The `conflicts` whose earlier contents are unknown.
    RangeSet uncopied_pieces;
    // The parts of `merged_pieces` beyond the end of the file.
    RangeSet truncated_ranges;
  };

  // `stored` is the cluster's data from the start of the first page of `range`.
  Comparison compare_pages(const Request& request, Range range, std::string_view stored) const;
  // Reads the earlier contents of the pages of `range` from the cluster into `page_copies_`.
  Task<Result<void>> fetch_page_copies(const Target& target, Range range);
  Task<Result<void>> write_part(Request& request, Range part);
  // Removes what it has written, and the conflicts that it has found, from `remaining_ranges`.
  Task<Result<void>> attempt_write(Request& request, RangeSet& remaining_ranges);
  Task<Result<void>> compare_and_write(Request& request, RangeSet& remaining_ranges);
  Deadline get_retry_deadline(const Request& request) const;
  bool has_expired(const Request& request) const;

  Client& client_;
  const MountOptions& options_;
  Semaphore in_flight_bytes_;
  // The same limit, which keeps an unavailable partition's writes out of the queue of the others.
  std::map<PartitionId, Semaphore> partition_bytes_;
  PageCopyCache page_copies_;
  // Each partition's first transient failure since the last success in any partition, and the start
  // of its attempt.
  std::map<PartitionId, std::pair<Error, TimePoint>> first_failures_;
};

}  // namespace quorumfs
