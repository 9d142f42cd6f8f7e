#include "simulation/cluster/feature_workload.h"

#include "client/immutable/writer_registry.h"
#include "client/metadata_session.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/tree_publication.h"
#include "client/volumes/volume_conversion.h"
#include "client/volumes/volumes.h"
#include "common/log.h"
#include "common/stripe_geometry.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr int kDirectoryCount = 8;
constexpr size_t kRecentFileCount = 6;
constexpr size_t kMaxSnapshotsPerVolume = 2;
constexpr Duration kMeanJobInterval = 300ms;
constexpr Duration kMeanSnapshotInterval = 1500ms;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRetryTimeout = 3min;

uint64_t get_client_id(Client& client) { return client.get_metadata_session().get_client_id(); }

// Whether a client other than its creator may append to the file once it has a name.
bool is_shared(const TrackedFile& file) {
  return !file.initial_attributes.is_write_once && !file.initial_attributes.allows_unlinked_writes;
}

template <typename T>
bool expect_success(const Result<T>& result, std::string_view subject) {
  EXPECT_TRUE(is_ok(result)) << subject;
  return result.has_value();
}

Task<void> sleep_with_jitter(Client& client, Duration duration) {
  co_await client.get_runtime().sleep_for(client.get_runtime().add_jitter(duration));
}

}  // namespace

template <typename Operation>
auto FeatureWorkload::retry_transient_errors(Operation operation,
                                             std::optional<ErrorCode> applied_code)
    -> decltype(operation()) {
  const Deadline deadline = simulator_.get_time() + kRetryTimeout;
  for (bool may_be_applied = false;;) {
    auto result = co_await operation();
    if (may_be_applied && applied_code && has_error(result, *applied_code))
      co_return decltype(result)();
    if (!is_transient_failure(result) || simulator_.get_time() > deadline) co_return result;
    EXPECT_TRUE(are_faults_allowed_) << format_error(result.error());
    may_be_applied |= !is_definite_refusal(result.error());
    co_await Runtime::get_current().sleep_for(kRetryDelay);
  }
}

template <typename Operation>
auto FeatureWorkload::run_with_new_client(Operation operation) {
  const std::unique_ptr<Client> client = cluster_.connect_client("verifier");
  return simulator_.run_task(simulator_.get_host("verifier"), operation(*client));
}

FeatureWorkload::FeatureWorkload(Simulator& simulator, SimulatedCluster& cluster,
                                 Workload& workload)
    : simulator_(simulator), cluster_(cluster), workload_(workload) {
  run_with_new_client([&](Client& client) { return create_volumes(client); });
  for (int i = 0; i < Workload::kClientCount; ++i) restart_client(i);
  ClientProcess& process = processes_.back();
  process.client = cluster_.create_client(workload_.get_client_host(0).get_name());
  process.tasks = std::make_unique<TaskScope>(process.client->get_runtime());
  for (Volume& volume : volumes_) process.tasks->spawn(run_administration(*process.client, volume));
}

void FeatureWorkload::restart_client(int index) {
  ClientProcess& process = processes_[index];
  SimulatedHost& host = workload_.get_client_host(index);
  process.tasks = std::make_unique<TaskScope>(host);
  process.client = cluster_.create_client(host.get_name());
  process.tasks->spawn(run_jobs(*process.client));
  process.tasks->spawn(run_foreign_accesses(*process.client));
}

void FeatureWorkload::stop_clients() {
  is_stopping_ = true;
  for (ClientProcess& process : processes_) {
    EXPECT_TRUE(simulator_.run_until([&] { return process.tasks->get_task_count() == 0; }, 60s))
        << "a client hangs";
  }
  processes_.clear();
}

void FeatureWorkload::verify_files() {
  run_with_new_client([&](Client& client) -> Task<void> {
    for (Volume& volume : volumes_) {
      SCOPED_TRACE(volume.path);
      const TimePoint start_time = simulator_.get_time();
      VolumeImage image;
      co_await read_live_tree(client, volume.root_id, image);
      check_volume_image(image, {start_time, simulator_.get_time()}, volume.files);
      for (const Snapshot& snapshot : volume.snapshots) co_await verify_snapshot(client, snapshot);
    }
  });
}

