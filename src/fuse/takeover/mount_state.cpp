#include "fuse/takeover/mount_state.h"

#include <filesystem>

#include "fuse/mount_context.h"
#include "protocol/writer_timing.h"

namespace quorumfs {
namespace {

// That of the MountContext of 0.7.0, whose state has the same format version as that of 0.6.0.
constexpr size_t kMinContextFieldCount = 16;

struct AnyInitializer {
  template <typename T>
  operator T() const {  // NOLINT(google-explicit-constructor)
    std::abort();
  }
};

// Returns how many members of the aggregate T are not in its get_state_fields().
template <typename T, typename... Initializers>
consteval size_t count_omitted_members() {
  if constexpr (requires { T{Initializers{}..., AnyInitializer{}}; }) {
    return count_omitted_members<T, Initializers..., AnyInitializer>();
  } else {
    return sizeof...(Initializers) -
           std::tuple_size_v<decltype(std::declval<T&>().get_state_fields())>;
  }
}

// If one of these fails, append the new member to get_state_fields().
static_assert(count_omitted_members<FileAttributes>() == 0);
static_assert(count_omitted_members<MappingState>() == 0);
static_assert(count_omitted_members<WriteState>() == 0);
// No request is in progress during a handover.
static_assert(count_omitted_members<ReservationState>() == 2);
// `creation_predictor` is only a hint, and the open files restore `write_buffer`.
static_assert(count_omitted_members<MountNode>() == 2);
// The successor acquires `node`, `write_buffer`, `watch` and `mount_reference` again. It does not
// need `kernel_copies`.
static_assert(count_omitted_members<OpenFile>() == 5);

// The members of an OpenFile that refer to shared objects.
struct FileReferences {
  auto get_state_fields() { return std::tie(node_id, has_write_buffer, write_error, watch); }

  fuse_ino_t node_id = 0;
  bool has_write_buffer = false;
  std::optional<Error> write_error;
  std::optional<OpenFileUpdater::SavedWatch> watch;
};

FileReferences save_references(const MountContext& context, const OpenFile& file) {
  FileReferences references{file.node->node_id, file.write_buffer != nullptr};
  if (file.write_buffer) references.write_error = file.write_buffer->get_error();
  if (file.watch) references.watch = context.open_file_updater.save_watch(file.node->handle);
  return references;
}

void restore_references(MountContext& context, const FileReferences& references, OpenFile& file) {
  file.node = context.nodes.get_node(references.node_id);
  file.node->writes.sequencer->finish_decoded_groups();
  if (file.claim) file.claim = context.client.claim_file(*file.claim);
  if (file.writer_claim) {
    file.writer_claim =
        context.client.claim_file({file.node->handle.inode_id, kWriterClaimGeneration});
  }
  if (references.watch) file.watch = context.open_file_updater.restore_watch(*references.watch);
  if (!references.has_write_buffer) return;
  // The takeover can have removed the option `writeback`. A failed buffer accepts no write.
  if (!references.write_error && !may_buffer_writes(context, file)) return;
  // A handle that was opened after the failure must not share it.
  std::weak_ptr<WriteBuffer> other_buffer;
  if (references.write_error) other_buffer.swap(file.node->write_buffer);
  file.write_buffer = acquire_write_buffer(context, *file.node, file.origin);
  file.write_buffer->set_error(references.write_error);
  if (!other_buffer.expired()) file.node->write_buffer = other_buffer;
}

}  // namespace

MountStateHeader MountStateHeader::from_client(Client& client) {
  std::string names;
  for (const char* type : {"pid", "user", "time"}) {
    std::error_code error;
    names += std::filesystem::read_symlink(fmt::format("/proc/self/ns/{}", type), error);
  }
  return {.namespaces = names,
          .cluster_id = client.get_cluster_view().get_map()->cluster_id(),
          .root_inode_id = client.get_root_inode_id()};
}

void encode_mount_state(MountContext& context, StateEncoder& encoder) {
  MountStateHeader header = MountStateHeader::from_client(context.client);
  header.option_text = context.options.text;
  encoder.encode_values(header);
  context.client.encode_state(encoder);
  context.nodes.encode_state(encoder);
  std::map<uint64_t, FileReferences> references;
  for (const auto& [open_handle, file] : context.open_files)
    references[open_handle] = save_references(context, file);
  std::vector<std::string> requests;
  for (const KernelRequest::Link& link : context.requests.pending)
    requests.push_back(link.request->get_lock_message());
  std::ranges::copy(context.session.get_deferred_requests(), std::back_inserter(requests));
  encoder.encode_values(context, context.open_files, references, requests);
}

Result<void> decode_mount_state(MountContext& context, StateDecoder& decoder) {
  QFS_RETURN_IF_ERROR(context.client.decode_state(decoder));
  QFS_RETURN_IF_ERROR(context.nodes.decode_state(decoder));
  if (decoder.peek_field_count() < kMinContextFieldCount) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the mount's process has release 0.6.0, expected 0.7.0 or later; unmount it, "
                      "and mount it again");
  }
  std::map<uint64_t, FileReferences> references;
  QFS_RETURN_IF_ERROR(decoder.decode_values(context, context.open_files, references,
                                            context.session.get_deferred_requests()));
  for (auto& [open_handle, file] : context.open_files)
    restore_references(context, references.at(open_handle), file);
  for (auto& [thread_id, call] : context.repetitions.root_calls) {
    if (call.node) call.node = context.nodes.find_node_by_id(call.node->node_id);
  }
  context.snapshot_nodes.link_decoded_entries();
  context.frozen_file_updates.resume_timeouts();
  return {};
}

}  // namespace quorumfs
