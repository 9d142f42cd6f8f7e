#pragma once

#include <memory>

namespace quorumfs {

class WriteLease;

// Defers the release of a write lease, also after a recall, while its owner has appends that it has
// not written yet. Other clients therefore wait for those. A failed write, another mutation of the
// file by this client, and a revocation still end the lease.
class WriteLeaseHold {
 public:
  explicit WriteLeaseHold(std::shared_ptr<WriteLease> lease);
  WriteLeaseHold(const WriteLeaseHold&) = delete;
  ~WriteLeaseHold();

  // Once this is true, the owner must accept no further append under this hold.
  bool is_release_requested() const;

 private:
  const std::shared_ptr<WriteLease> lease_;
};

}  // namespace quorumfs
