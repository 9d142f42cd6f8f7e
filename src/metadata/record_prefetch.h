// Predictions of the stored records that a request or command reads. A wrong or missing prediction
// costs only time. The arguments need not be valid.
#pragma once

#include <string_view>

#include "proto/metadata.pb.h"
#include "replication/state_machine.h"

namespace quorumfs {

// GroupHost::register_handler() selects the overload by the type of the request.
struct RecordPrefetch {
  static void prefetch_request(const proto::MutationRequest& request, const PrefetchReader& reader);
  static void prefetch_request(const proto::LookupRequest& request, const PrefetchReader& reader);
  static void prefetch_request(const proto::ReadDirectoryRequest& request,
                               const PrefetchReader& reader);
  static int count_items(const proto::GetAttributesRequest& request);
  static int count_items(const proto::ReadExtentsRequest& request);
  static PrefetchFunction make_item_prefetch(const proto::GetAttributesRequest& request, int index);
  static PrefetchFunction make_item_prefetch(const proto::ReadExtentsRequest& request, int index);
  static void prefetch_command(std::string_view command, const PrefetchReader& reader);
};

}  // namespace quorumfs
