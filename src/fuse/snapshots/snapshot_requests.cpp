#include "fuse/snapshots/snapshot_requests.h"

#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/acl_operations.h"
#include "fuse/operations/direct_read.h"
#include "fuse/snapshots/search_permission.h"

namespace quorumfs {
namespace {

using Handler = KernelRequest::Handler;

// Of `.snapshots` and of the names in it.
constexpr Duration kNameTimeout = 1s;
constexpr Duration kContentsTimeout = 10min;

SnapshotNode get_node(fuse_req_t request, fuse_ino_t node_id) {
  return KernelSession::get_context(request).snapshot_nodes.get_node(node_id);
}

// Differs from that of the live file, or `cp` would refuse to copy over it.
ino_t get_inode_number(SnapshotInode inode) {
  constexpr uint64_t kGoldenRatioMultiplier = 0x9e3779b97f4a7c15;
  return (inode.inode_id + inode.snapshot.snapshot_id * kGoldenRatioMultiplier) | kSnapshotNodeBit;
}

struct stat make_status(const MountContext& context, const SnapshotNode& node) {
  FileAttributes attributes = node.attributes;
  // An NFS client keeps a listing until the directory's times change.
  if (node.is_snapshot_list() && context.nfs_gateway.is_active())
    attributes.mtime_ns = attributes.ctime_ns = context.client.get_runtime().get_wall_time_ns();
  struct stat status = to_stat(context, attributes);
  status.st_ino = get_inode_number(node.inode);
  return status;
}

double get_attribute_timeout(const SnapshotNode& node) {
  return to_seconds(node.is_snapshot_list() ? kNameTimeout : kContentsTimeout);
}

// Adds a reference to the node.
fuse_entry_param make_entry(MountContext& context, fuse_ino_t parent_id, std::string name,
                            const SnapshotNode& node, Duration entry_timeout) {
  return {.ino = context.snapshot_nodes.add_reference(parent_id, std::move(name), node),
          .attr = make_status(context, node),
          .attr_timeout = get_attribute_timeout(node),
          .entry_timeout = to_seconds(entry_timeout)};
}

Result<void> reply_with_node(KernelRequest& request, fuse_ino_t parent_id, std::string name,
                             const SnapshotNode& node, Duration entry_timeout) {
  SnapshotNodeTable& nodes = request.get_context().snapshot_nodes;
  const fuse_entry_param entry =
      make_entry(request.get_context(), parent_id, std::move(name), node, entry_timeout);
  if (fuse_reply_entry(request.get_raw_request(), &entry) != 0)
    nodes.remove_references(entry.ino, 1);
  return {};
}

Task<Result<DirectoryVersion>> load_version(MountContext& context, fuse_ino_t list_id,
                                            std::string name) {
  SnapshotNodeTable& nodes = context.snapshot_nodes;
  auto& cached_versions = nodes.get_cached_versions(list_id);
  std::erase_if(cached_versions,
                [&](const auto& entry) { return entry.second.expiry_time <= context.get_time(); });
  if (cached_versions.contains(name)) co_return cached_versions.at(name);
  DirectoryVersion version{.expiry_time = context.get_time() + kNameTimeout};
  QFS_CO_ASSIGN_OR_RETURN(version.node, co_await look_up_snapshot_node(
                                            context.client, nodes.get_node(list_id).inode, name));
  QFS_CO_ASSIGN_OR_RETURN(version.restricted_ancestors,
                          co_await list_snapshot_ancestors(context.client, version.node));
  std::erase_if(version.restricted_ancestors, is_searchable_by_all);
  // Ganesha looks the name up as root. A refusal would fail its whole listing of `.snapshots`.
  if (context.nfs_gateway.is_active() && !version.restricted_ancestors.empty())
    version.node.attributes.mode &= ~ACCESSPERMS;
  // The kernel caches the others.
  if (!version.restricted_ancestors.empty()) nodes.get_cached_versions(list_id)[name] = version;
  co_return version;
}

// The kernel has checked only the live ancestors. It shares a cached entry among all users, so it
// must not cache one that some user may not look up.
Handler look_up_version(KernelRequest& request, fuse_ino_t list_id, std::string name) {
  QFS_CO_ASSIGN_OR_RETURN(const DirectoryVersion version,
                          co_await load_version(request.get_context(), list_id, name));
  if (!may_search_directories(request.get_caller(), version.restricted_ancestors)) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "uid={} may not search an ancestor of the directory in snapshot {}",
                         request.get_caller().uid, name);
  }
  co_return reply_with_node(request, list_id, name, version.node,
                            version.restricted_ancestors.empty() ? kNameTimeout : 0s);
}

Handler handle_lookup(KernelRequest& request, fuse_ino_t parent_id, std::string name) {
  const SnapshotNode parent = get_node(request.get_raw_request(), parent_id);
  if (parent.is_snapshot_list()) co_return co_await look_up_version(request, parent_id, name);
  QFS_CO_ASSIGN_OR_RETURN(
      const SnapshotNode node,
      co_await look_up_snapshot_node(request.get_context().client, parent.inode, name));
  co_return reply_with_node(request, parent_id, name, node, kContentsTimeout);
}

