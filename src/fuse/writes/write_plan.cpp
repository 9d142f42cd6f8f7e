#include "fuse/writes/write_plan.h"

#include <sys/uio.h>

#include "client/file_types.h"
#include "common/end_of_file_offset.h"

namespace quorumfs {
namespace {

uint64_t compute_call_end_offset(const MatchedWrite& append) {
  const TransferRequest& request = append.request;
  if (append.call_end_offset) return *append.call_end_offset;
  if (append.match.call_length) return request.offset + *append.match.call_length;
  if (append.match.kind == WriteKind::kAmbiguous && request.may_be_within_size) {
    return request.get_end_offset() + request.later_length;
  }
  return may_have_next_part(request, UIO_MAXIOV) ? UINT64_MAX : append.range.end;
}

}  // namespace

bool is_next_part(const std::optional<LastAppend>& append, pid_t thread_id, uint64_t offset) {
  return append && append->thread_id == thread_id && append->end_offset == offset &&
         offset < append->call_end_offset;
}

WritePlan plan_write(const MatchedWrite& write, const std::optional<LastAppend>& last_append) {
  if (write.match.kind == WriteKind::kOverwrite) {
    // The thread waits for a write that extends the file, so its earlier append has no more parts.
    const bool ends_append = !write.request.may_be_within_size && last_append &&
                             last_append->thread_id == write.thread_id;
    return {.offset = write.range.begin, .last_append = ends_append ? std::nullopt : last_append};
  }
  const bool is_ambiguous = write.match.kind == WriteKind::kAmbiguous;
  // The kernel's offset of an append is the size that it last saw, so the partition assigns it.
  return {.offset = is_ambiguous ? write.range.begin | kEndOfFileOffsetFlag : kAppendOffset,
          .may_be_buffered = !is_ambiguous,
          .follows_failed_part = write.follows_append && last_append &&
                                 !last_append->allows_next_part && !write.is_synchronous,
          .last_append = LastAppend{.thread_id = write.thread_id,
                                    .end_offset = write.range.end,
                                    .call_end_offset = compute_call_end_offset(write),
                                    .is_ambiguous = is_ambiguous}};
}

}  // namespace quorumfs
