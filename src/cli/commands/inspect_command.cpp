#include "cli/cluster_command.h"
#include "cli/credential_checks.h"
#include "cli/output.h"
#include "client/path_resolution.h"
#include "common/stripe_geometry.h"
#include "maintenance/operations/file_inspection.h"

namespace quorumfs {
namespace {

constexpr Duration kConnectTimeout = 10s;
constexpr size_t kMaxPrintedExtentCount = 50;

std::string get_node_name(const ClusterView& view, NodeId node_id) {
  const proto::NodeRecord* node = view.find_node(node_id);
  return node != nullptr ? node->name() : format_id(node_id);
}

uint64_t get_missing_bytes(const FileInspection::Segment& segment, const FragmentState& fragment) {
  return segment.snapshot.get_missing_ranges(fragment.location, segment.ranges).get_total_length();
}

Json build_report(const std::string& path, const FileInspection& file, const ClusterView& view) {
  Json report = {{"path", path},
                 {"inode_id", file.attributes.inode_id()},
                 {"partition", get_inode_partition(file.attributes.inode_id())},
                 {"generation", file.attributes.generation()},
                 {"size", file.attributes.size()},
                 {"shard_count", file.get_lowest_shard_count()},
                 {"extents", Json::array()},
                 {"segments", Json::array()}};
  for (const proto::Extent& extent : file.extents) {
    report["extents"].push_back({{"file_offset", extent.file_offset()},
                                 {"length", extent.length()},
                                 {"segment_id", format_id(extent.segment_id())},
                                 {"fragment_offset", extent.fragment_offset()},
                                 {"stripe_length", extent.stripe_length()},
                                 {"stripe_data_offset", extent.stripe_data_offset()},
                                 {"shard_count", file.get_shard_count(extent)}});
  }
  for (const auto& [segment_id, segment] : file.segments) {
    Json locations = Json::array();
    for (const FragmentState& fragment : segment.snapshot.get_fragments()) {
      locations.push_back({{"shard_index", fragment.location.shard_index()},
                           {"node", get_node_name(view, fragment.location.node_id())},
                           {"node_id", format_id(fragment.location.node_id())},
                           {"has_answered", fragment.ranges.has_value()},
                           {"missing_bytes", get_missing_bytes(segment, fragment)}});
    }
    report["segments"].push_back(
        {{"segment_id", format_id(segment_id)},
         {"owner_partition", get_segment_owner(segment_id)},
         {"epoch", get_segment_epoch(segment_id)},
         {"shard_count", segment.snapshot.get_lowest_shard_count(segment.ranges)},
         {"locations", std::move(locations)}});
  }
  return report;
}

void print_summary(const FileInspection& file) {
  const int shard_count = file.get_lowest_shard_count();
  print_table(
      {{"inode", fmt::format("{} (partition {})", file.attributes.inode_id(),
                             get_inode_partition(file.attributes.inode_id()))},
       {"generation", std::to_string(file.attributes.generation())},
       {"size", fmt::format("{} bytes in {} extents", file.attributes.size(), file.extents.size())},
       {"redundancy",
        fmt::format("{} of {} shards: {}", shard_count, kShardCount,
                    shard_count < kDataShardCount
                        ? "UNAVAILABLE"
                        : fmt::format("survives {} node losses", shard_count - kDataShardCount))}});
}

void print_extents(const FileInspection& file) {
  std::vector<std::vector<std::string>> rows = {
      {"FILE OFFSET", "LENGTH", "SEGMENT", "FRAGMENT OFFSET", "SHARDS"}};
  for (const proto::Extent& extent : file.extents) {
    if (rows.size() > kMaxPrintedExtentCount) break;
    rows.push_back({std::to_string(extent.file_offset()), std::to_string(extent.length()),
                    format_id(extent.segment_id()), std::to_string(extent.fragment_offset()),
                    std::to_string(file.get_shard_count(extent))});
  }
  fmt::print("\n");
  print_table(rows);
  if (file.extents.size() > kMaxPrintedExtentCount) {
    fmt::print("... and {} more, which --json lists\n",
               file.extents.size() - kMaxPrintedExtentCount);
  }
}

void print_segments(const FileInspection& file, const ClusterView& view) {
  for (const auto& [segment_id, segment] : file.segments) {
    fmt::print("\nsegment {} (partition {}, epoch {})\n", format_id(segment_id),
               get_segment_owner(segment_id), get_segment_epoch(segment_id));
    std::vector<std::vector<std::string>> rows = {{"SHARD", "NODE", "STATE"}};
    for (const FragmentState& fragment : segment.snapshot.get_fragments()) {
      const uint64_t missing_bytes = get_missing_bytes(segment, fragment);
      std::string state =
          missing_bytes == 0 ? "complete" : "lacks " + format_byte_count(missing_bytes);
      if (!fragment.ranges) state = "no answer";
      rows.push_back({std::to_string(fragment.location.shard_index()),
                      get_node_name(view, fragment.location.node_id()), state});
    }
    print_table(rows);
  }
}

class InspectCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "A regular file in the file system")->required();
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(check_cluster_wide_credential(cluster.view));
    Client client(cluster.loop, cluster.network, cluster.config.seeds, cluster.config.options);
    QFS_CO_RETURN_IF_ERROR(co_await client.connect(cluster.get_deadline(kConnectTimeout)));
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, co_await resolve_path(client, path_));
    if (!attributes.is_regular_file()) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path_);
    }
    QFS_CO_ASSIGN_OR_RETURN(const FileInspection file,
                            co_await inspect_file(cluster.rpc_client, cluster.group_client,
                                                  cluster.view, attributes.handle));
    if (is_json_) {
      print_json(build_report(path_, file, cluster.view));
    } else {
      print_summary(file);
      if (!file.extents.empty()) print_extents(file);
      print_segments(file, cluster.view);
    }
    co_return Result<void>();
  }

  std::string path_;
  bool is_json_ = false;
};

const CommandRegistration<InspectCommand> kRegistration{
    "inspect", "Show a file's generation, extents, shard locations and present redundancy"};

}  // namespace
}  // namespace quorumfs
