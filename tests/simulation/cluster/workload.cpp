#include "simulation/cluster/workload.h"

#include "common/log.h"
#include "common/stripe_geometry.h"
#include "protocol/claim_timing.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr int kDirectoryCount = 6;
constexpr size_t kActiveFileCount = 8;
constexpr size_t kIdleFileCount = 3;
constexpr int kTasksPerClient = 2;
constexpr Duration kMeanOperationInterval = 120ms;
constexpr Duration kWriteDeadline = 2s;

size_t draw_record_length(Runtime& runtime) {
  const uint64_t max_length = runtime.get_random_below(20) == 0 ? 150'000 : 4'000;
  return FileModel::kMinRecordLength + runtime.get_random_below(max_length);
}

std::string get_token_name(int index) { return fmt::format("token-{}", index); }

}  // namespace

Workload::Workload(Simulator& simulator, SimulatedCluster& cluster)
    : simulator_(simulator), cluster_(cluster) {
  const std::unique_ptr<Client> client = cluster_.connect_client("administrator");
  simulator_.run_task(simulator_.get_host("administrator"), create_files(*client));
  for (int i = 0; i < kClientCount; ++i) restart_client(i);
}

SimulatedHost& Workload::get_client_host(int index) {
  return simulator_.get_host(fmt::format("client.{}", index));
}

void Workload::restart_client(int index) {
  ClientProcess& process = processes_[index];
  SimulatedHost& host = get_client_host(index);
  process.tasks = std::make_unique<TaskScope>(host);
  process.client = cluster_.create_client(host.get_name(), client_options_);
  process.tasks->spawn(run_client(index));
}

void Workload::set_client_paused(int index, bool is_paused) {
  ++processes_[index].pause_count;
  get_client_host(index).set_paused(is_paused);
}

void Workload::stop_clients() {
  is_stopping_ = true;
  for (ClientProcess& process : processes_) {
    EXPECT_TRUE(simulator_.run_until([&] { return process.tasks->get_task_count() == 0; }, 60s))
        << "a client hangs";
  }
  processes_.clear();
}

void Workload::verify_files() {
  const std::unique_ptr<Client> client = cluster_.connect_client("verifier");
  simulator_.run_task(simulator_.get_host("verifier"), verify_with_client(*client));
}

void Workload::write_sparse_segment() {
  SimulatedHost& host = simulator_.get_host("verifier");
  ClientProcess process{.client = cluster_.connect_client(host.get_name())};
  get_value(simulator_.run_task(host, add_file(*process.client)));
  File& file = files_.back();
  file.model = {file.model.get_name(), FileModel::Kind::kRegister};
  file.register_length = 40'000;
  for (int i = 0; i < 2; ++i) simulator_.run_task(host, write_file(process, file));
}

void Workload::write_random_files() {
  ClientProcess process{.client = cluster_.connect_client("verifier")};
  for (File& file : files_) {
    if (simulator_.get_random_engine()() % 4 != 0) continue;
    simulator_.run_task(simulator_.get_host("verifier"), write_file(process, file));
  }
}

void Workload::delete_files() {
  const std::unique_ptr<Client> client = cluster_.connect_client("verifier");
  for (File& file : files_) {
    const Result<void> result =
        simulator_.run_task(simulator_.get_host("verifier"),
                            client->remove_file(file.directory_id, file.model.get_name()));
    EXPECT_TRUE(result || has_error(result, ErrorCode::kNotFound)) << format_error(result.error());
  }
}

void Workload::add_directories(int count) {
  const std::unique_ptr<Client> client = cluster_.connect_client("verifier");
  simulator_.run_task(simulator_.get_host("verifier"), create_directories(*client, count));
}

Task<void> Workload::create_directories(Client& client, int count) {
  for (int i = 0; i < count; ++i) {
    const auto directory =
        co_await client.create_directory(kRootInodeId, std::to_string(directory_ids_.size()));
    directory_ids_.push_back(get_value(directory).handle.inode_id);
  }
}

Task<void> Workload::create_files(Client& client) {
  co_await create_directories(client, kDirectoryCount);
  for (int i = 0; i < kClientCount; ++i) {
    const auto token =
        co_await client.create_file(directory_ids_[0], get_token_name(i), CreateMode::kExclusive);
    tokens_.push_back({get_value(token).handle, {directory_ids_[0]}});
  }
  while (files_.size() < kIdleFileCount + kActiveFileCount) {
    get_value(co_await add_file(client));
    if (idle_files_.size() < kIdleFileCount) idle_files_.push_back(&files_.back());
  }
}

Task<Result<void>> Workload::add_file(Client& client, bool is_private) {
  Runtime& runtime = client.get_runtime();
  const InodeId directory_id = directory_ids_[runtime.get_random_below(directory_ids_.size())];
  const std::string name = fmt::format("file-{}", ++last_id_);
  const Result<FileAttributes> created =
      co_await client.create_file(directory_id, name, CreateMode::kExclusive);
  EXPECT_FALSE(has_error(created, ErrorCode::kAlreadyExists)) << "a retried create applied twice";
  QFS_CO_RETURN_IF_ERROR(created);
  if (is_private) {
    files_.push_front({{name, FileModel::Kind::kLog}, directory_id, created->handle});
    co_return Result<void>();
  }
  const auto kind =
      runtime.get_random_below(2) == 0 ? FileModel::Kind::kLog : FileModel::Kind::kRegister;
  files_.push_back({{name, kind}, directory_id, created->handle, draw_record_length(runtime)});
  co_return Result<void>();
}