void FeatureWorkload::verify_usage(const std::map<VolumeId, UsageCounters>& expected_usage) {
  for (const Volume& volume : volumes_) {
    const VolumeUsage usage = get_value(run_with_new_client([&](Client& client) {
      return get_volume_usage(client, volume.path, /*includes_users=*/false);
    }));
    EXPECT_EQ(usage.total.byte_count, expected_usage.at(usage.volume_id).byte_count);
    EXPECT_EQ(usage.total.inode_count, expected_usage.at(usage.volume_id).inode_count);
  }
}

void FeatureWorkload::delete_volumes() {
  run_with_new_client([&](Client& client) -> Task<void> {
    for (const Volume& volume : volumes_) {
      for (const Snapshot& snapshot : volume.snapshots)
        EXPECT_TRUE(is_ok(co_await delete_snapshot(client, volume.root_id, snapshot.name)));
      TreeWalk walk(client.get_runtime());
      EXPECT_TRUE(is_ok(co_await delete_volume(client, volume.path, &walk)));
    }
  });
}

const std::pair<const std::string, InodeId>& FeatureWorkload::draw_directory(const Volume& volume) {
  return *std::next(volume.directory_ids.begin(), draw_below(volume.directory_ids.size()));
}

Task<void> FeatureWorkload::connect_client(Client& client) {
  while (!co_await client.connect(client.get_runtime().get_time() + 1s)) {
  }
}

Task<void> FeatureWorkload::create_volumes(Client& client) {
  get_value(co_await create_volume(client, volumes_[0].path, {.mode = 0755}));
  volumes_[0].is_converted = true;
  // The limits are never reached.
  get_value(co_await set_volume_limits(client, volumes_[0].path, {}, 1 << 30, 1 << 20));
  for (Volume& volume : volumes_) {
    volume.root_id = get_value(co_await create_directories(client, volume.path)).handle.inode_id;
    for (int i = 0; i < kDirectoryCount; ++i) {
      const std::string path = join_path(volume.path, std::to_string(i));
      const FileHandle directory = get_value(co_await create_directories(client, path)).handle;
      const AttributeChanges changes{.is_write_once = i % 2 == 1,
                                     .allows_unlinked_writes = i % 4 >= 2};
      get_value(co_await client.set_attributes(directory, changes));
      volume.directory_ids[path] = directory.inode_id;
    }
  }
}

Task<void> FeatureWorkload::run_jobs(Client& client) {
  co_await connect_client(client);
  while (!is_stopping_) {
    Volume& volume = volumes_[draw_below(volumes_.size())];
    if (draw_below(5) == 0) {
      co_await run_publication_job(client, volume);
    } else {
      co_await run_file_job(client, volume);
    }
    co_await sleep_with_jitter(client, kMeanJobInterval);
  }
}

Task<void> FeatureWorkload::run_file_job(Client& client, Volume& volume) {
  const bool is_unnamed = draw_below(4) == 0;
  const bool was_converted = volume.is_converted;
  TrackedFile* file =
      co_await create_file(client, volume, draw_directory(volume).second, is_unnamed);
  if (file == nullptr) co_return;
  const FileClaim claim = client.claim_file(file->get_handle());
  const bool is_unlinked =
      !is_unnamed && file->initial_attributes.allows_unlinked_writes && draw_below(2) == 0;
  if (is_unlinked) co_await remove_file(client, *file, /*keeps_writing=*/true);
  const bool has_failed_write = !co_await append_records(client, *file);
  if (is_unnamed && draw_below(3) != 0) co_await link_file(client, *file, was_converted);
  co_await close_file(client, *file, has_failed_write);
  if (!file->has_acknowledged_name()) co_return;

  if (draw_below(2) == 0) co_await move_file(client, volume, *file, draw_directory(volume).second);
  co_await sleep_with_jitter(client, kMeanJobInterval / 4);
  if (file->finalization.is_acknowledged() && draw_below(3) == 0) {
    co_await recreate_frozen_file(client, volume, *file);
  } else if (draw_below(2) == 0) {
    co_await remove_file(client, *file, /*keeps_writing=*/false);
  }
  co_await read_file(client, *file);
}

