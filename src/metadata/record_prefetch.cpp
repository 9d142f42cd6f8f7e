#include "metadata/record_prefetch.h"

#include "metadata/operations/operation.h"
#include "metadata/state/command_codec.h"
#include "metadata/state/keys.h"
#include "replication/prefetch_reader.h"

namespace quorumfs {
namespace {

// Bounds the work for a request that validation will refuse.
constexpr int kMaxPrefetchedInodeCount = 1024;

// With an `extent_offset`, also loads the extents from that file offset on. With `is_write`, also
// loads the run that an append extends.
void prefetch_inode(const PrefetchReader& reader, InodeId inode_id,
                    std::optional<uint64_t> extent_offset = std::nullopt, bool is_write = false) {
  const auto value = reader.load_record(keys::FixedKey(keys::kInodeTag, inode_id));
  proto::InodeRecord inode;
  if (!extent_offset || !value || !inode.ParseFromString(*value)) return;
  const InodeId owner_id = get_original_inode_id(inode);
  const uint64_t size = inode.attributes().size();
  if (*extent_offset < size) {
    reader.load_range_start(
        keys::FixedKey(keys::kExtentTag, owner_id, inode.lowest_layer(), *extent_offset),
        keys::FixedKey(keys::kExtentTag, owner_id, UINT32_MAX));
  } else if (is_write && size > 0) {
    const uint32_t last_layer = inode.regions().empty() ? 0 : inode.regions().rbegin()->layer();
    reader.load_record(keys::FixedKey(keys::kExtentTag, owner_id, last_layer, size));
  }
}

void prefetch_entry(const PrefetchReader& reader, EntryName name,
                    std::optional<uint64_t> extent_offset = std::nullopt) {
  const auto value = reader.load_record(keys::make_entry_key(name.directory_id, name.name));
  if (proto::DirectoryEntry entry; value && entry.ParseFromString(*value)) {
    prefetch_inode(reader, entry.inode_id(), extent_offset);
  }
}

}  // namespace

void RecordPrefetch::prefetch_request(const proto::MutationRequest& request,
                                      const PrefetchReader& reader) {
  const MutationTargets targets = list_targets(request);
  if (targets.unlinked_entries.size() > kMaxPrefetchedInodeCount) return;
  if (targets.changed_file) {
    const proto::CommitWrite& write = request.commit_write();
    const uint64_t offset = write.is_append() ? UINT64_MAX : write.offset();
    prefetch_inode(reader, targets.changed_file->inode_id,
                   request.has_commit_write() ? std::optional(offset) : std::nullopt,
                   /*is_write=*/true);
  }
  if (targets.linked_inode_id) prefetch_inode(reader, *targets.linked_inode_id);
  if (targets.created_entry) {
    prefetch_inode(reader, targets.created_entry->directory_id);
    prefetch_entry(reader, *targets.created_entry);
  }
  for (const EntryName& name : targets.unlinked_entries) {
    prefetch_inode(reader, name.directory_id);
    prefetch_entry(reader, name, /*extent_offset=*/0);
  }
}

void RecordPrefetch::prefetch_request(const proto::LookupRequest& request,
                                      const PrefetchReader& reader) {
  prefetch_entry(reader, {request.directory_id(), request.name()});
}

int RecordPrefetch::count_items(const proto::GetAttributesRequest& request) {
  return std::min(request.inode_ids_size(), kMaxPrefetchedInodeCount);
}

int RecordPrefetch::count_items(const proto::ReadExtentsRequest& request) {
  return std::min(request.queries_size(), kMaxPrefetchedInodeCount);
}

PrefetchFunction RecordPrefetch::make_item_prefetch(const proto::GetAttributesRequest& request,
                                                    int index) {
  return [inode_id = request.inode_ids(index)](const PrefetchReader& reader) {
    prefetch_inode(reader, inode_id);
  };
}

PrefetchFunction RecordPrefetch::make_item_prefetch(const proto::ReadExtentsRequest& request,
                                                    int index) {
  const proto::ExtentQuery& query = request.queries(index);
  return [inode_id = query.inode_id(), offset = query.offset()](const PrefetchReader& reader) {
    prefetch_inode(reader, inode_id, offset);
  };
}

void RecordPrefetch::prefetch_request(const proto::ReadDirectoryRequest& request,
                                      const PrefetchReader& reader) {
  prefetch_inode(reader, request.directory_id());
  reader.load_range_start(keys::make_entry_key(request.directory_id(), request.start_after_name()),
                          get_prefix_end(keys::make_entry_key(request.directory_id())));
}

void RecordPrefetch::prefetch_command(std::string_view command, const PrefetchReader& reader) {
  proto::PartitionCommand parsed;
  if (command.starts_with(kPartitionCommandFormat) &&
      parsed.ParseFromArray(command.data() + 1, static_cast<int>(command.size() - 1)) &&
      parsed.has_mutation()) {
    prefetch_request(parsed.mutation(), reader);
  }
}

}  // namespace quorumfs
