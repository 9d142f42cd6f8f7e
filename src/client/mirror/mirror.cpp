#include "client/mirror/mirror.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <google/protobuf/text_format.h>

#include "client/mirror/target_comparison.h"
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
// Beyond it, the whole volume counts as stale.
constexpr size_t kMaxStaleInodeCount = 20'000;
// Covers the time until a quota reflects a removal.
constexpr Duration kSpaceTimeout = 15s;
constexpr Duration kSpacePollInterval = 500ms;

// 0.6.0 refuses unknown fields, and skips these lines as comments.
constexpr char kLaterFieldPrefix[] = "\n#+ ";

std::string encode_state(const State& state) {
  std::string text;
  TextFormat::PrintToString(state, &text);
  for (const char* name : {"complete_snapshot_name", "stale_inode_ids", "target_id"}) {
    absl::StrReplaceAll(
        {{fmt::format("\n{}:", name), fmt::format("{}{}:", kLaterFieldPrefix, name)}}, &text);
  }
  return text;
}

class Mirror {
 public:
  Mirror(Client& client, MirrorTarget& target, TreeWalk& walk, MirrorOptions options)
      : client_(client), target_(target), walk_(walk), options_(std::move(options)) {}

  // Changes nothing.
  Task<Result<void>> load_state() {
    const Result<std::string> text = co_await target_.read_state_file();
    if (text) co_return parse_state(*text);
    if (!has_error(text, ErrorCode::kNotFound)) co_return Failure(text.error());
    QFS_CO_ASSIGN_OR_RETURN(std::set<std::string> names, co_await target_.list_names("."));
    names.erase(kMirrorDirectoryName);
    if (!names.empty()) {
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
    if (state_.target_id() == 0) {
      state_.set_target_id(client_.get_runtime().get_random() | 1);
      state_.set_complete_snapshot_name(state_.old_snapshot_name());
    }
    recorded_names_ = {state_.old_snapshot_name(), state_.new_snapshot_name()};
    if (options_.copies_all) {
      state_.clear_old_snapshot_name();
      record_stale_inodes({get_volume_root_id(options_.volume_id)});
    } else if (state_.phase() != State::IDLE) {
      options_.report_phase("Finishing an interrupted run.");
      is_resumed_ = true;
      QFS_CO_RETURN_IF_ERROR(co_await finish_run());
      is_resumed_ = false;
    }
    // A refused run must leave no held snapshot.
    QFS_CO_RETURN_IF_ERROR(co_await find_recorded_snapshot(state_.old_snapshot_name()));
    if (!state_.old_snapshot_name().empty()) {
      QFS_CO_ASSIGN_OR_RETURN(const bool is_stale,
                              co_await target_.may_have_lost_changes(state_.old_snapshot_name()));
      if (is_stale) {
        options_.report_phase("The target has lost changes. Every file is copied again.");
        record_stale_inodes({get_volume_root_id(options_.volume_id)});
      }
    }
    state_.set_new_snapshot_name(make_snapshot_name());
    QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::TAKING_SNAPSHOT));
    QFS_CO_RETURN_IF_ERROR(co_await finish_run());
    if (failure_count_ == 0) co_return state_.old_snapshot_name();
    co_return make_error(last_failure_code_,
                         "the run is complete, but the target differs from the snapshot in {} "
                         "entries; each run tries them again",
                         failure_count_);
  }

 private:
  uint64_t get_cluster_id() const { return client_.get_cluster_view().get_map()->cluster_id(); }
  std::string get_holder() const { return "mirror-" + options_.name; }
  std::string get_name_suffix() const { return fmt::format("-{:08x}", state_.target_id()); }

  std::string make_snapshot_name() const {
    Runtime& runtime = client_.get_runtime();
    return fmt::format("{}-{:%Y%m%dT%H%M%S}-{:08x}{}", get_holder(),
                       fmt::gmtime(runtime.get_wall_time_ns() / 1'000'000'000),
                       static_cast<uint32_t>(runtime.get_random()), get_name_suffix());
  }

  // Another target can have a mirror of the same name. The snapshots of 0.6.0 lack the suffix.
  bool has_own_suffix(const std::string& name) const {
    return name.starts_with(get_holder() + '-') && name.ends_with(get_name_suffix());
  }

  bool is_obsolete_snapshot(const std::string& name) const {
    return name != state_.new_snapshot_name() &&
           (has_own_suffix(name) || recorded_names_.contains(name));
  }

  void record_stale_inodes(std::set<InodeId> inode_ids) {
    if (inode_ids.size() > kMaxStaleInodeCount)
      inode_ids = {get_volume_root_id(options_.volume_id)};
    state_.mutable_stale_inode_ids()->Assign(inode_ids.begin(), inode_ids.end());
  }

  void record_failure(const Error& error) {
    ++failure_count_;
    last_failure_code_ = error.code;
    if (!is_resumed_) options_.report_failure(error);
  }

  Result<void> parse_state(const std::string& text) {
    const auto is_own_snapshot = [&](const std::string& name) {
      return name.empty() || name.starts_with("mirror-" + state_.mirror_name() + '-');
    };
    if (!TextFormat::ParseFromString(absl::StrReplaceAll(text, {{kLaterFieldPrefix, "\n"}}),
                                     &state_) ||
        !State::Phase_IsValid(state_.phase()) || !is_own_snapshot(state_.old_snapshot_name()) ||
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
    QFS_CO_RETURN_IF_ERROR(co_await target_.check_no_rollback());
    Result<void> result = co_await store_state();
    if (!is_space_error(result)) co_return result;
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t removal_count, co_await remove_deleted_files());
    has_removed_entries_ |= removal_count > 0;
    if (!has_removed_entries_) co_return result;
    // The target no longer equals the snapshot with which it was compared.
    if (removal_count > 0 && (phase == State::DELETING_OLD_SNAPSHOT || phase == State::IDLE)) {
      record_failure(result.error());
      // Before IDLE, the target has not taken its snapshot.
      if (phase != State::IDLE) state_.set_complete_snapshot_name(complete_name_);
    }
    Runtime& runtime = client_.get_runtime();
    for (const Deadline deadline = runtime.get_time() + kSpaceTimeout;;
         co_await runtime.sleep_for(kSpacePollInterval)) {
      result = co_await store_state();
      if (!is_space_error(result) || runtime.get_time() >= deadline) co_return result;
    }
  }

  // A full target could not record a newer snapshot, however much the source has deleted. Returns
  // the number of removals.
  Task<Result<uint64_t>> remove_deleted_files() {
    options_.report_phase("The target is full. Removing the files that the source has deleted.");
    const std::string name = make_snapshot_name();
    QFS_CO_RETURN_IF_ERROR(co_await create_snapshot(client_, options_.volume_id, name));
    options_.trusts_target = false;
    const Result<uint64_t> removal_count = co_await remove_files_deleted_before(name);
    QFS_CO_RETURN_IF_ERROR(co_await delete_snapshot_unless_held(client_, options_.volume_id, name));
    co_return removal_count;
  }

  // The target is a mixture of the snapshots that the state has named.
  Task<Result<uint64_t>> remove_files_deleted_before(std::string name) {
    QFS_CO_ASSIGN_OR_RETURN(const SnapshotId new_id, co_await find_recorded_snapshot(name));
    std::set<std::string> old_names = recorded_names_;
    old_names.insert({state_.old_snapshot_name(), state_.new_snapshot_name()});
    old_names.erase("");
    std::vector<SnapshotId> old_ids;
    for (const std::string& old_name : old_names) {
      const Result<SnapshotId> old_id = co_await find_recorded_snapshot(old_name);
      if (old_id) old_ids.push_back(*old_id);
    }
    uint64_t removal_count = 0;
    for (const SnapshotId old_id : old_ids) {
      Result<SnapshotDiff> diff =
          co_await compare_snapshots(client_, {options_.volume_id, old_id, new_id});
      if (!diff) continue;
      MirrorPass pass{client_, target_, walk_, std::move(*diff)};
      TargetUpdate update(pass, /*is_resumed=*/false);
      QFS_CO_ASSIGN_OR_RETURN(const uint64_t count, co_await update.remove_deleted_files(old_ids));
      removal_count += count;
    }
    co_return removal_count;
  }

  Task<Result<void>> store_state() {
    const std::string text = encode_state(state_);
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
    if (has_error(found, ErrorCode::kCorruption)) {
      co_return make_error(ErrorCode::kCorruption,
                           "{}; --copy-all makes the target equal to the source again",
                           found.error().message);
    }
    if (!has_error(found, ErrorCode::kNotFound)) co_return found;
    co_return make_error(
        ErrorCode::kConflict,
        R"(the target's snapshot "{}" was deleted; --copy-all makes the target equal to the source again)",
        absl::CHexEscape(name));
  }

  Task<Result<void>> finish_run() {
    const std::string old_name = state_.old_snapshot_name();
    const std::string new_name = state_.new_snapshot_name();
    const VolumeId volume_id = options_.volume_id;
    complete_name_ = state_.complete_snapshot_name();
    recorded_names_.insert(complete_name_);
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
      if (failure_count_ == 0) {
        QFS_CO_RETURN_IF_ERROR(co_await remove_retained_files());
        state_.set_complete_snapshot_name(new_name);
      }
      QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::DELETING_OLD_SNAPSHOT));
    }
    // The last complete snapshot may have the only copy of what the source has lost.
    QFS_CO_RETURN_IF_ERROR(
        co_await target_.replace_snapshots(new_name, [&](const std::string& name) {
          return is_obsolete_snapshot(name) && name != state_.complete_snapshot_name();
        }));
    QFS_CO_RETURN_IF_ERROR(co_await delete_obsolete_snapshots());
    state_.set_old_snapshot_name(new_name);
    state_.clear_new_snapshot_name();
    co_return co_await store_phase(State::IDLE);
  }

  Task<Result<void>> remove_retained_files() {
    QFS_CO_ASSIGN_OR_RETURN(const auto names, co_await target_.list_names(kMirrorDirectoryName));
    for (const std::string& name : names) {
      if (name.starts_with(kRetainedFilePrefix))
        QFS_CO_RETURN_IF_ERROR(
            co_await target_.remove_tree(fmt::format("{}/{}", kMirrorDirectoryName, name)));
    }
    co_return {};
  }

  // Besides the old snapshot, a paused run or a restore of the source can have left others.
  Task<Result<void>> delete_obsolete_snapshots() {
    const VolumeId volume_id = options_.volume_id;
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list,
                            co_await list_snapshots(client_, volume_id));
    // The list then has no snapshot of a successor.
    QFS_CO_RETURN_IF_ERROR(co_await target_.verify_lock());
    for (const proto::SnapshotRecord& record : list.snapshots()) {
      if (!is_obsolete_snapshot(record.name())) continue;
      QFS_CO_RETURN_IF_ERROR(
          ignore_error(ErrorCode::kNotFound,
                       co_await release_snapshot(client_, volume_id, record.name(), get_holder())));
      // Only an administrator deletes a damaged snapshot.
      if (!record.is_damaged())
        QFS_CO_RETURN_IF_ERROR(
            co_await delete_snapshot_unless_held(client_, volume_id, record.name()));
    }
    co_return {};
  }

  Task<Result<void>> copy_changes() {
    const std::string old_name = state_.old_snapshot_name();
    MirrorPass pass{client_,
                    target_,
                    walk_,
                    {{options_.volume_id}},
                    {state_.stale_inode_ids().begin(), state_.stale_inode_ids().end()}};
    QFS_CO_ASSIGN_OR_RETURN(pass.diff.snapshots.old_id, co_await find_recorded_snapshot(old_name));
    QFS_CO_ASSIGN_OR_RETURN(pass.diff.snapshots.new_id,
                            co_await find_recorded_snapshot(state_.new_snapshot_name()));
    if (!old_name.empty()) QFS_CO_RETURN_IF_ERROR(co_await apply_diff(pass));
    const bool is_trusted = options_.trusts_target && !is_resumed_ && has_own_suffix(old_name) &&
                            old_name == state_.complete_snapshot_name();
    options_.report_phase(old_name.empty() ? "Copying the whole volume."
                                           : "Comparing the target with the snapshot.");
    using enum TargetComparison::Scope;
    failure_count_ = 0;
    QFS_CO_RETURN_IF_ERROR(co_await TargetComparison(pass,
                                                     is_trusted ? kChangedEntries : kAllEntries,
                                                     std::bind_front(&Mirror::record_failure, this))
                               .correct_target());
    record_stale_inodes(pass.stale_inode_ids);
    co_return {};
  }

  Task<Result<void>> apply_diff(MirrorPass& pass) {
    options_.report_phase(fmt::format("Comparing it with {}.", state_.old_snapshot_name()));
    Result<SnapshotDiff> diff = co_await compare_snapshots(client_, pass.diff.snapshots);
    // An inconsistent snapshot has no diff, and never will.
    if (has_error(diff, ErrorCode::kNotFound) || has_error(diff, ErrorCode::kCorruption)) {
      options_.report_phase(fmt::format("Copying every file again: {}.", diff.error().message));
      pass.stale_inode_ids = {get_volume_root_id(options_.volume_id)};
      co_return {};
    }
    QFS_CO_ASSIGN_OR_RETURN(pass.diff, std::move(diff));
    options_.report_phase(
        fmt::format("Updating {} files and directories.", pass.diff.inodes.size()));
    TargetUpdate update(pass, is_resumed_);
    if (state_.phase() == State::STAGING) {
      QFS_CO_RETURN_IF_ERROR(co_await update.stage_moved_inodes());
      record_stale_inodes(pass.stale_inode_ids);
      QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::REMOVING));
    }
    if (state_.phase() == State::REMOVING) {
      QFS_CO_RETURN_IF_ERROR(co_await update.remove_old_links());
      has_removed_entries_ |= std::ranges::any_of(
          pass.diff.inodes, [](const auto& inode) { return inode.second.links[kNewSide].empty(); });
      record_stale_inodes(pass.stale_inode_ids);
      QFS_CO_RETURN_IF_ERROR(co_await store_phase(State::COPYING));
    }
    const Result<void> result = co_await update.add_new_links();
    if (!is_space_error(result)) co_return result;
    // The next run repeats this phase, unless the removals let this one do so.
    if ((co_await remove_deleted_files()).value_or(0) == 0) co_return result;
    has_removed_entries_ = true;
    pass.stale_inode_ids = {state_.stale_inode_ids().begin(), state_.stale_inode_ids().end()};
    co_return co_await TargetUpdate(pass, /*is_resumed=*/true).add_new_links();
  }

  Client& client_;
  MirrorTarget& target_;
  TreeWalk& walk_;
  MirrorOptions options_;
  State state_;
  // It is finishing the run of an earlier process.
  bool is_resumed_ = false;
  // The target's quota may not reflect that yet.
  bool has_removed_entries_ = false;
  // The snapshots that the state has named.
  std::set<std::string> recorded_names_;
  // The state's complete_snapshot_name at the start of the run.
  std::string complete_name_;
  // Since the start of the last comparison.
  uint64_t failure_count_ = 0;
  ErrorCode last_failure_code_ = ErrorCode::kNotSupported;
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
