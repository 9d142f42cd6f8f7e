#include "fuse/immutable/node_reservations.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/metadata_session.h"
#include "client/volumes/write_space.h"
#include "fuse/caller/open_calls.h"
#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/snapshots/search_permission.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// How long a truncation and the other opens of its node wait for each other. No request shows that
// the kernel has refused a call after its lookup.
constexpr Duration kMaxWaitTime = 1s;
// Beyond this count, the calls of the threads that have exited are removed.
constexpr size_t kMaxCallCount = 4096;

// The thread has a request in progress.
bool has_write_permission(MountContext& context, pid_t thread_id, const FileAttributes& file) {
  return std::ranges::any_of(context.requests.pending, [&](const KernelRequest::Link& link) {
    const fuse_ctx& caller = link.request->get_caller();
    return caller.pid == thread_id && may_write_file(caller, file);
  });
}

// A reservation unhashes the readers' dentry. So a call that may be refused has to pass the checks
// of the kernel and of OPEN on the readers' node first, and is then repeated.
Task<bool> may_be_refused(MountContext& context, pid_t thread_id, const FileAttributes& file) {
  if (!has_write_permission(context, thread_id, file) ||
      !context.frozen_file_updates.check_truncation(thread_id, file.handle.inode_id)) {
    co_return true;
  }
  const std::shared_ptr<MountNode> node = context.nodes.find_node(file.handle);
  co_return node && node->open_count > 0 &&
      !co_await check_write_space(context.client, file.handle.inode_id);
}

// Returns the result of a recreation of `handle`. A restore or recovery makes it skip generations.
Task<Result<FileHandle>> fetch_next_handle(Client& client, FileHandle handle) {
  if (client.get_cluster_view().get_map()->rollback_epoch() != 0) {
    proto::GetAttributesRequest request;
    request.add_inode_ids(handle.inode_id);
    QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                            co_await client.get_metadata_session().send_query(
                                get_inode_partition(handle.inode_id), kGetAttributes, request,
                                client.get_operation_deadline()));
    handle.generation = std::max(handle.generation, response.generation_floor());
  }
  co_return FileHandle{handle.inode_id, handle.generation + 1};
}

}  // namespace

Task<Result<std::optional<NodeSelector::Selection>>> NodeReservations::select_node(
    NodeSelector::Lookup lookup) {
  const FileAttributes& file = lookup.attributes;
  if (!file.may_need_recreation()) co_return std::nullopt;
  const pid_t thread_id = lookup.thread_id;
  const bool is_repeated = is_repetition(thread_id);
  // The first open of an unfrozen file registers its writer, which nearly always precedes a freeze.
  bool needs_reservation = file.is_frozen || is_repeated;
  if (needs_reservation) {
    needs_reservation =
        (co_await is_truncating_call(context_.caller_inspector, thread_id)).value_or(is_repeated);
  }
  if (needs_reservation && !is_repeated)
    needs_reservation = !co_await may_be_refused(context_, thread_id, file);
  if (needs_reservation)
    needs_reservation = !co_await is_overlay_lookup(context_.caller_inspector, thread_id);
  // The kernel detaches the mounts on an entry whose node changes.
  if (needs_reservation)
    needs_reservation =
        !co_await context_.mount_table_monitor.is_mount_point(lookup.entry, thread_id);
  co_await wait_for_reserved_node(
      thread_id, {file.handle.inode_id,
                  file.handle.generation + (needs_reservation && file.is_frozen ? 1 : 0)});
  if (!needs_reservation) {
    end_call(thread_id);
    detach_node_with_other_id(file);
    co_return std::nullopt;
  }

  NodeTable& nodes = context_.nodes;
  std::shared_ptr<MountNode> node;
  if (file.is_frozen) {
    QFS_CO_ASSIGN_OR_RETURN(const FileHandle next_handle,
                            co_await fetch_next_handle(context_.client, file.handle));
    node = co_await find_next_node(file, next_handle);
    ++node->lookup_count;
  } else {
    node = nodes.add_reference(file);
  }
  nodes.set_entry(*node, lookup.entry);
  start_call(thread_id, {.node_id = node->node_id, .is_repetition = is_repeated});
  nodes.reserve_node(*node);
  node->reservation.thread_ids.insert(thread_id);
  node->reservation.wait_deadline = context_.get_time() + kMaxWaitTime;
  co_return NodeSelector::Selection{.node_id = node->node_id, .is_cacheable = false};
}

Task<std::shared_ptr<MountNode>> NodeReservations::find_next_node(FileAttributes file,
                                                                  FileHandle next_handle) {
  NodeTable& nodes = context_.nodes;
  // A truncation has overtaken the lookup's response, or a restore has undone that generation.
  if (nodes.find_node(next_handle) && co_await context_.client.get_attributes(next_handle)) {
    if (std::shared_ptr<MountNode> node = nodes.find_node(next_handle)) co_return node;
  }
  const std::shared_ptr<MountNode> reserved = nodes.find_reserved_node(file.handle.inode_id);
  if (reserved && reserved->may_change_generation()) {
    if (reserved->handle.generation >= file.handle.generation) co_return reserved;
    if (!nodes.find_node(file.handle)) co_return nodes.add_node(file);
  }
  co_return nodes.add_private_node(file, next_handle);
}

