#include "client/write_lease_hold.h"

#include "client/client_components.h"

namespace quorumfs {

std::unique_ptr<WriteLeaseHold> Client::hold_write_lease(FileHandle handle, uint64_t offset) {
  return components_->write_leases.hold_lease(handle, offset);
}

WriteLeaseHold::WriteLeaseHold(std::shared_ptr<WriteLease> lease) : lease_(std::move(lease)) {
  ++lease_->hold_count_;
}

WriteLeaseHold::~WriteLeaseHold() {
  if (--lease_->hold_count_ == 0 && is_release_requested()) lease_->start_release();
}

bool WriteLeaseHold::is_release_requested() const { return lease_->is_release_requested(); }

}  // namespace quorumfs
