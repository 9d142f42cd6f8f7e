// Requests that list a directory.
#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/listed_inode_numbers.h"

namespace quorumfs {
namespace {

enum class Listing { kNames, kNamesAndAttributes };

void handle_opendir(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  MountContext& context = KernelSession::get_context(request);
  file->fh = context.next_open_handle++;
  if (fuse_reply_open(request, file) == 0) {
    context.listings.open_directories[file->fh] = std::make_shared<OpenDirectory>();
  }
}

void handle_releasedir(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  KernelSession::get_context(request).listings.open_directories.erase(file->fh);
  fuse_reply_err(request, 0);
}

// For an offset of another gateway. Errors: kInvalidArgument unless exactly one entry matches.
Task<Result<std::string>> search_for_name(Client& client, InodeId directory_id, off_t offset) {
  std::vector<std::string> names;
  for (const char* name : {".", ".."}) {
    if (DirectoryOffsetTable::has_name_bits(offset, name)) names.emplace_back(name);
  }
  for (std::string last_name;;) {
    QFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                            co_await client.read_directory(directory_id, last_name));
    for (const DirectoryEntry& entry : page.entries) {
      if (DirectoryOffsetTable::has_name_bits(offset, entry.name)) names.push_back(entry.name);
    }
    if (!page.has_more || page.entries.empty()) break;
    last_name = page.entries.back().name;
  }
  if (names.size() == 1) co_return names.front();
  co_return make_error(ErrorCode::kInvalidArgument,
                       "offset={} matches {} entries of directory_id={}", offset, names.size(),
                       directory_id);
}

// Returns the index of the entry at `offset`. Offset 0 starts a new listing.
Task<Result<size_t>> seek_to_offset(const MountContext& context, InodeId directory_id,
                                    OpenDirectory& directory, off_t offset) {
  if (const auto found = directory.next_indexes_by_offset.find(offset);
      found != directory.next_indexes_by_offset.end()) {
    co_return found->second;
  }
  if (offset == 0) {
    directory = {};
    co_return size_t{0};
  }
  Result<std::string> found_name = context.listings.offsets.find_name(directory_id, offset);
  if (!found_name && DirectoryOffsetTable::is_portable_offset(offset) &&
      context.nfs_gateway.is_active())
    found_name = co_await search_for_name(context.client, directory_id, offset);
  QFS_CO_ASSIGN_OR_RETURN(std::string name, std::move(found_name));
  directory = {};
  if (name == "..") co_return size_t{2};
  if (name != ".") directory.entries.push_back({std::move(name)});
  co_return size_t{1};
}

// Loads pages until one holds the entry at `index` or is the last.
Task<Result<void>> load_entries(MountContext& context, InodeId directory_id,
                                OpenDirectory& directory, size_t index) {
  Client& client = context.client;
  std::vector<OpenDirectory::Entry>& entries = directory.entries;
  const auto add_entry = [&](OpenDirectory::Entry entry) {
    entry.offset = context.listings.offsets.add_entry(directory_id, entry.name);
    if (directory.server_thread_and_node_ids)
      entry.offset = DirectoryOffsetTable::make_portable_offset(entry.offset, entry.name);
    directory.next_indexes_by_offset[entry.offset] = entries.size() + 1;
    entries.push_back(std::move(entry));
  };
  while (index >= entries.size() && directory.has_more) {
    const TimePoint fetch_time = client.get_runtime().get_time();
    QFS_CO_ASSIGN_OR_RETURN(
        DirectoryPage page,
        co_await client.read_directory(directory_id, entries.empty() ? "" : entries.back().name,
                                       /*include_attributes=*/true));
    const std::vector<uint64_t> inode_numbers = co_await fetch_inode_numbers(client, page.entries);
    directory.has_more = page.has_more && !page.entries.empty();
    directory.page_index = entries.size();
    directory.fetch_time = fetch_time;
    if (entries.empty()) {
      add_entry({".", directory_id, S_IFDIR});
      add_entry({"..", page.parent_id, S_IFDIR});
    }
    for (size_t position = 0; position < page.entries.size(); ++position) {
      DirectoryEntry& entry = page.entries[position];
      add_entry({std::move(entry.name), inode_numbers[position], entry.file_type});
      if (!entry.attributes) continue;
      entries.back().attributes = std::make_unique<FileAttributes>(std::move(*entry.attributes));
    }
  }
  co_return Result<void>{};
}

bool lacks_attributes(const OpenDirectory::Entry& entry) {
  return !entry.attributes && entry.name != "." && entry.name != "..";
}

// Advances `index` to an entry that has attributes or needs none. Pages lack those of the inodes in
// other partitions.
Task<Result<void>> load_entry_with_attributes(MountContext& context, InodeId directory_id,
                                              OpenDirectory& directory, size_t& index) {
  for (;; ++index) {
    QFS_CO_RETURN_IF_ERROR(co_await load_entries(context, directory_id, directory, index));
    if (index >= directory.entries.size() || !lacks_attributes(directory.entries[index]))
      co_return {};
    OpenDirectory::Entry& entry = directory.entries[index];
    Result<FileAttributes> attributes =
        co_await context.client.look_up_entry(directory_id, entry.name);
    if (has_error(attributes, ErrorCode::kNotFound)) continue;
    QFS_CO_RETURN_IF_ERROR(attributes);
    entry.attributes = std::make_unique<FileAttributes>(std::move(*attributes));
    co_return {};
  }
}

// Attributes of a file with buffered writes would lack those. Only a lookup can choose the node id
// of an inode that another client has renamed.
bool has_usable_attributes(const MountContext& context, const OpenDirectory::Entry& entry,
                           EntryKey key) {
  if (!entry.attributes) return false;
  const std::shared_ptr<MountNode> node = context.nodes.find_node(entry.attributes->handle);
  return !node || (node->open_count == 0 && node->dentry.is_at_entry(key));
}

template <Listing kListing>
KernelRequest::Handler handle_readdir(KernelRequest& request, fuse_ino_t node_id,
                                      size_t buffer_size, off_t offset, fuse_file_info file) {
  MountContext& context = request.get_context();
  const std::shared_ptr<OpenDirectory> directory = context.listings.open_directories.at(file.fh);
  const InodeId directory_id = context.nodes.get_inode_id(node_id);
  QFS_CO_ASSIGN_OR_RETURN(size_t index,
                          co_await seek_to_offset(context, directory_id, *directory, offset));
  // The client may have evicted the flag, and would then take an unpublished directory for empty.
  find_published_tree_cache(context, *context.nodes.get_node(node_id));
  const pid_t thread_id = request.get_caller().pid;
  const bool keeps_attributes = context.nfs_gateway.is_server_thread(thread_id);
  if (keeps_attributes) {
    directory->server_thread_and_node_ids = {thread_id, node_id};
    QFS_CO_RETURN_IF_ERROR(
        co_await load_entry_with_attributes(context, directory_id, *directory, index));
  }
  QFS_CO_RETURN_IF_ERROR(co_await load_entries(context, directory_id, *directory, index));
  fuse_req_t raw_request = request.get_raw_request();
  std::string buffer(buffer_size, '\0');
  size_t used_size = 0;
  for (; index < directory->entries.size(); ++index) {
    OpenDirectory::Entry& entry = directory->entries[index];
    if (keeps_attributes && lacks_attributes(entry)) break;
    fuse_entry_param parameters{};
    parameters.attr.st_ino = entry.inode_number;
    parameters.attr.st_mode = entry.file_type;
    const auto add_entry = [&](size_t available_size) {
      char* destination = available_size > 0 ? buffer.data() + used_size : nullptr;
      return kListing == Listing::kNames
                 ? fuse_add_direntry(raw_request, destination, available_size, entry.name.c_str(),
                                     &parameters.attr, entry.offset)
                 : fuse_add_direntry_plus(raw_request, destination, available_size,
                                          entry.name.c_str(), &parameters, entry.offset);
    };
    const size_t entry_size = add_entry(0);
    if (entry_size > buffer_size - used_size) break;
    if (const EntryKey key(node_id, entry.name);
        kListing == Listing::kNamesAndAttributes && index >= directory->page_index &&
        directory->fetch_time > context.last_mutation_time &&
        has_usable_attributes(context, entry, key)) {
      MountNode& node = *context.nodes.add_reference(*entry.attributes);
      context.nodes.set_entry(node, key);
      parameters =
          make_entry_parameters(context, {node.node_id}, *entry.attributes, directory->fetch_time);
    }
    if (!keeps_attributes) entry.attributes.reset();
    used_size += add_entry(entry_size);
  }
  fuse_reply_buf(raw_request, buffer.data(), used_size);
  co_return Result<void>{};
}

}  // namespace

std::optional<std::pair<FileAttributes, TimePoint>> find_listed_entry(const MountContext& context,
                                                                      pid_t thread_id,
                                                                      fuse_ino_t parent_id,
                                                                      std::string_view name) {
  if (!context.nfs_gateway.is_active()) return std::nullopt;
  for (const auto& [open_handle, directory] : context.listings.open_directories) {
    if (directory->server_thread_and_node_ids != std::pair(thread_id, parent_id)) continue;
    const auto entry = std::ranges::find(directory->entries, name, &OpenDirectory::Entry::name);
    if (entry == directory->entries.end() || !entry->attributes) continue;
    FileAttributes attributes = *entry->attributes;
    attributes.lease_expiry = {};
    return std::pair(std::move(attributes), directory->fetch_time);
  }
  return std::nullopt;
}

void register_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = handle_opendir;
  operations.readdir = dispatch_request<handle_readdir<Listing::kNames>>;
  operations.readdirplus = dispatch_request<handle_readdir<Listing::kNamesAndAttributes>>;
  operations.releasedir = handle_releasedir;
}

}  // namespace quorumfs