Task<void> FeatureWorkload::run_publication_job(Client& client, Volume& volume) {
  const std::string path = fmt::format("{}/tree-{}", draw_directory(volume).first, ++last_id_);
  const Result<FileAttributes> tree =
      co_await retry_transient_errors([&] { return create_directories(client, path); });
  if (!expect_success(tree, path)) co_return;
  const InodeId tree_id = tree->handle.inode_id;
  std::vector<TrackedFile*> files;
  for (const InodeId directory_id : {tree_id, draw_directory(volume).second}) {
    TrackedFile* file = co_await create_file(client, volume, directory_id, /*is_unnamed=*/false);
    if (file == nullptr) co_return;
    const bool has_failed_write = !co_await append_records(client, *file);
    co_await close_file(client, *file, has_failed_write);
    if (directory_id != tree_id) co_await move_file(client, volume, *file, tree_id);
    if (file->directory_id == tree_id) files.push_back(file);
  }

  for (TrackedFile* file : files) file->finalization.record_start(simulator_.get_time());
  const auto publish = [&]() -> Task<Result<PublicationReport>> {
    TreeWalk walk(client.get_runtime());
    co_return co_await publish_tree(client, walk, path);
  };
  const Result<PublicationReport> report = co_await retry_transient_errors(publish);
  if (!expect_success(report, path)) co_return;
  EXPECT_EQ(report->file_count, files.size()) << path;
  for (TrackedFile* file : files) file->finalization.record_acknowledgement(simulator_.get_time());
  const Result<FileAttributes> created = co_await retry_transient_errors(
      [&] { return client.create_file(tree_id, "late", CreateMode::kExclusive); });
  EXPECT_TRUE(is_error(created, ErrorCode::kNotPermitted)) << path;
  ++check_counts_["published tree"];

  co_await sleep_with_jitter(client, kMeanJobInterval);
  // A conversion fails on the tree of an unfinished removal, which a killed client would leave.
  if (!volume.is_converted || draw_below(2) == 0) co_return;
  for (TrackedFile* file : files) {
    file->removal.record_start(simulator_.get_time());
    file->model.begin_delete();
  }
  const std::string renamed_path =
      fmt::format("{}/.unpublishing-{}", path.substr(0, path.rfind('/')), tree_id);
  const auto unpublish = [&]() -> Task<Result<void>> {
    TreeWalk walk(client.get_runtime());
    const Result<void> result = co_await unpublish_tree(client, walk, path);
    if (!has_error(result, ErrorCode::kNotFound)) co_return result;
    co_return co_await unpublish_tree(client, walk, renamed_path);
  };
  if (!expect_success(co_await retry_transient_errors(unpublish, ErrorCode::kNotFound), path))
    co_return;
  for (TrackedFile* file : files) {
    file->removal.record_acknowledgement(simulator_.get_time());
    file->model.finish_delete();
  }
  ++check_counts_["unpublished tree"];
}

Task<void> FeatureWorkload::run_foreign_accesses(Client& client) {
  co_await connect_client(client);
  while (!is_stopping_) {
    co_await sleep_with_jitter(client, kMeanJobInterval / 4);
    std::deque<TrackedFile>& files = volumes_[draw_below(volumes_.size())].files;
    if (files.empty()) continue;
    TrackedFile& file =
        files[files.size() - 1 - draw_below(std::min(files.size(), kRecentFileCount))];
    if (file.creator_client_id == get_client_id(client)) continue;
    if (file.removal.is_acknowledged()) {
      co_await expect_refused_write(client, file, "removed file");
    } else if (file.finalization.is_acknowledged()) {
      co_await expect_refused_write(client, file, "final file");
    } else if (is_shared(file) && file.naming.is_acknowledged()) {
      co_await append_record(client, file);
    }
    if (file.naming.is_acknowledged()) co_await read_file(client, file);
  }
}

Task<void> FeatureWorkload::run_administration(Client& client, Volume& volume) {
  co_await connect_client(client);
  if (!volume.is_converted) {
    co_await sleep_with_jitter(client, draw_below(8000) * 1ms);
    const auto convert = [&]() -> Task<Result<void>> {
      TreeWalk walk(client.get_runtime(), /*file_concurrency=*/1);
      co_return co_await convert_to_volume(client, walk, volume.path);
    };
    if (!expect_success(co_await retry_transient_errors(convert, ErrorCode::kAlreadyExists),
                        volume.path)) {
      co_return;
    }
    volume.is_converted = true;
  }
  do {
    co_await take_snapshot(client, volume);
    if (volume.snapshots.size() > kMaxSnapshotsPerVolume) {
      const auto snapshot = volume.snapshots.begin() + draw_below(volume.snapshots.size());
      co_await verify_snapshot(client, *snapshot);
      const auto remove = [&] { return delete_snapshot(client, volume.root_id, snapshot->name); };
      expect_success(co_await retry_transient_errors(remove, ErrorCode::kNotFound), snapshot->name);
      volume.snapshots.erase(snapshot);
    }
    co_await sleep_with_jitter(client, kMeanSnapshotInterval);
  } while (!is_stopping_);
}

