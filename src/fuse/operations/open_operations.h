#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Registers, claims, watches and buffers the file of a deferred open, whose truncation has resulted
// in `attributes`. The watch may update those. Errors: kOutcomeUnknown.
Task<Result<void>> complete_deferred_open(MountContext& context,
                                          NodeReservations::DeferredOpen open,
                                          FileAttributes& attributes);

}  // namespace quorumfs
