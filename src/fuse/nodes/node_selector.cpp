#include "fuse/nodes/node_selector.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Covers the lookups of one system call and of its repetition.
constexpr Duration kRetryPeriod = 10s;
// Beyond this count, the states of threads without a lookup in one kRetryPeriod are removed.
constexpr size_t kMaxIdleThreadCount = 16384;

}  // namespace

bool NodeSelector::may_have_other_name(const Lookup& lookup) const {
  const FileAttributes& attributes = lookup.attributes;
  const std::shared_ptr<MountNode> node = nodes_.find_node(attributes.handle, lookup.entry);
  if (!node) return false;
  if (attributes.is_directory()) {
    if (!node->dentry.is_at_entry(lookup.entry)) return true;
  } else if (attributes.link_count == 1 && caches_files_) {
    // The parent can have several nodes.
    if (node->dentry.key.name_hash != lookup.entry.name_hash ||
        !node->dentry.has_parent(nodes_.get_inode_id(lookup.entry.parent_id))) {
      return true;
    }
  }
  return has_found_other_name(lookup, *node);
}

bool NodeSelector::report_other_name(const Lookup& lookup) {
  const std::shared_ptr<MountNode> node = nodes_.find_node(lookup.attributes.handle, lookup.entry);
  if (!node || !has_found_other_name(lookup, *node)) return false;
  return !std::exchange(threads_.at(lookup.thread_id).has_reported_other_name, true);
}

bool NodeSelector::has_found_other_name(const Lookup& lookup, const MountNode& node) const {
  const auto thread = threads_.find(lookup.thread_id);
  return thread != threads_.end() &&
         std::ranges::any_of(thread->second.lookups, [&](const LookupRecord& earlier) {
           return earlier.node_id == node.node_id && earlier.entry != lookup.entry &&
                  earlier.time > node.dentry.rename_time;
         });
}

bool NodeSelector::needs_move(const Lookup& lookup) const {
  const std::shared_ptr<MountNode> node = nodes_.find_node(lookup.attributes.handle, lookup.entry);
  return node && lookup.attributes.is_directory() && node->dentry.has_name() &&
         (node->dentry.offered_entry || node->dentry.key.parent_id != lookup.entry.parent_id);
}

NodeSelector::Selection NodeSelector::select_node(const Lookup& lookup) {
  std::shared_ptr<MountNode> node = nodes_.find_node(lookup.attributes.handle, lookup.entry);
  if (!node) {
    node = nodes_.add_node(lookup.attributes);
  } else if (needs_move(lookup)) {
    // The kernel gives ELOOP instead of moving a dentry below itself.
    const bool may_offer =
        !may_be_retrying(lookup) && !nodes_.is_within(lookup.entry.parent_id, *node);
    return may_offer ? offer_move(lookup, *node) : select_new_node(lookup);
  }
  ++node->lookup_count;
  nodes_.set_entry(*node, lookup.entry);
  return record_selection(lookup, {node->node_id});
}

NodeSelector::Selection NodeSelector::select_new_node(const Lookup& lookup) {
  const std::shared_ptr<MountNode> known_node = nodes_.find_node(lookup.attributes.handle);
  if (known_node && !lookup.attributes.is_directory()) {
    return {.node_id = nodes_.add_alias(known_node, lookup.entry), .is_cacheable = false};
  }
  MountNode& node = *nodes_.add_node(lookup.attributes);
  ++node.lookup_count;
  nodes_.set_entry(node, lookup.entry);
  // A change through the known node could not invalidate an inode that the kernel still lacks.
  return record_selection(lookup, {.node_id = node.node_id, .is_cacheable = !known_node});
}

NodeSelector::Selection NodeSelector::offer_move(const Lookup& lookup, MountNode& directory) {
  ++directory.lookup_count;
  directory.dentry.offered_entry = lookup.entry;
  update_thread(lookup.thread_id, lookup.time).offered_move = {directory.node_id, lookup.entry,
                                                               lookup.time};
  return record_selection(lookup, {.node_id = directory.node_id, .is_cacheable = false});
}

