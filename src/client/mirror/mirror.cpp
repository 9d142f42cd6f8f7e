#include "client/mirror/mirror.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <google/protobuf/text_format.h>

#include "client/mirror/target_update.h"
#include "client/snapshots/diff_search.h"
#include "client/snapshots/snapshots.h"
#include "protocol/entry_name.h"

namespace quorumfs {
namespace {

using State = proto::MirrorState;
using google::protobuf::TextFormat;

// The rest of a snapshot's name is a prefix, a time and a random number.
constexpr size_t kMaxMirrorNameLength = 200;

class Mirror {
 public:
  Mirror(Client& client, MirrorTarget& target, TreeWalk& walk, MirrorOptions options)
      : client_(client), target_(target), walk_(walk), options_(std::move(options)) {}

  // Changes nothing.
  Task<Result<void>> load_state() {
    const Result<std::string> text = co_await target_.read_state_file();
    if (text) co_return parse_state(*text);
    if (!has_error(text, ErrorCode::kNotFound)) co_return Failure(text.error());
    QFS_CO_ASSIGN_OR_RETURN(const bool has_entries, co_await target_.has_entries());
    if (has_entries) {
      co_return make_error(ErrorCode::kNotEmpty, "the target of a first run must be empty");
    }
    state_.Clear();
    state_.set_cluster_id(get_cluster_id());
    state_.set_volume_id(options_.volume_id);
    state_.set_mirror_name(options_.name);
    co_return {};
  }

  Task<Result<std::string>> update_locked_target() {
    QFS_CO_RETURN_IF_ERROR(co_await load_state());
    if (state_.phase() != State::IDLE) {
      options_.report_phase("Finishing an interrupted run.");
      QFS_CO_RETURN_IF_ERROR(co_await finish_run());
    }
    // A refused run must leave no held snapshot.
    QFS_CO_RETURN_IF_ERROR(co_await find_recorded_snapshot(state_.old_snapshot_name()));
    Runtime& runtime = client_.get_runtime();
    state_.set_new_snapshot_name(
        fmt::format("{}-{:%Y%m%dT%H%M%S}-{:08x}", get_holder(),
                    fmt::gmtime(runtime.get_wall_time_ns() / 1'000'000'000),
                    static_cast<uint32_t>(runtime.get_random())));
    QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::TAKING_SNAPSHOT));
    QFS_CO_RETURN_IF_ERROR(co_await finish_run());
    co_return state_.old_snapshot_name();
  }

 private:
  uint64_t get_cluster_id() const { return client_.get_cluster_view().get_map()->cluster_id(); }
  std::string get_holder() const { return "mirror-" + options_.name; }

  Result<void> parse_state(const std::string& text) {
    const auto is_own_snapshot = [&](const std::string& name) {
      return name.empty() || name.starts_with("mirror-" + state_.mirror_name() + '-');
    };
    if (!TextFormat::ParseFromString(text, &state_) || !State::Phase_IsValid(state_.phase()) ||
        !is_own_snapshot(state_.old_snapshot_name()) ||
        !is_own_snapshot(state_.new_snapshot_name())) {
      return make_error(ErrorCode::kCorruption, "{} in the target is malformed", kMirrorStatePath);
    }
    if (state_.cluster_id() == get_cluster_id() && state_.volume_id() == options_.volume_id &&
        state_.mirror_name() == options_.name) {
      return {};
    }
    return make_error(
        ErrorCode::kConflict, R"(the target is the mirror "{}" of volume_id={} in cluster {:016x})",
        absl::CHexEscape(state_.mirror_name()), state_.volume_id(), state_.cluster_id());
  }

  Task<Result<void>> store_phase(State::Phase phase) {
    state_.set_phase(phase);
    std::string text;
    TextFormat::PrintToString(state_, &text);
    const std::string path = fmt::format("{}.new", kMirrorStatePath);
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await target_.locate_entry(path));
    const CopiedMetadata metadata{.attributes = {.mode = S_IFREG | S_IRUSR | S_IWUSR}};
    QFS_CO_RETURN_IF_ERROR(co_await target_.get_destination().store_file(
        entry, metadata, [&](TreeDestination::ChunkSink sink) -> Task<Result<uint64_t>> {
          QFS_CO_RETURN_IF_ERROR(co_await sink(0, Buffer::copy_from(text)));
          co_return text.size();
        }));
    co_return co_await target_.rename_entry(path, kMirrorStatePath);
  }

