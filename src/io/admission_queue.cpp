#include "io/admission_queue.h"

namespace quorumfs {

void AdmissionQueue::push_entry(uint64_t flow_id, Entry& entry) {
  Flow& flow = flows_[flow_id];
  flow.flow_id = flow_id;
  flow.entries.push_back(entry);
  if (!flow.is_linked()) turn_order_.push_back(flow);
}

AdmissionQueue::Entry* AdmissionQueue::pop_entry(TimePoint expiry_time) {
  Entry* entry = nullptr;
  while (entry == nullptr && !turn_order_.empty()) {
    Flow& flow = turn_order_.front();
    if (!flow.entries.empty()) {
      entry = &flow.entries.front();
      flow.entries.pop_front();
      if (entry->deadline >= expiry_time) ++flow.served_count;
    }
    if (flow.entries.empty()) {
      flows_.erase(uint64_t{flow.flow_id});
    } else if (flow.served_count == turn_length_) {
      flow.served_count = 0;
      flow.unlink();
      turn_order_.push_back(flow);
    }
  }
  return entry;
}

}  // namespace quorumfs
