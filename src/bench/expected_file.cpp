#include "bench/expected_file.h"

#include <algorithm>

#include "bench/json_document.h"
#include "common/stripe_geometry.h"

namespace quorumfs::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(Existence, {{Existence::kPresent, "present"},
                                         {Existence::kAbsent, "absent"},
                                         {Existence::kUnknown, "unknown"}})
NLOHMANN_JSON_SERIALIZE_ENUM(WriteOutcome, {{WriteOutcome::kRefused, "refused"},
                                            {WriteOutcome::kUnknown, "unknown"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileContent, seed, min_record_bytes, max_record_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExpectedFile, path, content, is_log, existence, write_count,
                                   unacknowledged_writes)

namespace {

constexpr DocumentFormat kManifestFormat{"quorumfs-bench-manifest", 1};

struct Manifest {
  std::vector<ExpectedFile> files;
};
void from_json(const nlohmann::json& json, Manifest& manifest) {
  json.at("files").get_to(manifest.files);
}

}  // namespace

void ExpectedFile::begin_write(uint32_t sequence) {
  write_count = std::max(write_count, sequence + 1);
  unacknowledged_writes[sequence] = WriteOutcome::kUnknown;
}

void ExpectedFile::end_write(uint32_t sequence, const Result<void>& result) {
  if (result) {
    unacknowledged_writes.erase(sequence);
  } else if (result.error().code != ErrorCode::kOutcomeUnknown) {
    unacknowledged_writes[sequence] = WriteOutcome::kRefused;
  }
}

void ExpectedFile::merge_writes(const ExpectedFile& other) {
  write_count = std::max(write_count, other.write_count);
  unacknowledged_writes.insert(other.unacknowledged_writes.begin(),
                               other.unacknowledged_writes.end());
}

std::string format_manifest(const std::vector<ExpectedFile>& files) {
  return format_document(kManifestFormat, {{"files", files}});
}

Result<std::vector<ExpectedFile>> parse_manifest(std::string_view json_text) {
  QFS_ASSIGN_OR_RETURN(Manifest manifest, parse_document<Manifest>(kManifestFormat, json_text));
  for (const ExpectedFile& file : manifest.files) {
    const FileContent& content = file.content;
    if (content.min_record_bytes < kRecordHeaderBytes ||
        content.min_record_bytes > content.max_record_bytes ||
        content.max_record_bytes > kMaxWriteLength) {
      return make_error(ErrorCode::kInvalidArgument, "{}: invalid record length range [{}, {}]",
                        file.path, content.min_record_bytes, content.max_record_bytes);
    }
  }
  return std::move(manifest.files);
}

}  // namespace quorumfs::bench