Task<TrackedFile*> FeatureWorkload::create_file(Client& client, Volume& volume,
                                                InodeId directory_id, bool is_unnamed) {
  const std::string name = fmt::format("file-{}", ++last_id_);
  const TimePoint start_time = simulator_.get_time();
  const Result<FileAttributes> created = co_await retry_transient_errors([&] {
    return client.create_file(directory_id, name,
                              is_unnamed ? CreateMode::kUnnamed : CreateMode::kOpenExisting,
                              {.registers_writer = true});
  });
  if (!expect_success(created, name)) co_return nullptr;
  QFS_LOG_INFO("{} has inode_id={}", name, created->handle.inode_id);
  TrackedFile& file = volume.files.emplace_back(FileModel(name, FileModel::Kind::kLog), *created,
                                                get_client_id(client), directory_id);
  if (is_unnamed) {
    // An outage can end its claim.
    file.model.begin_delete();
  } else {
    file.naming = {start_time, simulator_.get_time()};
  }
  co_return &file;
}

Task<bool> FeatureWorkload::append_records(Client& client, TrackedFile& file) {
  bool is_complete = true;
  for (uint64_t count = 1 + draw_below(3); count > 0; --count) {
    is_complete &= co_await append_record(client, file);
    co_await sleep_with_jitter(client, kMeanJobInterval / 10);
  }
  co_await read_file(client, file);
  co_return is_complete;
}

Task<bool> FeatureWorkload::append_record(Client& client, TrackedFile& file) {
  const uint64_t write_id = ++last_id_;
  const Buffer record = Buffer::copy_from(
      file.model.begin_write(write_id, FileModel::kMinRecordLength + draw_below(4000)));
  const FileModel::Observation start = file.model.get_observation();
  const TimePoint start_time = simulator_.get_time();
  const bool was_final = file.finalization.is_acknowledged();
  const Result<WriteResult> result =
      co_await client.write_file(file.get_handle(), kAppendOffset, record);
  file.model.finish_write(write_id, start, result);
  if (result) {
    EXPECT_FALSE(was_final) << file.model.get_name() << ": a final file has changed";
    file.acknowledged_appends.push_back({{start_time, simulator_.get_time()}, result->file_size});
    if (!file.has_acknowledged_name() && file.creator_client_id == get_client_id(client))
      ++check_counts_["write to a temporary file"];
    co_return true;
  }
  bool is_expected = are_faults_allowed_ && is_transient_failure(result);
  if (has_error(result, ErrorCode::kNotPermitted)) is_expected = file.finalization.has_started();
  // The creator removes the file only after its writes, or as a temporary file.
  if (has_error(result, ErrorCode::kFileGone))
    is_expected = are_faults_allowed_ || file.creator_client_id != get_client_id(client);
  EXPECT_TRUE(is_expected) << file.model.get_name() << ": " << format_error(result.error());
  co_return false;
}

Task<void> FeatureWorkload::close_file(Client& client, TrackedFile& file, bool has_failed_write) {
  const FileHandle handle = file.get_handle();
  const bool has_name = file.has_acknowledged_name();
  if (file.initial_attributes.needs_writer_registration()) {
    WriterRegistry& writers = client.get_writer_registry();
    if (has_failed_write) writers.record_failed_write(handle);
    if (!has_failed_write) file.finalization.record_start(simulator_.get_time());
    writers.remove_writer(handle);
    while (!co_await writers.wait_for_release(handle)) {
    }
    if (has_name) {
      const Result<FileAttributes> closed =
          co_await retry_transient_errors([&] { return client.get_attributes(handle); });
      if (!expect_success(closed, file.model.get_name())) co_return;
      EXPECT_EQ(closed->is_frozen, !has_failed_write) << file.model.get_name();
      if (closed->is_frozen) file.finalization.record_acknowledgement(simulator_.get_time());
    }
  }
  if (has_name) co_return;
  // A mount does this at the last close of a temporary file.
  const Result<FileAttributes> released = co_await retry_transient_errors(
      [&] { return client.set_attributes(handle, {.allows_unlinked_writes = false}); },
      ErrorCode::kFileGone);
  EXPECT_TRUE(released || (are_faults_allowed_ && has_error(released, ErrorCode::kFileGone)))
      << file.model.get_name() << ": " << format_error(released.error());
  file.model.finish_delete();
  co_await expect_refused_write(client, file, "closed temporary file");
}

