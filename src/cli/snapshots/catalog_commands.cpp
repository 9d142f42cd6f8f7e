// The commands that list and change the catalog of snapshots.
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>

#include "cli/output.h"
#include "cli/snapshots/snapshot_command.h"

namespace quorumfs {
namespace {

class CreateCommand final : public SnapshotCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_snapshot_options(CLI::App& app) override {
    add_name_option(app);
    app.add_option("--timeout", timeout_seconds_, "Seconds during which a failed round is repeated")
        ->check(CLI::Range(1, 86400))
        ->capture_default_str();
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    return create_snapshot(client, volume_id, get_name(), timeout_seconds_ * 1s);
  }

  int timeout_seconds_ = kDefaultSnapshotTimeout / 1s;
};

class DeleteCommand final : public SnapshotCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_snapshot_options(CLI::App& app) override { add_name_option(app); }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    return delete_snapshot(client, volume_id, get_name());
  }
};

template <auto kChangeHolders>
class HolderCommand final : public SnapshotCommand {
  void add_snapshot_options(CLI::App& app) override {
    add_name_option(app);
    app.add_option("HOLDER", holder_, "A name for the hold")->required();
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    return kChangeHolders(client, volume_id, get_name(), holder_);
  }

  std::string holder_;
};

class ScheduleCommand final : public SnapshotCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_snapshot_options(CLI::App& app) override {
    app.add_option("--hourly", hourly_count_, "Hourly snapshots to keep; 0 stops the schedule")
        ->check(CLI::Range(0, kMaxSnapshotCount));
    app.add_option("--daily", daily_count_, "Daily snapshots to keep; 0 stops the schedule")
        ->check(CLI::Range(0, kMaxSnapshotCount));
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    if (!hourly_count_ && !daily_count_) {
      co_return make_error(ErrorCode::kInvalidArgument, "expected --hourly or --daily");
    }
    co_return co_await set_snapshot_schedule(client, volume_id, hourly_count_, daily_count_);
  }

  std::optional<uint32_t> hourly_count_;
  std::optional<uint32_t> daily_count_;
};

void print_json_report(const proto::SnapshotList& list) {
  Json report = {{"hourly_count", list.schedule().hourly_count()},
                 {"daily_count", list.schedule().daily_count()},
                 {"snapshots", Json::array()}};
  for (const proto::SnapshotRecord& record : list.snapshots()) {
    report["snapshots"].push_back(
        {{"name", record.name()},
         {"snapshot_id", record.snapshot_id()},
         {"time_ns", record.time_ns()},
         {"holders", std::vector(record.holders().begin(), record.holders().end())},
         {"is_damaged", record.is_damaged()}});
  }
  print_json(report);
}

void print_text_report(const proto::SnapshotList& list) {
  std::vector<std::vector<std::string>> rows{{"SNAPSHOT", "TIME (UTC)", "STATE", "HOLDERS"}};
  for (const proto::SnapshotRecord& record : list.snapshots()) {
    rows.push_back(
        {escape_name(record.name()),
         fmt::format("{:%F %T}", fmt::gmtime(record.time_ns() / 1'000'000'000)),
         record.is_damaged() ? "damaged" : "ready",
         record.holders().empty() ? "-" : escape_name(absl::StrJoin(record.holders(), ","))});
  }
  print_table(rows);
  fmt::print("The schedules keep {} hourly and {} daily snapshots.\n",
             list.schedule().hourly_count(), list.schedule().daily_count());
}

class ListCommand final : public SnapshotCommand {
  void add_snapshot_options(CLI::App& app) override { add_json_flag(app, is_json_); }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    co_return (co_await list_snapshots(client, volume_id))
        .map(is_json_ ? &print_json_report : &print_text_report);
  }

  bool is_json_ = false;
};

const CommandRegistration<CreateCommand> kCreateRegistration{"snapshot create",
                                                             "Take a snapshot of a volume"};
const CommandRegistration<DeleteCommand> kDeleteRegistration{"snapshot delete",
                                                             "Delete a snapshot"};
const CommandRegistration<HolderCommand<hold_snapshot>> kHoldRegistration{
    "snapshot hold", "Protect a snapshot from deletion"};
const CommandRegistration<HolderCommand<release_snapshot>> kReleaseRegistration{"snapshot release",
                                                                                "Remove a hold"};
const CommandRegistration<ScheduleCommand> kScheduleRegistration{
    "snapshot schedule", "Take hourly or daily snapshots of a volume"};
const CommandRegistration<ListCommand> kListRegistration{"snapshot list",
                                                         "List the snapshots of a volume"};

}  // namespace
}  // namespace quorumfs
