#include "cli/files/attribute_format.h"
#include "cli/output.h"
#include "cli/snapshots/snapshot_command.h"
#include "client/snapshots/diff_search.h"

namespace quorumfs {
namespace {

void print_json_report(const std::vector<PathChange>& changes) {
  Json report = {{"changes", Json::array()}};
  for (const PathChange& change : changes) {
    Json& item = report["changes"].emplace_back(Json{{"change", change.get_kind_name()},
                                                     {"type", get_file_type_name(change.file_type)},
                                                     {"path", change.path}});
    if (change.kind == PathChange::kMoved) item["old_path"] = change.old_path;
  }
  print_json(report);
}

// escape_name() escapes tabs, so they separate the fields unambiguously.
void print_text_report(const std::vector<PathChange>& changes) {
  for (const PathChange& change : changes) {
    const char* suffix = S_ISDIR(change.file_type) ? "/" : "";
    fmt::print("{}\t", change.get_kind_name());
    if (change.kind == PathChange::kMoved)
      fmt::print("{}{}\t", escape_name(change.old_path), suffix);
    fmt::print("{}{}\n", escape_name(change.path), suffix);
  }
}

class DiffCommand final : public SnapshotCommand {
  void add_snapshot_options(CLI::App& app) override {
    app.add_option("OLD", old_name_, "The earlier snapshot")->required();
    app.add_option("NEW", new_name_, "The later snapshot")->required();
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    co_return (co_await list_snapshot_changes(client, volume_id, old_name_, new_name_))
        .map(is_json_ ? &print_json_report : &print_text_report);
  }

  std::string old_name_;
  std::string new_name_;
  bool is_json_ = false;
};

const CommandRegistration<DiffCommand> kRegistration{
    "snapshot diff", "List the paths that differ between two snapshots"};

}  // namespace
}  // namespace quorumfs