Task<void> FeatureWorkload::read_file(Client& client, TrackedFile& file) {
  const FileModel::Observation start = file.model.get_observation();
  const Result<Buffer> contents = co_await client.read_file(file.get_handle(), 0, kMaxWriteLength);
  EXPECT_TRUE(contents || has_error(contents, ErrorCode::kFileGone) ||
              (are_faults_allowed_ && is_transient_failure(contents)))
      << file.model.get_name() << ": " << format_error(contents.error());
  file.model.check_read(
      start, contents.map([](const Buffer& buffer) { return std::string(buffer.get_view()); }));
}

// If such a write applies after an unknown outcome, a later read finds a corrupt record.
Task<void> FeatureWorkload::expect_refused_write(Client& client, const TrackedFile& file,
                                                 std::string file_kind) {
  const Result<WriteResult> result =
      co_await client.write_file(file.get_handle(), kAppendOffset, Buffer::copy_from("refused"));
  if (are_faults_allowed_ && is_transient_failure(result)) co_return;
  const bool is_refused =
      (has_error(result, ErrorCode::kFileGone) && file.model.may_be_deleted()) ||
      (has_error(result, ErrorCode::kNotPermitted) && file.finalization.has_started());
  EXPECT_TRUE(is_refused) << "a write to the " << file_kind << " " << file.model.get_name() << ": "
                          << is_ok(result).message();
  ++check_counts_["write to a " + file_kind];
}

Task<void> FeatureWorkload::link_file(Client& client, TrackedFile& file, bool was_converted) {
  const std::string& name = file.model.get_name();
  file.naming.record_start(simulator_.get_time());
  const Result<FileAttributes> linked = co_await retry_transient_errors(
      [&] { return client.create_hard_link(file.get_handle().inode_id, file.directory_id, name); },
      ErrorCode::kAlreadyExists);
  if (linked) {
    file.naming.record_acknowledgement(simulator_.get_time());
    ++check_counts_["linked unnamed file"];
    co_return;
  }
  EXPECT_TRUE((are_faults_allowed_ && has_error(linked, ErrorCode::kNotFound)) ||
              (!was_converted && has_error(linked, ErrorCode::kCrossVolume)))
      << name << ": " << format_error(linked.error());
  file.naming = {};
}

Task<void> FeatureWorkload::move_file(Client& client, Volume& volume, TrackedFile& file,
                                      InodeId directory_id) {
  const std::string& name = file.model.get_name();
  const bool was_converted = volume.is_converted;
  const Result<void> moved = co_await retry_transient_errors(
      [&] { return client.rename_entry(file.directory_id, name, directory_id, name); },
      ErrorCode::kNotFound);
  if (!was_converted && has_error(moved, ErrorCode::kCrossVolume)) co_return;
  if (expect_success(moved, name)) file.directory_id = directory_id;
}

Task<void> FeatureWorkload::remove_file(Client& client, TrackedFile& file, bool keeps_writing) {
  const std::string& name = file.model.get_name();
  const InodeId inode_id = file.get_handle().inode_id;
  file.removal.record_start(simulator_.get_time());
  file.model.begin_delete();
  const Result<void> removed = co_await retry_transient_errors(
      [&] { return client.remove_file(file.directory_id, name, 0, keeps_writing ? inode_id : 0); },
      ErrorCode::kNotFound);
  if (!expect_success(removed, name)) co_return;
  file.removal.record_acknowledgement(simulator_.get_time());
  if (!keeps_writing) file.model.finish_delete();
}

