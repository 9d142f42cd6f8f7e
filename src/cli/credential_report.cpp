#include "cli/credential_report.h"

#include "cli/output.h"
#include "cluster/credentials.h"

namespace quorumfs {
namespace {

void print_json_report(const std::vector<proto::Credential>& records) {
  Json credentials = Json::array();
  for (const proto::Credential& record : records) {
    Json volumes;
    for (const proto::CredentialVolume& volume : record.volumes()) {
      volumes.push_back({{"path", volume.path()}, {"volume_id", volume.volume_id()}});
    }
    credentials.push_back({{"name", record.name()},
                           {"id", format_id(record.credential_id())},
                           {"volumes", volumes},
                           {"is_read_only", record.is_read_only()},
                           {"squashes_root", record.squashes_root()}});
  }
  print_json({{"credentials", credentials}});
}

void print_text_report(const std::vector<proto::Credential>& records) {
  std::vector<std::vector<std::string>> rows{
      {"CREDENTIAL", "ID", "ACCESS", "ROOT SQUASH", "VOLUME"}};
  for (const proto::Credential& record : records) {
    const auto add_row = [&](const std::string& volume) {
      rows.push_back({escape_name(record.name()), format_id(record.credential_id()),
                      record.is_read_only() ? "read-only" : "read-write",
                      record.squashes_root() ? "yes" : "no", volume});
    };
    if (record.volumes().empty()) add_row("all");
    for (const proto::CredentialVolume& volume : record.volumes())
      add_row(escape_name(volume.path()));
  }
  print_table(rows);
}

}  // namespace

void print_credentials(const proto::ClusterMap& map, bool is_json) {
  const proto::CredentialList& list = map.credentials();
  std::vector<proto::Credential> records;
  if (!list.is_default_revoked())
    records.emplace_back().set_name(std::string(kDefaultCredentialName));
  records.insert(records.end(), list.records().begin(), list.records().end());
  is_json ? print_json_report(records) : print_text_report(records);
}

}  // namespace quorumfs
