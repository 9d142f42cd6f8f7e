// Converts errors to and from their form in messages and stored results.
#pragma once

#include "common/result.h"
#include "proto/common.pb.h"

namespace quorumfs {

inline proto::ErrorRecord make_error_record(const Error& error) {
  proto::ErrorRecord record;
  record.set_code(static_cast<uint32_t>(error.code));
  record.set_message(error.message);
  return record;
}

inline Error parse_error_record(const proto::ErrorRecord& record) {
  return {static_cast<ErrorCode>(record.code()), record.message()};
}

}  // namespace quorumfs