// Another thread's call needs its reserved node to pass to the later generation `handle`. A second
// node for that would fail the call, which the kernel may have repeated already.
Task<void> NodeReservations::wait_for_reserved_node(pid_t thread_id, FileHandle handle) {
  const std::shared_ptr<MountNode> node = context_.nodes.find_reserved_node(handle.inode_id);
  if (!node) co_return;
  const ReservationState& reservation = node->reservation;
  const auto is_ready = [&] {
    return node->handle.generation >= handle.generation || node->may_change_generation() ||
           reservation.thread_ids.size() == reservation.thread_ids.count(thread_id);
  };
  co_await changed_.wait_until(is_ready, reservation.wait_deadline);
}

// Only a node with the generation's own id gives file handles that are valid on other mounts.
void NodeReservations::detach_node_with_other_id(const FileAttributes& file) {
  const std::shared_ptr<MountNode> node = context_.nodes.find_node(file.handle);
  if (file.is_frozen && node && node->get_kernel_generation() != file.handle.generation &&
      node->open_count == 0 && !node->reservation.is_reserved) {
    context_.nodes.detach_node(*node);
  }
}

bool NodeReservations::has_reserved(pid_t thread_id, const MountNode& node) const {
  const auto call = calls_.find(thread_id);
  return call != calls_.end() && call->second.node_id == node.node_id;
}

bool NodeReservations::is_repetition(pid_t thread_id) const {
  const auto call = calls_.find(thread_id);
  return call != calls_.end() && call->second.is_repetition;
}

Task<bool> NodeReservations::must_defer_open(pid_t thread_id, const MountNode& node, int flags) {
  if (!has_reserved(thread_id, node)) co_return false;
  // Without a truncation, only a descriptor with O_WRONLY cannot reach the node's pages.
  if ((co_await is_truncating_call(context_.caller_inspector, thread_id))
          .value_or((flags & O_ACCMODE) == O_WRONLY)) {
    co_return true;
  }
  end_call(thread_id);
  co_return false;
}

void NodeReservations::defer_open(pid_t thread_id, MountNode& node, DeferredOpen open) {
  node.reservation.deferred_open_handles.insert(open.open_handle);
  calls_[thread_id].open = open;
}

std::optional<NodeReservations::DeferredOpen> NodeReservations::find_deferred_open(
    pid_t thread_id, const MountNode& node) const {
  return has_reserved(thread_id, node) ? calls_.at(thread_id).open : std::nullopt;
}

Task<void> NodeReservations::wait_for_truncations(MountNode& node) {
  ReservationState& reservation = node.reservation;
  co_await changed_.wait_until([&] { return reservation.thread_ids.empty(); },
                               reservation.wait_deadline);
  co_await changed_.wait_until([&] { return !reservation.is_truncating; });
  if (!node.mapping.has_private_pages) context_.nodes.end_reservation(node);
}

Task<bool> NodeReservations::wait_for_other_closes(MountNode& node) {
  return changed_.wait_until([&node] { return node.may_change_generation(); },
                             context_.get_time() + kMaxWaitTime);
}

void NodeReservations::record_release(MountNode& node, pid_t thread_id, uint64_t open_handle) {
  node.reservation.deferred_open_handles.erase(open_handle);
  if (const auto call = calls_.find(thread_id);
      call != calls_.end() && call->second.open && call->second.open->open_handle == open_handle) {
    end_call(thread_id);
  }
  changed_.notify_all();
}

std::optional<NodeReservations::DeferredOpen> NodeReservations::finish_call(pid_t thread_id,
                                                                            MountNode& node) {
  const std::optional<DeferredOpen> open = find_deferred_open(thread_id, node);
  if (open) node.reservation.deferred_open_handles.erase(open->open_handle);
  end_call(thread_id);
  return open;
}

Failure NodeReservations::refuse_call(pid_t thread_id, const MountNode& node) {
  if (const auto call = calls_.find(thread_id);
      call != calls_.end() && call->second.refused_node_id == node.node_id) {
    end_call(thread_id);
    return make_error(ErrorCode::kNotPermitted,
                      "a truncation of the write-once inode_id={} needs one of its names",
                      node.handle.inode_id);
  }
  start_call(thread_id, {.is_repetition = true, .refused_node_id = node.node_id});
  return make_error(ErrorCode::kFileGone, "the truncation of inode_id={} needs another node",
                    node.handle.inode_id);
}

Task<Result<void>> NodeReservations::update_private_node(pid_t thread_id, MountNode& node) {
  if (!node.mapping.has_private_pages || !node.reservation.is_reserved ||
      has_reserved(thread_id, node)) {
    co_return {};
  }
  const TimePoint request_time = context_.get_time();
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes current,
                          co_await context_.client.get_attributes({node.handle.inode_id, 0}));
  if (context_.nodes.advance_generation(node, current.handle))
    record_attributes(context_, node, current, request_time);
  co_return {};
}

void NodeReservations::start_call(pid_t thread_id, Call call) {
  if (calls_.size() >= kMaxCallCount) {
    std::vector<pid_t> exited_ids;
    for (const auto& [other_id, other_call] : calls_) {
      if (getpgid(other_id) < 0) exited_ids.push_back(other_id);
    }
    for (const pid_t exited_id : exited_ids) end_call(exited_id);
  }
  end_call(thread_id);
  calls_[thread_id] = call;
}

void NodeReservations::end_call(pid_t thread_id) {
  const auto call = calls_.extract(thread_id);
  if (!call) return;
  const std::shared_ptr<MountNode> node = context_.nodes.find_node_by_id(call.mapped().node_id);
  if (!node) return;
  node->reservation.thread_ids.erase(thread_id);
  // A private node has the id of the next generation, so it stays reserved for that.
  if (node->reservation.thread_ids.empty() && !node->mapping.has_private_pages)
    context_.nodes.end_reservation(*node);
  changed_.notify_all();
}

}  // namespace quorumfs