Task<void> Workload::run_client(int index) {
  ClientProcess& process = processes_[index];
  Runtime& runtime = process.client->get_runtime();
  while (!is_stopping_ && !co_await process.client->connect(runtime.get_time() + 1s)) {
  }
  for (int i = 0; i < kTasksPerClient; ++i) process.tasks->spawn(run_operations(index));
  process.tasks->spawn(run_idle_file_reads(index));
  process.tasks->spawn(run_private_appends(index));
  while (!is_stopping_) {
    co_await move_token(*process.client, index);
    co_await runtime.sleep_for(runtime.add_jitter(4 * kMeanOperationInterval));
  }
}

Task<void> Workload::run_operations(int index) {
  ClientProcess& process = processes_[index];
  Client& client = *process.client;
  Runtime& runtime = client.get_runtime();
  while (!is_stopping_) {
    File& file = files_[files_.size() - 1 - runtime.get_random_below(kActiveFileCount)];
    const uint64_t choice = runtime.get_random_below(100);
    if (choice < 60) {
      co_await write_file(process, file);
    } else if (choice < 95) {
      std::ignore = co_await read_file(client, file);
    } else if (choice < 99) {
      std::ignore = co_await add_file(client);
    } else if (!file.model.may_be_deleted()) {
      co_await delete_file(client, file);
    }
    // Operations come in bursts, so that those of different clients overlap.
    if (runtime.get_random_below(3) == 0) {
      const Duration period = 3 * kMeanOperationInterval;
      co_await runtime.sleep_for(period - runtime.get_time().time_since_epoch() % period);
    }
  }
}

Task<void> Workload::run_private_appends(int index) {
  ClientProcess& process = processes_[index];
  Client& client = *process.client;
  Runtime& runtime = client.get_runtime();
  File* own_file = nullptr;
  while (!is_stopping_) {
    File& any_file = files_[runtime.get_random_below(kActiveFileCount)];
    const uint64_t choice = runtime.get_random_below(200);
    if (own_file == nullptr || choice < 3) {
      if (co_await add_file(client, /*is_private=*/true)) own_file = &files_.front();
    } else if (choice < 9) {
      std::ignore = co_await read_file(client, any_file);
    } else if (choice < 11) {
      co_await write_file(process, any_file);
    } else if (choice < 12 && !any_file.model.may_be_deleted()) {
      co_await delete_file(client, any_file);
    } else if (choice < 14) {
      co_await read_size(client, any_file);
    } else if (choice < 24) {
      co_await read_size(client, *own_file);
    } else if (choice < 27) {
      std::ignore = co_await read_file(client, *own_file);
    } else if (choice < 48) {
      co_await write_concurrently(process, *own_file);
    } else {
      co_await write_file(process, *own_file);
    }
    if (runtime.get_random_below(8) == 0) {
      co_await runtime.sleep_for(kMeanOperationInterval -
                                 runtime.get_time().time_since_epoch() % kMeanOperationInterval);
    }
  }
}

Task<void> Workload::run_idle_file_reads(int index) {
  ClientProcess& process = processes_[index];
  Runtime& runtime = process.client->get_runtime();
  while (!is_stopping_) {
    File& file = *idle_files_[runtime.get_random_below(kIdleFileCount)];
    if (runtime.get_random_below(100) == 0) {
      co_await write_file(process, file);
    } else {
      std::ignore = co_await read_file(*process.client, file);
    }
    co_await runtime.sleep_for(runtime.add_jitter(kMeanOperationInterval / 4));
  }
}

Task<void> Workload::write_file(ClientProcess& process, File& file) {
  Runtime& runtime = process.client->get_runtime();
  const bool is_log = file.model.get_kind() == FileModel::Kind::kLog;
  const uint64_t write_id = ++last_id_;
  const std::string record =
      file.model.begin_write(write_id, is_log ? draw_record_length(runtime) : file.register_length);
  const FileModel::Observation start = file.model.get_observation();
  const TimePoint start_time = runtime.get_time();
  const uint64_t pause_count = process.pause_count;
  const Result<WriteResult> result = co_await process.client->write_file(
      file.handle, is_log ? kAppendOffset : 0, Buffer::copy_from(record));
  if (process.pause_count == pause_count) {
    EXPECT_LE(to_seconds(runtime.get_time() - start_time), to_seconds(kWriteDeadline));
  }
  file.model.finish_write(write_id, start, result);

  statistics_.acknowledged_write_count += result.has_value();
  if (result) {
    statistics_.last_acknowledged_start_time =
        std::max(statistics_.last_acknowledged_start_time, start_time);
  }
  if (!result && result.error().code != ErrorCode::kFileGone) {
    ++statistics_.write_error_counts[std::string(get_error_name(result.error().code))];
    QFS_LOG_INFO("write {} failed: {}", write_id, format_error(result.error()));
  }
  statistics_.history_checksum = statistics_.history_checksum * 31 +
                                 runtime.get_time().time_since_epoch().count() +
                                 (result ? result->version : 0);
}

