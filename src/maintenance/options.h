#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// The [maintenance] section. docs/design/backfill.md and reclamation.md explain each key.
struct MaintenanceOptions {
  // Off: missing shards are reported but not rebuilt.
  bool is_backfill_enabled = true;
  // Time between two comparisons of an open segment's durable ranges.
  Duration check_interval = 5s;
  // Off: a fragment waits for its node however long that is slow or down.
  bool is_relocation_enabled = true;
  // A fragment moves to another node once it has lacked a write's shard for this long.
  Duration relocation_delay = 2min;
  // The cluster's repair reads at most this times the number of storage nodes. 0 is unlimited.
  uint64_t repair_read_bytes_per_second = 100 << 20;
  // Off: writers are never slowed or refused.
  bool is_admission_control_enabled = true;
  // Writers are slowed once debt has been payable for this long, and refused at 1.5 times it.
  Duration admission_debt_age = 4min;

  // Off: only `quorumfs gc run` deletes and compacts segments.
  bool is_reclamation_enabled = true;
  // Time from the start of an epoch until commits into older segments are refused.
  Duration commit_grace_period = 60s;
  Duration reclamation_interval = 20s;
  // Time for one pass over all segments and fragments, which finds what hints have missed.
  Duration sweep_period = 24h;
  // Off: only `quorumfs gc run` rewrites data, and repair when it has no other way.
  bool is_compaction_enabled = true;
  // A half-empty segment or a fragmented file is rewritten once it has not changed for this long.
  // Fuller segments wait longer, in proportion to live bytes per garbage byte.
  Duration compaction_delay = 30s;
  // A segment with a smaller share of garbage is left as it is.
  double compaction_garbage_percent = 5;
  // Limits the data that one partition's automatic compaction rewrites.
  uint64_t compaction_bytes_per_second = 16 << 20;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("check_interval_ms", check_interval);
    visit("relocation_delay_ms", relocation_delay);
    visit("repair_read_bytes_per_second", repair_read_bytes_per_second);
    visit("admission_debt_age_ms", admission_debt_age);
    visit("commit_grace_period_ms", commit_grace_period);
    visit("reclamation_interval_ms", reclamation_interval);
    visit("sweep_period_ms", sweep_period);
    visit("compaction", is_compaction_enabled);
    visit("compaction_delay_ms", compaction_delay);
    visit("compaction_garbage_percent", compaction_garbage_percent);
    visit("compaction_bytes_per_second", compaction_bytes_per_second);
  }

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    visit("backfill", is_backfill_enabled);
    visit("relocation", is_relocation_enabled);
    visit("admission_control", is_admission_control_enabled);
    visit("reclamation", is_reclamation_enabled);
  }
};

}  // namespace quorumfs
