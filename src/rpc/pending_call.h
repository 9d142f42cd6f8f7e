#pragma once

#include <optional>

#include "io/runtime/sync.h"
#include "rpc/frame_connection.h"

namespace quorumfs {

// A call that waits for its result. The first result stays.
struct PendingCall {
  void set_result(Result<Envelope<Buffer>> new_result) {
    if (!result) result = std::move(new_result);
    changed.notify_one();
  }

  void set_response(Frame frame) {
    if (frame.header.kind == FrameKind::kError)
      return set_result(Failure(decode_error_frame(frame)));
    set_result(Envelope<Buffer>{std::move(frame.message), std::move(frame.payload)});
  }

  std::optional<Result<Envelope<Buffer>>> result;
  WaitQueue changed;
};

}  // namespace quorumfs
