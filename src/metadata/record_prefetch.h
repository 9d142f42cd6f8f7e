// Predictions of the stored records that a request or command reads. A wrong or missing prediction
// costs only time. The arguments need not be valid.
#pragma once

#include <string_view>

#include "proto/metadata.pb.h"

namespace quorumfs {

class PrefetchReader;

// GroupHost::register_handler() selects the overload by the type of the request.
struct RecordPrefetch {
  static void prefetch_request(const proto::MutationRequest& request, const PrefetchReader& reader);
  static void prefetch_request(const proto::LookupRequest& request, const PrefetchReader& reader);
  static void prefetch_request(const proto::GetAttributesRequest& request,
                               const PrefetchReader& reader);
  static void prefetch_request(const proto::ReadExtentsRequest& request,
                               const PrefetchReader& reader);
  static void prefetch_request(const proto::ReadDirectoryRequest& request,
                               const PrefetchReader& reader);
  static void prefetch_command(std::string_view command, const PrefetchReader& reader);
};

}  // namespace quorumfs