void handle_forget(fuse_req_t request, fuse_ino_t node_id, uint64_t count) {
  KernelSession::get_context(request).snapshot_nodes.remove_references(node_id, count);
  fuse_reply_none(request);
}

void handle_getattr(fuse_req_t request, fuse_ino_t node_id, fuse_file_info*) {
  const SnapshotNode node = get_node(request, node_id);
  const struct stat status = make_status(KernelSession::get_context(request), node);
  fuse_reply_attr(request, &status, get_attribute_timeout(node));
}

void handle_readlink(fuse_req_t request, fuse_ino_t node_id) {
  fuse_reply_readlink(request, get_node(request, node_id).attributes.symlink_target.c_str());
}

void handle_open(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  if ((file->flags & O_ACCMODE) != O_RDONLY) {
    const NfsGateway& gateway = KernelSession::get_context(request).nfs_gateway;
    fuse_reply_err(request, gateway.may_be_lock_open(fuse_req_ctx(request)->pid, file->flags)
                                ? EACCES
                                : EROFS);
    return;
  }
  file->keep_cache = 1;
  file->direct_io = needs_serial_requests(KernelSession::get_context(request), file->flags);
  fuse_reply_open(request, file);
}

Handler handle_read(KernelRequest& request, fuse_ino_t node_id, size_t size, off_t offset,
                    fuse_file_info file) {
  MountContext& context = request.get_context();
  const SnapshotInode inode = context.snapshot_nodes.get_node(node_id).inode;
  SnapshotReader reader(context.client);
  // Only a read into the page cache has no lock owner.
  if (file.lock_owner != 0) {
    const TransferRequest read{.inode_id = get_inode_number(inode),
                               .offset = static_cast<uint64_t>(offset),
                               .file_flags = file.flags,
                               .read_length = size};
    co_return co_await reply_to_direct_read(request, read, reader.read_file(inode, offset, size));
  }
  QFS_CO_ASSIGN_OR_RETURN(Buffer data, co_await reader.read_file(inode, offset, size));
  context.session.reply_with_data(request.get_raw_request(), std::move(data));
  co_return Result<void>{};
}

Handler handle_getxattr(KernelRequest& request, fuse_ino_t node_id, std::string name,
                        size_t buffer_size) {
  MountContext& context = request.get_context();
  const SnapshotNode node = context.snapshot_nodes.get_node(node_id);
  if (is_acl_name(name)) {
    reply_with_acl(request.get_raw_request(), node.attributes, name, buffer_size);
    co_return Result<void>{};
  }
  QFS_CO_RETURN_IF_ERROR(check_attribute_namespace(name));
  if (!node.is_snapshot_list()) {
    QFS_CO_ASSIGN_OR_RETURN(
        const auto attributes,
        co_await SnapshotReader(context.client).read_extended_attributes(node.inode));
    if (attributes.contains(name))
      co_return reply_with_value(request, attributes.at(name), buffer_size);
  }
  co_return make_error(ErrorCode::kNoAttribute, "the inode has no such attribute");
}

Handler handle_listxattr(KernelRequest& request, fuse_ino_t node_id, size_t buffer_size) {
  MountContext& context = request.get_context();
  const SnapshotNode node = context.snapshot_nodes.get_node(node_id);
  std::vector<std::string> names;
  if (!node.is_snapshot_list()) {
    QFS_CO_ASSIGN_OR_RETURN(
        const auto attributes,
        co_await SnapshotReader(context.client).read_extended_attributes(node.inode));
    for (const auto& [name, value] : attributes) names.push_back(name);
  }
  co_return reply_with_attribute_names(request, names, buffer_size);
}

void handle_opendir(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  MountContext& context = KernelSession::get_context(request);
  file->fh = context.next_open_handle++;
  if (fuse_reply_open(request, file) == 0) {
    context.listings.snapshot_listings[file->fh] = std::make_shared<SnapshotListing>();
  }
}

void handle_releasedir(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  KernelSession::get_context(request).listings.snapshot_listings.erase(file->fh);
  fuse_reply_err(request, 0);
}

Task<Result<void>> load_next_page(Client& client, SnapshotNode directory,
                                  SnapshotListing& listing) {
  auto& entries = listing.entries;
  if (entries.empty())
    entries = {{".", directory.inode, S_IFDIR},
               {"..", {directory.inode.snapshot, directory.attributes.parent_id}, S_IFDIR}};
  if (directory.is_snapshot_list()) {
    QFS_CO_ASSIGN_OR_RETURN(const auto versions,
                            co_await list_directory_versions(client, directory.inode));
    for (const auto& [name, node] : versions) entries.push_back({name, node.inode, S_IFDIR});
    listing.has_more = false;
    co_return {};
  }
  const std::string last_name = entries.back().name == ".." ? "" : entries.back().name;
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<DirectoryEntry> page,
      co_await SnapshotReader(client).read_directory(directory.inode, last_name));
  for (const DirectoryEntry& entry : page) {
    entries.push_back({entry.name, directory.inode.get_child(entry), entry.file_type});
    if (entry.attributes)
      entries.back().attributes = std::make_shared<FileAttributes>(*entry.attributes);
  }
  listing.has_more = !page.empty();
  co_return {};
}