Task<void> Workload::write_concurrently(ClientProcess& process, File& file) {
  Runtime& runtime = process.client->get_runtime();
  TaskScope writes(runtime);
  for (int i = 0; i < 3; ++i) {
    writes.spawn(write_file(process, file));
    co_await runtime.sleep_for(runtime.add_jitter(100us));
  }
  // Otherwise, the unfinished writes are cancelled.
  if (runtime.get_random_below(20) != 0) co_await writes.join();
}

Task<void> Workload::read_size(Client& client, File& file) {
  const FileModel::Observation start = file.model.get_observation();
  const Result<FileAttributes> attributes = co_await client.get_attributes(file.handle);
  if (attributes) file.model.check_size(start, attributes->size);
}

Task<Result<void>> Workload::read_file(Client& client, File& file) {
  const FileModel::Observation start = file.model.get_observation();
  const Result<Buffer> contents = co_await client.read_file(file.handle, 0, kMaxWriteLength);
  file.model.check_read(
      start, contents.map([](const Buffer& buffer) { return std::string(buffer.get_view()); }));
  if (has_error(contents, ErrorCode::kFileGone)) {
    EXPECT_TRUE(simulator_.get_time() >= file.min_retention_end_time)
        << file.model.get_name() << ": a read got file_gone within kUnclaimedFileRetention";
  }
  statistics_.successful_read_count += contents.has_value();
  co_return contents.map([](const Buffer&) {});
}

Task<void> Workload::delete_file(Client& client, File& file) {
  file.model.begin_delete();
  file.min_retention_end_time = simulator_.get_time() + kUnclaimedFileRetention;
  const std::string& name = file.model.get_name();
  // A recreation keeps the inode, so only the generation number fences the old handle.
  file.is_recreated = client.get_runtime().get_random_below(2) == 0;
  Result<void> result;
  if (file.is_recreated) {
    const auto created =
        co_await client.create_file(file.directory_id, name, CreateMode::kRecreate);
    result = created.map([](const FileAttributes&) {});
  } else {
    result = co_await client.remove_file(file.directory_id, name);
  }
  EXPECT_FALSE(has_error(result, ErrorCode::kNotFound)) << name << " was lost";
  if (result) file.model.finish_delete();
}

Task<void> Workload::move_token(Client& client, int index) {
  Runtime& runtime = client.get_runtime();
  std::set<InodeId>& possible_ids = tokens_[index].possible_directory_ids;
  const std::set<InodeId> old_possible_ids = possible_ids;
  const InodeId source_id =
      *std::next(possible_ids.begin(), runtime.get_random_below(possible_ids.size()));
  const InodeId destination_id = directory_ids_[runtime.get_random_below(directory_ids_.size())];
  possible_ids.insert(destination_id);
  const Result<void> result = co_await client.rename_entry(source_id, get_token_name(index),
                                                           destination_id, get_token_name(index));
  if (has_error(result, ErrorCode::kOutcomeUnknown)) co_return;
  possible_ids = old_possible_ids;
  if (has_error(result, ErrorCode::kNotFound)) {
    EXPECT_GT(possible_ids.size(), 1) << get_token_name(index) << " was lost";
  } else if (result) {
    // A rename with an unknown outcome may still apply later, so uncertainty never shrinks.
    if (possible_ids.size() == 1) possible_ids.clear();
    possible_ids.insert(destination_id);
  }
}

Task<void> Workload::verify_with_client(Client& client) {
  for (File& file : files_) {
    const Result<void> result = co_await read_file(client, file);
    EXPECT_TRUE(result || has_error(result, ErrorCode::kFileGone))
        << file.model.get_name() << ": " << format_error(result.error());
    const auto entry = co_await client.look_up_entry(file.directory_id, file.model.get_name());
    const auto attributes = co_await client.get_attributes(file.handle);
    const bool is_live = attributes && attributes->link_count > 0;
    EXPECT_TRUE(is_live ? !file.model.get_observation().is_deleted : file.model.may_be_deleted())
        << file.model.get_name();
    EXPECT_TRUE(is_live || file.is_recreated ? is_ok(entry) : is_error(entry, ErrorCode::kNotFound))
        << file.model.get_name();
  }
  for (int i = 0; i < kClientCount; ++i) {
    int entry_count = 0;
    for (const InodeId directory_id : directory_ids_) {
      const auto entry = co_await client.look_up_entry(directory_id, get_token_name(i));
      if (!entry) continue;
      ++entry_count;
      EXPECT_TRUE(entry->handle == tokens_[i].handle);
      EXPECT_TRUE(tokens_[i].possible_directory_ids.contains(directory_id)) << get_token_name(i);
    }
    EXPECT_EQ(entry_count, 1) << get_token_name(i);
  }
}

}  // namespace quorumfs
