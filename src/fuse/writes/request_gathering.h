#pragma once

#include "fuse/writes/write_sequencer.h"

namespace quorumfs {

struct MountContext;

// Returns the data of `first` and of the requests that continue it, which join `group`. It waits
// for those that `call` is known to be still submitting.
// Errors: kAborted if they do not arrive; kNotSupported if the end of the call is unknown. Later
// parts then join `group` too. A hard mount must not repeat these, because it would do so part by
// part.
Task<Result<Buffer>> gather_requests(MountContext& context, WriteSequencer::Ticket& ticket,
                                     SystemCall call, TransferRequest first,
                                     Result<WriteMatch> match,
                                     std::shared_ptr<WriteSequencer::Group> group);

}  // namespace quorumfs
