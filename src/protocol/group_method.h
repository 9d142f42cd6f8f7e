#pragma once

#include "rpc/method.h"

namespace quorumfs {

// Which replica of a Raft group serves a request.
enum class Routing {
  kAnyReplica,
  // The request names a term, and only that term's leader serves it. A follower forwards it only
  // with RoutingHeader::is_relayed, whose deadline keeps a paused node from delivering it late.
  kLeader,
  kLeaderEvenIfSuspended,
  // Any replica forwards it to the leader. It must be harmless at any later time.
  kForwardedToLeader,
};

// Declares an RPC that GroupClient sends and GroupHost serves.
template <typename Request, typename Response>
struct GroupMethod : Method<Request, Response> {
  Routing routing;
};

}  // namespace quorumfs