Task<void> FeatureWorkload::recreate_frozen_file(Client& client, Volume& volume,
                                                 TrackedFile& file) {
  const std::string& name = file.model.get_name();
  file.removal.record_start(simulator_.get_time());
  file.model.begin_delete();
  const Result<FileAttributes> recreated =
      co_await client.get_writer_registry().recreate_frozen_file(file.get_handle());
  if (are_faults_allowed_ && is_transient_failure(recreated)) {
    if (is_definite_refusal(recreated.error())) file.removal = {};
    co_return;
  }
  if (!expect_success(recreated, name)) co_return;
  file.removal.record_acknowledgement(simulator_.get_time());
  file.model.finish_delete();
  EXPECT_EQ(recreated->size, 0) << name;
  TrackedFile& successor =
      volume.files.emplace_back(FileModel(name, FileModel::Kind::kLog), *recreated,
                                get_client_id(client), file.directory_id, file.removal);
  const bool has_failed_write = !co_await append_records(client, successor);
  co_await close_file(client, successor, has_failed_write);
  ++check_counts_["recreated frozen file"];
}

Task<void> FeatureWorkload::take_snapshot(Client& client, Volume& volume) {
  Snapshot snapshot{.name = fmt::format("snapshot-{}", ++last_id_)};
  const TimePoint start_time = simulator_.get_time();
  const auto create = [&] { return create_snapshot(client, volume.root_id, snapshot.name); };
  if (!expect_success(co_await retry_transient_errors(create, ErrorCode::kAlreadyExists),
                      snapshot.name)) {
    co_return;
  }
  const ChangeInterval interval{start_time, simulator_.get_time()};
  const Result<SnapshotId> snapshot_id = co_await retry_transient_errors(
      [&] { return find_intact_snapshot(client, volume.root_id, snapshot.name); });
  if (!expect_success(snapshot_id, snapshot.name)) co_return;
  snapshot.key = {volume.root_id, *snapshot_id};
  co_await read_snapshot_tree(client, {snapshot.key, volume.root_id}, snapshot.image);
  SCOPED_TRACE(snapshot.name);
  check_volume_image(snapshot.image, interval, volume.files);
  volume.snapshots.push_back(std::move(snapshot));
  ++check_counts_["snapshot"];
}

Task<void> FeatureWorkload::verify_snapshot(Client& client, const Snapshot& snapshot) {
  VolumeImage image;
  co_await read_snapshot_tree(client, {snapshot.key, snapshot.key.volume_id}, image);
  EXPECT_TRUE(image == snapshot.image) << snapshot.name << " has changed";
}

Task<void> FeatureWorkload::read_snapshot_tree(Client& client, SnapshotInode inode,
                                               VolumeImage& image) {
  const SnapshotReader reader(client);
  const Result<FileAttributes> attributes =
      co_await retry_transient_errors([&] { return reader.get_attributes(inode); });
  if (!expect_success(attributes, "an inode of a snapshot")) co_return;
  if (attributes->is_regular_file()) {
    const Result<Buffer> contents = co_await retry_transient_errors(
        [&] { return reader.read_file(inode, 0, kMaxWriteLength); });
    if (expect_success(contents, "a file of a snapshot"))
      image.emplace_back(*attributes, *contents);
    co_return;
  }
  for (std::string last_name;;) {
    const Result<std::vector<DirectoryEntry>> entries =
        co_await retry_transient_errors([&] { return reader.read_directory(inode, last_name); });
    if (!expect_success(entries, "a directory of a snapshot") || entries->empty()) co_return;
    for (const DirectoryEntry& entry : *entries)
      co_await read_snapshot_tree(client, inode.get_child(entry), image);
    last_name = entries->back().name;
  }
}

Task<void> FeatureWorkload::read_live_tree(Client& client, InodeId inode_id, VolumeImage& image) {
  const Result<FileAttributes> attributes = co_await client.get_attributes({inode_id, 0});
  if (!expect_success(attributes, "an inode")) co_return;
  if (attributes->is_regular_file()) {
    const Result<Buffer> contents =
        co_await client.read_file(attributes->handle, 0, kMaxWriteLength);
    if (expect_success(contents, "a file")) image.emplace_back(*attributes, *contents);
    co_return;
  }
  for (DirectoryReader reader(inode_id); reader.has_more();) {
    const Result<std::vector<DirectoryEntry>> entries = co_await reader.read_page(client);
    // A killed client can leave a published directory that is being removed.
    if (attributes->is_immutable && has_error(entries, ErrorCode::kFileGone)) co_return;
    if (!expect_success(entries, "a directory")) co_return;
    for (const DirectoryEntry& entry : *entries)
      co_await read_live_tree(client, entry.inode_id, image);
  }
}

}  // namespace quorumfs
