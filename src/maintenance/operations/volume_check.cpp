#include "maintenance/operations/volume_check.h"

#include "protocol/repair_methods.h"

namespace quorumfs {
namespace {

std::string describe_inode(const NamespaceCheck& names, InodeId inode_id,
                           std::string_view problem) {
  return fmt::format("{} (inode {}): {}", names.get_path(inode_id), inode_id, problem);
}

// An orphan keeps its volume, so that it can be moved back there.
bool is_orphan_directory(const NamespaceCheck& names, InodeId directory_id) {
  const NamespaceCheck::EntryFields& entry = names.get_inodes().at(directory_id).last_entry;
  return entry.directory_id == kRootInodeId && entry.name.starts_with(kOrphanDirectoryPrefix);
}

void check_entry(const NamespaceCheck& names, InodeId inode_id,
                 const NamespaceCheck::InodeFields& inode, const NamespaceCheck::EntryFields& entry,
                 std::vector<VolumeProblem>& problems) {
  const bool is_root = inode.volume_id == inode_id;
  if (entry.is_volume_root != is_root) {
    proto::CorrectNamespaceRequest correction;
    correction.mutable_volume_root_flag()->set_directory_id(entry.directory_id);
    correction.mutable_volume_root_flag()->set_name(entry.name);
    correction.mutable_volume_root_flag()->set_is_volume_root(is_root);
    problems.push_back(
        {"catalog_mismatch", inode_id,
         describe_inode(names, inode_id, fmt::format("the entry has is_volume_root={}", !is_root)),
         correction, entry.directory_id});
  }
  if (entry.has_volume_mismatch(inode) && !is_root &&
      !is_orphan_directory(names, entry.directory_id)) {
    problems.push_back(
        {"volume_mismatch", inode_id,
         describe_inode(
             names, inode_id,
             fmt::format("the inode has volume_id={} and is_converting={}, and its directory has "
                         "volume_id={}",
                         inode.volume_id, inode.is_converting, entry.directory.volume_id))});
  }
}

VolumeProblem make_catalog_problem(const proto::CatalogChange& change, std::string description) {
  proto::CorrectNamespaceRequest correction;
  *correction.mutable_catalog_change() = change;
  return {"catalog_mismatch", change.volume_id(), std::move(description), correction};
}

}  // namespace

void UsageRecount::add_inode(const proto::InodeAttributes& inode) {
  const UsageCounters counters = get_inode_usage(inode);
  if (counters == UsageCounters()) return;
  Recount& recount = recounts_[{inode.volume_id(), inode.uid()}];
  recount.counters += counters;
  recount.checksum += inode.inode_id() ^ static_cast<uint64_t>(inode.ctime_ns());
}

void UsageRecount::add_totals(ConsistencyReport& report) const {
  for (const auto& [key, recount] : recounts_)
    report.volume_usage[key.volume_id] += recount.counters;
}

void UsageRecount::compare_rows(PartitionId partition_id,
                                const proto::GetUsageResponse& initial_usage,
                                const proto::GetUsageResponse& final_usage,
                                ConsistencyReport& report) const {
  struct Comparison {
    uint64_t initial_change_index = 0;
    proto::UsageRow final_row;
    Recount recount;
  };
  std::map<UsageKey, Comparison> comparisons;
  for (const proto::UsageRow& row : initial_usage.rows()) {
    comparisons[UsageKey::from_proto(row)].initial_change_index = row.change_index();
  }
  for (const proto::UsageRow& row : final_usage.rows())
    comparisons[UsageKey::from_proto(row)].final_row = row;
  for (const auto& [key, recount] : recounts_) comparisons[key].recount = recount;

  for (const auto& [key, comparison] : comparisons) {
    const auto& [initial_change_index, row, recount] = comparison;
    if (row.change_index() != initial_change_index ||
        UsageCounters::from_proto(row) == recount.counters) {
      continue;
    }
    const std::string row_name = fmt::format("partition {}, volume_id={}, uid={}", partition_id,
                                             key.volume_id, key.uid.value_or(0));
    report.add_problem(
        "usage_mismatch", fmt::format("{} {} {}", row_name, row.change_index(), recount.checksum),
        fmt::format(
            "{}: the usage is {} bytes in {} inodes, and the recount is {} bytes in {} inodes",
            row_name, row.byte_count(), row.inode_count(), recount.counters.byte_count,
            recount.counters.inode_count));
  }
}

std::vector<VolumeProblem> find_volume_problems(const NamespaceCheck& names,
                                                const proto::VolumeList& catalog) {
  std::map<VolumeId, const proto::VolumeRecord*> unmatched_records;
  for (const proto::VolumeRecord& record : catalog.volumes()) {
    if (record.volume_id() != kRootVolumeId) unmatched_records[record.volume_id()] = &record;
  }
  std::vector<VolumeProblem> problems;
  for (const auto& [inode_id, state] : names.get_inodes()) {
    if (!state.inode) continue;
    const NamespaceCheck::InodeFields& inode = *state.inode;
    for (const auto& entry : state.list_entries())
      check_entry(names, inode_id, inode, entry, problems);
    if (inode.volume_id != inode_id) continue;
    proto::CatalogChange change;
    change.set_volume_id(inode_id);
    change.set_parent_volume_id(state.last_entry.directory.volume_id);
    change.set_is_converting(inode.is_converting);
    const auto record = unmatched_records.extract(inode_id);
    if (record.empty() || record.mapped()->parent_volume_id() != change.parent_volume_id() ||
        record.mapped()->is_converting() != change.is_converting()) {
      problems.push_back(make_catalog_problem(
          change,
          describe_inode(names, inode_id,
                         record.empty()
                             ? "the catalog lacks this volume"
                             : "the catalog has another parent volume or conversion state")));
    }
  }
  for (const auto& [volume_id, record] : unmatched_records) {
    proto::CatalogChange change;
    change.set_volume_id(volume_id);
    change.set_erases_record(true);
    problems.push_back(make_catalog_problem(
        change, fmt::format("the catalog has volume_id={}, which has no root", volume_id)));
  }
  return problems;
}

}  // namespace quorumfs
