#pragma once

#include "proto/common.pb.h"
#include "proto/controller.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// Methods of the group kControllerGroupId.

// Returns an epoch above every epoch that was announced before the call.
inline constexpr Method<proto::Empty, proto::RaiseEpochResponse> kRaiseEpoch{601, "raise_epoch",
                                                                             Access::kNode};

}  // namespace quorumfs