template <bool kIsPlus>
Handler handle_readdir(KernelRequest& request, fuse_ino_t node_id, size_t buffer_size, off_t offset,
                       fuse_file_info file) {
  MountContext& context = request.get_context();
  const std::shared_ptr<SnapshotListing> listing = context.listings.snapshot_listings.at(file.fh);
  // After rewinddir(3), `.snapshots` shows the present snapshots.
  if (offset == 0) *listing = {};
  while (std::cmp_greater_equal(offset, listing->entries.size()) && listing->has_more) {
    QFS_CO_RETURN_IF_ERROR(co_await load_next_page(
        context.client, context.snapshot_nodes.get_node(node_id), *listing));
  }
  fuse_req_t raw_request = request.get_raw_request();
  std::string buffer(buffer_size, '\0');
  size_t used_size = 0;
  std::vector<fuse_ino_t> node_ids;
  while (std::cmp_less(offset, listing->entries.size())) {
    SnapshotListing::Entry& entry = listing->entries[offset++];
    fuse_entry_param parameters{};
    parameters.attr.st_ino = get_inode_number(entry.inode);
    parameters.attr.st_mode = entry.file_type;
    char* destination = buffer.data() + used_size;
    const size_t available_size = buffer_size - used_size;
    const auto add_entry = [&] {
      return kIsPlus ? fuse_add_direntry_plus(raw_request, destination, available_size,
                                              entry.name.c_str(), &parameters, offset)
                     : fuse_add_direntry(raw_request, destination, available_size,
                                         entry.name.c_str(), &parameters.attr, offset);
    };
    const size_t entry_size = add_entry();
    if (entry_size > available_size) break;
    used_size += entry_size;
    if (const auto attributes = std::move(entry.attributes); kIsPlus && attributes) {
      parameters =
          make_entry(context, node_id, entry.name, {entry.inode, *attributes}, kContentsTimeout);
      node_ids.push_back(parameters.ino);
      add_entry();
    }
  }
  if (fuse_reply_buf(raw_request, buffer.data(), used_size) != 0) {
    for (const fuse_ino_t added_id : node_ids)
      context.snapshot_nodes.remove_references(added_id, 1);
  }
  co_return Result<void>{};
}

void handle_statfs(fuse_req_t request, fuse_ino_t node_id) {
  KernelSession::get_context(request).live_operations.statfs(request, node_id);
}

// No lock conflicts with another, because the contents never change.
void handle_getlk(fuse_req_t request, fuse_ino_t, fuse_file_info*, struct flock* lock) {
  lock->l_type = F_UNLCK;
  fuse_reply_lock(request, lock);
}

template <typename... Arguments>
void reply_with_success(fuse_req_t request, Arguments...) {
  fuse_reply_err(request, 0);
}

fuse_lowlevel_ops make_snapshot_operations() {
  fuse_lowlevel_ops operations{};
  operations.lookup = dispatch_request<handle_lookup>;
  operations.forget = handle_forget;
  operations.getattr = handle_getattr;
  operations.readlink = handle_readlink;
  operations.open = handle_open;
  operations.read = dispatch_request<handle_read>;
  operations.getxattr = dispatch_request<handle_getxattr>;
  operations.listxattr = dispatch_request<handle_listxattr>;
  operations.opendir = handle_opendir;
  operations.readdir = dispatch_request<handle_readdir<false>>;
  operations.readdirplus = dispatch_request<handle_readdir<true>>;
  operations.releasedir = handle_releasedir;
  operations.statfs = handle_statfs;
  operations.getlk = handle_getlk;
  operations.setlk = reply_with_success;
  operations.flock = reply_with_success;
  operations.flush = reply_with_success;
  operations.fsync = reply_with_success;
  operations.release = reply_with_success;
  // The kernel then reads the source and writes the target.
  operations.copy_file_range = [](fuse_req_t request, auto...) {
    fuse_reply_err(request, EOPNOTSUPP);
  };
  return operations;
}

}  // namespace

Handler reply_with_snapshot_directory(KernelRequest& request, fuse_ino_t parent_id) {
  MountContext& context = request.get_context();
  const FileHandle directory = context.nodes.get_node(parent_id)->handle;
  QFS_CO_ASSIGN_OR_RETURN(const SnapshotNode node,
                          co_await open_snapshot_list(context.client, directory));
  co_return reply_with_node(request, parent_id, std::string(kSnapshotDirectoryName), node,
                            kNameTimeout);
}

const fuse_lowlevel_ops& get_snapshot_operations() {
  static const fuse_lowlevel_ops kOperations = make_snapshot_operations();
  return kOperations;
}

}  // namespace quorumfs
