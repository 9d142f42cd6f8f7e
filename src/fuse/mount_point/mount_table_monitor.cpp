#include "fuse/mount_point/mount_table_monitor.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Together with the report of a claim, it must stay below kUnclaimedFileRetention.
constexpr Duration kPollInterval = 2s;
// A container runtime can resolve a source this long before it mounts it.
constexpr Duration kPollingPeriod = 30s;
constexpr std::string_view kDeletedSuffix = "//deleted";

std::vector<std::string> split_names(std::string path) {
  if (path.ends_with(kDeletedSuffix)) path.resize(path.size() - kDeletedSuffix.size());
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

// Returns the entry of each component, or none if the kernel lacks a directory of `path`.
std::vector<EntryKey> list_entries(const NodeTable& nodes, const std::string& path) {
  std::vector<EntryKey> entries;
  std::shared_ptr<MountNode> parent = nodes.get_node(FUSE_ROOT_ID);
  for (const std::string& name : split_names(path)) {
    if (!parent) return {};
    parent = nodes.find_node_at_entry(entries.emplace_back(parent->node_id, name));
  }
  return entries;
}

bool has_entry(const NodeTable& nodes, const std::set<std::string>& paths, EntryKey entry) {
  return std::ranges::any_of(paths, [&](const std::string& path) {
    return std::ranges::count(list_entries(nodes, path), entry) > 0;
  });
}

// Returns whether the kernel last found `file` at `names`, even if that has been replaced since.
bool was_at_path(const NodeTable& nodes, const MountNode& file,
                 const std::vector<std::string>& names) {
  const MountNode* node = &file;
  for (size_t index = names.size(); index-- > 0 && node != nullptr;) {
    const EntryKey entry = node->dentry.key;
    if (entry != EntryKey(entry.parent_id, names[index])) return false;
    node = nodes.find_node_by_id(entry.parent_id).get();
  }
  return node != nullptr && node->node_id == FUSE_ROOT_ID;
}

}  // namespace

void MountTableMonitor::start_polling() {
  for (auto& [mount_id, mount] : bind_mounts_) {
    for (FileClaim& claim : mount.claims) claim = context_.client.claim_file(*claim);
  }
  scope_.spawn(poll_mount_tables());
}

void MountTableMonitor::record_lookup(EntryKey entry) {
  if (context_.nodes.find_node_at_entry(entry)) last_use_time_ = context_.get_time();
}

bool MountTableMonitor::leads_to_mount_point(EntryKey entry) const {
  return has_entry(context_.nodes, covered_paths_, entry);
}

Task<bool> MountTableMonitor::is_mount_point(EntryKey entry, pid_t thread_id) {
  if (!context_.nodes.find_node_at_entry(entry)) co_return false;
  const auto read_table = [device_number = context_.session.get_identity().device_number,
                           thread_id] {
    return RelatedMounts::read_from_thread(device_number, thread_id);
  };
  const RelatedMounts mounts = co_await reader_thread_.run_call(read_table);
  co_return has_entry(context_.nodes, mounts.covered_paths, entry) || leads_to_mount_point(entry);
}

void MountTableMonitor::record_new_entry(const MountNode& node, EntryKey entry) {
  if (S_ISREG(node.mode) && node.dentry.has_name() && node.dentry.key != entry) {
    former_files_[0][node.dentry.key] = node.handle;
  }
}

std::optional<FileHandle> MountTableMonitor::find_former_file(EntryKey entry) const {
  for (const auto& files : former_files_) {
    if (const auto found = files.find(entry); found != files.end()) return found->second;
  }
  return std::nullopt;
}

Task<void> MountTableMonitor::poll_mount_tables() {
  const auto read_tables = [device_number = context_.session.get_identity().device_number] {
    return RelatedMounts::read_from_kernel(device_number);
  };
  TimePoint expiry_time;
  while (true) {
    co_await context_.client.get_runtime().sleep_until(poll_time_);
    poll_time_ = context_.get_time() + kPollInterval;
    if (context_.get_time() >= expiry_time) {
      former_files_[1] = std::exchange(former_files_[0], {});
      expiry_time = context_.get_time() + kPollingPeriod;
    }
    const bool has_claims = std::ranges::any_of(
        bind_mounts_, [](const auto& entry) { return !entry.second.claims.empty(); });
    if (!has_claims && context_.get_time() > last_use_time_ + kPollingPeriod) continue;
    RelatedMounts mounts = co_await reader_thread_.run_call(read_tables);
    covered_paths_ = std::move(mounts.covered_paths);
    claim_bound_files(mounts.roots);
  }
}

void MountTableMonitor::claim_bound_files(const std::map<int, std::string>& roots) {
  const NodeTable& nodes = context_.nodes;
  std::erase_if(bind_mounts_, [&](const auto& entry) { return !roots.contains(entry.first); });
  for (const auto& [mount_id, root] : roots) {
    BindMount& mount = bind_mounts_[mount_id];
    const std::string former_root = std::exchange(mount.root, root);
    const std::vector<EntryKey> entries = list_entries(nodes, root);
    const std::optional<FileHandle> former_file =
        entries.empty() ? std::nullopt : find_former_file(entries.back());
    if (!root.ends_with(kDeletedSuffix)) {
      const auto node = entries.empty() ? nullptr : nodes.find_node_at_entry(entries.back());
      // The kernel reuses mount ids.
      if (former_root != root) mount.claims.clear();
      if (node && S_ISREG(node->mode)) mount.claims = {context_.client.claim_file(node->handle)};
      if (!node && former_file && mount.claims.empty())
        mount.claims = {context_.client.claim_file(*former_file)};
      continue;
    }
    const std::vector<std::string> names = split_names(root);
    if (former_root == root || (split_names(former_root) == names && !mount.claims.empty()))
      continue;
    if (former_file) mount.claims.push_back(context_.client.claim_file(*former_file));
    for (const std::shared_ptr<MountNode>& node : nodes.list_attached_nodes()) {
      if (S_ISREG(node->mode) && was_at_path(nodes, *node, names))
        mount.claims.push_back(context_.client.claim_file(node->handle));
    }
  }
}

}  // namespace quorumfs