NodeSelector::Selection NodeSelector::select_private_directory(const Lookup& lookup) {
  MountNode& node = *nodes_.add_node(lookup.attributes, /*is_temporary=*/true);
  nodes_.detach_node(node);
  node.lookup_count = 1;
  update_thread(lookup.thread_id, lookup.time).private_node_id = node.node_id;
  return {.node_id = node.node_id, .is_cacheable = false};
}

void NodeSelector::record_found_entry(pid_t thread_id, EntryKey entry, fuse_ino_t node_id,
                                      TimePoint now) {
  std::array<EntryResult, 2>& results = update_thread(thread_id, now).results;
  if (results[0].entry != entry) results[1] = results[0];
  results[0] = {entry, node_id};
}

void NodeSelector::record_absent_entry(pid_t thread_id, EntryKey entry, TimePoint now) {
  record_found_entry(thread_id, entry, 0, now);
}

bool NodeSelector::has_found_absent_entry(pid_t thread_id, fuse_ino_t parent_id) const {
  const auto thread = threads_.find(thread_id);
  if (thread == threads_.end()) return false;
  const EntryResult& result = thread->second.results[0];
  return result.node_id == 0 && result.entry.parent_id == parent_id;
}

// The kernel always looks up a rename's target. For another entry it may have used the cached reply
// to any thread, and a lookup by another thread may have followed.
std::vector<std::shared_ptr<MountNode>> NodeSelector::list_checked_nodes(
    pid_t thread_id, EntryKey entry, bool is_rename_target) const {
  std::vector<std::shared_ptr<MountNode>> nodes;
  if (const EntryResult* result = find_result(thread_id, entry)) {
    if (auto node = nodes_.find_node_by_id(result->node_id)) nodes.push_back(std::move(node));
    if (is_rename_target || has_private_node(thread_id, entry)) return nodes;
  }
  std::shared_ptr<MountNode> latest = nodes_.find_node_at_entry(entry);
  if (latest && (nodes.empty() || nodes[0] != latest)) nodes.push_back(std::move(latest));
  return nodes;
}

bool NodeSelector::has_private_node(pid_t thread_id, EntryKey entry) const {
  const EntryResult* result = find_result(thread_id, entry);
  if (result == nullptr || !nodes_.find_node_by_id(result->node_id)) return false;
  return result->node_id == threads_.at(thread_id).private_node_id ||
         nodes_.find_alias_entry(result->node_id);
}

void NodeSelector::record_repeated_removal(pid_t thread_id, std::optional<RepeatedRemoval> removal,
                                           TimePoint now) {
  update_thread(thread_id, now).repeated_removal = removal;
}

std::optional<SystemCall> NodeSelector::find_repeated_removal(const Lookup& lookup) const {
  const auto thread = threads_.find(lookup.thread_id);
  if (thread == threads_.end()) return std::nullopt;
  const std::optional<RepeatedRemoval>& removal = thread->second.repeated_removal;
  return removal && removal->entry == lookup.entry ? std::optional(removal->call) : std::nullopt;
}

const NodeSelector::EntryResult* NodeSelector::find_result(pid_t thread_id, EntryKey entry) const {
  const auto thread = threads_.find(thread_id);
  if (thread == threads_.end()) return nullptr;
  const auto result = std::ranges::find(thread->second.results, entry, &EntryResult::entry);
  return result == thread->second.results.end() ? nullptr : &*result;
}