  // Returns 0 for an empty name.
  Task<Result<SnapshotId>> find_recorded_snapshot(std::string name) {
    if (name.empty()) co_return 0;
    const Result<SnapshotId> found =
        co_await find_intact_snapshot(client_, options_.volume_id, name);
    if (!has_error(found, ErrorCode::kNotFound)) co_return found;
    co_return make_error(ErrorCode::kConflict,
                         R"(the target's snapshot "{}" was deleted; mirror to an empty target)",
                         absl::CHexEscape(name));
  }

  Task<Result<void>> finish_run() {
    const std::string old_name = state_.old_snapshot_name();
    const std::string new_name = state_.new_snapshot_name();
    const VolumeId volume_id = options_.volume_id;
    if (state_.phase() == State::TAKING_SNAPSHOT) {
      options_.report_phase(fmt::format("Taking the snapshot {}.", new_name));
      QFS_CO_RETURN_IF_ERROR(ignore_error(ErrorCode::kAlreadyExists,
                                          co_await create_snapshot(client_, volume_id, new_name)));
      QFS_CO_RETURN_IF_ERROR(co_await hold_snapshot(client_, volume_id, new_name, get_holder()));
      QFS_CO_RETURN_IF_ERROR(
          co_await store_phase(old_name.empty() ? State::COPYING : State::STAGING));
    }
    if (state_.phase() != State::DELETING_OLD_SNAPSHOT) {
      QFS_CO_RETURN_IF_ERROR(co_await copy_changes());
      QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::DELETING_OLD_SNAPSHOT));
    }
    QFS_CO_RETURN_IF_ERROR(co_await target_.replace_snapshot(old_name, new_name));
    if (!old_name.empty()) {
      QFS_CO_RETURN_IF_ERROR(
          ignore_error(ErrorCode::kNotFound,
                       co_await release_snapshot(client_, volume_id, old_name, get_holder())));
      QFS_CO_RETURN_IF_ERROR(co_await delete_snapshot_unless_held(client_, volume_id, old_name));
    }
    state_.set_old_snapshot_name(new_name);
    state_.clear_new_snapshot_name();
    co_return co_await store_phase(State::IDLE);
  }

  Task<Result<void>> copy_changes() {
    SnapshotDiff diff{{options_.volume_id}};
    QFS_CO_ASSIGN_OR_RETURN(diff.snapshots.old_id,
                            co_await find_recorded_snapshot(state_.old_snapshot_name()));
    QFS_CO_ASSIGN_OR_RETURN(diff.snapshots.new_id,
                            co_await find_recorded_snapshot(state_.new_snapshot_name()));
    TargetUpdate update(client_, diff, target_, walk_);
    if (diff.snapshots.old_id == 0) {
      options_.report_phase("Copying the whole volume.");
      co_return co_await update.copy_volume();
    }
    options_.report_phase(fmt::format("Comparing it with {}.", state_.old_snapshot_name()));
    QFS_CO_ASSIGN_OR_RETURN(diff, co_await compare_snapshots(client_, diff.snapshots));
    options_.report_phase(fmt::format("Updating {} files and directories.", diff.inodes.size()));
    if (state_.phase() == State::STAGING) {
      QFS_CO_RETURN_IF_ERROR(co_await update.stage_moved_inodes());
      QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::REMOVING));
    }
    if (state_.phase() == State::REMOVING) {
      QFS_CO_RETURN_IF_ERROR(co_await update.remove_old_links());
      QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::COPYING));
    }
    co_return co_await update.add_new_links();
  }

  Client& client_;
  MirrorTarget& target_;
  TreeWalk& walk_;
  const MirrorOptions options_;
  State state_;
};

}  // namespace

Task<Result<std::string>> update_mirror(Client& client, MirrorTarget& target, TreeWalk& walk,
                                        MirrorOptions options) {
  if (options.name.size() > kMaxMirrorNameLength) {
    co_return make_error(ErrorCode::kNameTooLong, "the mirror's name has {} bytes, the limit is {}",
                         options.name.size(), kMaxMirrorNameLength);
  }
  QFS_CO_RETURN_IF_ERROR(validate_name(options.name));
  QFS_CO_ASSIGN_OR_RETURN(const bool is_in_source,
                          co_await target.is_in_volume(client, options.volume_id));
  if (is_in_source) {
    co_return make_error(ErrorCode::kInvalidArgument, "the target is in the mirrored volume");
  }
  Mirror mirror(client, target, walk, std::move(options));
  // A target that is refused gets no lock file.
  QFS_CO_RETURN_IF_ERROR(co_await mirror.load_state());
  QFS_CO_RETURN_IF_ERROR(co_await create_private_directory(target, kMirrorDirectoryName));
  QFS_CO_RETURN_IF_ERROR(co_await target.lock_target());
  const Result<std::string> result = co_await mirror.update_locked_target();
  co_await target.unlock_target();
  co_return result;
}

}  // namespace quorumfs
