#include "metadata/queries/read_admission.h"

namespace quorumfs {

Task<Result<void>> wait_for_read_turn(PartitionService& partition, uint16_t method_id,
                                      ReadWeight weight, const RequestContext& request_context) {
  set_work_source(WorkSource::kReads);
  Strand& strand = partition.get_replica().get_runtime();
  const TimePoint start_time = strand.get_time();
  const Deadline deadline = request_context.deadline == kNoDeadline
                                ? kNoDeadline
                                : start_time + (request_context.deadline - start_time) / 2;
  const AdmissionQueue::FlowKey flow{method_id, request_context.connection_id,
                                     static_cast<int>(weight)};
  // Turns accumulate in a strand that is blocked. A write waits for the cache misses of only one.
  while (co_await partition.get_context().read_queue->wait_for_turn(flow, deadline)) {
    if (!strand.has_waiting_items()) co_return {};
    co_await strand.yield();
  }
  co_return make_error(ErrorCode::kOverloaded, "partition {}: a read waited {} ms for its turn",
                       partition.get_replica().get_group_id(),
                       (strand.get_time() - start_time) / 1ms);
}

}  // namespace quorumfs