bool NodeSelector::record_use(pid_t thread_id, fuse_ino_t node_id) {
  MountNode& node = *nodes_.get_node(node_id);
  if (const std::optional<EntryKey> entry = nodes_.find_alias_entry(node_id)) {
    nodes_.set_entry(node, *entry);
  }
  const auto found = threads_.find(thread_id);
  if (found == threads_.end()) return false;
  ThreadState& thread = found->second;
  // After another lookup, the request can be through a descriptor although the move has failed.
  if (thread.offered_move && thread.offered_move->node_id == node_id &&
      thread.offered_move->time == thread.lookups[0].time) {
    if (node.dentry.offered_entry == thread.offered_move->entry)
      nodes_.set_entry(node, *node.dentry.offered_entry);
    thread.offered_move.reset();
  }
  bool follows_lookup = false;
  for (LookupRecord& lookup : thread.lookups) {
    if (lookup.node_id != node.node_id) continue;
    follows_lookup |= !lookup.is_cached;
    lookup.node_id = 0;
  }
  return follows_lookup;
}

void NodeSelector::record_rename_source(pid_t thread_id, EntryKey source) {
  const auto thread = threads_.find(thread_id);
  if (thread == threads_.end()) return;
  std::optional<LookupRecord>& move = thread->second.offered_move;
  if (!move || move->entry != source) return;
  // After a failed move, the repeated lookup has selected another node.
  const auto lookup = std::ranges::find(thread->second.lookups, source, &LookupRecord::entry);
  if (lookup == thread->second.lookups.end() || lookup->node_id != move->node_id) return;
  if (const auto node = nodes_.find_node_by_id(move->node_id)) nodes_.set_entry(*node, source);
  move.reset();
}

void NodeSelector::record_change_lookup(pid_t thread_id, std::optional<ChangeLookup> lookup,
                                        TimePoint now) {
  update_thread(thread_id, now).change_lookup = std::move(lookup);
}

std::optional<NodeSelector::ChangeLookup> NodeSelector::find_change_lookup(pid_t thread_id) const {
  const auto thread = threads_.find(thread_id);
  return thread == threads_.end() ? std::nullopt : thread->second.change_lookup;
}

std::optional<NodeSelector::ChangeLookup> NodeSelector::take_change_lookup(pid_t thread_id,
                                                                           TimePoint now) {
  return std::exchange(update_thread(thread_id, now).change_lookup, std::nullopt);
}

void NodeSelector::record_rename(EntryKey source, EntryKey target, TimePoint now) {
  if (const std::shared_ptr<MountNode> node = nodes_.find_node_at_entry(source)) {
    nodes_.set_entry(*node, target);
    node->dentry.rename_time = now;
  }
}

std::shared_ptr<MountNode> NodeSelector::find_last_node(pid_t thread_id, EntryKey entry) const {
  if (const auto thread = threads_.find(thread_id);
      thread != threads_.end() && thread->second.lookups[0].entry == entry) {
    if (auto node = nodes_.find_node_by_id(thread->second.lookups[0].node_id)) return node;
  }
  return nodes_.find_node_at_entry(entry);
}

// No request marks the end of a repeated call, and each of its lookups must avoid a second ESTALE.
bool NodeSelector::may_be_retrying(const Lookup& lookup) const {
  const auto thread = threads_.find(lookup.thread_id);
  return thread != threads_.end() && thread->second.offered_move &&
         lookup.time < thread->second.offered_move->time + kRetryPeriod;
}

NodeSelector::Selection NodeSelector::record_selection(const Lookup& lookup, Selection selection) {
  ThreadState& thread = update_thread(lookup.thread_id, lookup.time);
  const bool is_cached = caches_files_ || lookup.attributes.lease_expiry > lookup.time;
  thread.lookups = {LookupRecord{selection.node_id, lookup.entry, lookup.time, is_cached},
                    thread.lookups[0]};
  thread.has_reported_other_name = false;
  return selection;
}

NodeSelector::ThreadState& NodeSelector::update_thread(pid_t thread_id, TimePoint now) {
  if (threads_.size() > kMaxIdleThreadCount && now >= next_sweep_time_) {
    next_sweep_time_ = now + kRetryPeriod;
    absl::erase_if(
        threads_, [&](const auto& entry) { return entry.second.update_time + kRetryPeriod < now; });
  }
  ThreadState& thread = threads_[thread_id];
  thread.update_time = now;
  return thread;
}

}  // namespace quorumfs
