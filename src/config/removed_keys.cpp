#include "config/removed_keys.h"

#include <utility>

namespace quorumfs {
namespace {

constexpr std::string_view kAlwaysOn =
    "removed in 0.6.0, in which this behaviour is always on; delete the key";
constexpr std::string_view kMoved =
    "moved to the [experiment] section in 0.6.0; delete the key, or move it there for a benchmark";

constexpr std::pair<std::string_view, std::string_view> kUpgradeSteps[] = {
    {"client.use_write_leases",
     "removed in 0.6.0; delete the key. The nodes commit earlier leased writes by themselves, and "
     "`quorumfs buffering on` needs no option"},
    {"client.use_file_read_leases",
     "removed in 0.6.0, which leases only directories; delete the key"},
    {"replication.active_election_timeout_ms",
     "replaced by replication.takeover_timeout_ms in 0.6.0; delete the key"},
    {"client.metadata_retry_budget", kAlwaysOn},
    {"client.use_coalesced_reads", kAlwaysOn},
    {"client.use_write_admission", kAlwaysOn},
    {"client.validate_on_followers", kAlwaysOn},
    {"metadata.commit_priority", kAlwaysOn},
    {"metadata.early_file_gone", kAlwaysOn},
    {"client.metadata_hedging", kMoved},
    {"client.refuse_unreachable_targets", kMoved},
    {"client.remember_file_gone", kMoved},
    {"client.use_avoidance", kMoved},
    {"client.use_hedged_reads", kMoved},
    {"client.use_hedged_writes", kMoved},
    {"client.use_write_quorum", kMoved},
    {"controller.replica_balancing", kMoved},
    {"maintenance.admission_control", kMoved},
    {"maintenance.backfill", kMoved},
    {"maintenance.reclamation", kMoved},
    {"maintenance.relocation", kMoved},
    {"replication.leader_balancing", kMoved},
};

}  // namespace

std::optional<std::string_view> find_upgrade_step(std::string_view key) {
  for (const auto& [removed_key, step] : kUpgradeSteps) {
    if (key == removed_key) return step;
  }
  return std::nullopt;
}

}  // namespace quorumfs
