#include "node/record_file.h"

#include "common/checksum.h"
#include "common/key_encoding.h"

namespace quorumfs {
namespace {

constexpr std::string_view kMagic = "QFSR";
constexpr size_t kVersionOffset = 4;
constexpr size_t kChecksumOffset = 8;
constexpr size_t kHeaderLength = 12;

uint32_t compute_record_checksum(uint32_t version, std::string_view message) {
  return version == 1 ? compute_crc32c(message) : compute_crc32c(encode_key(version, message));
}

}  // namespace

Result<void> write_record_file(Disk& disk, const std::string& path,
                               const google::protobuf::MessageLite& record) {
  const std::string message = record.SerializeAsString();
  const uint32_t checksum = compute_record_checksum(kRecordFileVersion, message);
  return disk.replace_file(path, encode_key(kMagic, kRecordFileVersion, checksum, message));
}

Result<void> read_record_file(Disk& disk, const std::string& path,
                              google::protobuf::MessageLite& record) {
  QFS_ASSIGN_OR_RETURN(const std::string contents, disk.read_whole_file(path));
  if (contents.size() < kHeaderLength || !contents.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorruption, "the file \"{}\" has no quorumfs header", path);
  }
  const auto version = decode_key_integer<uint32_t>(contents, kVersionOffset);
  const std::string message = contents.substr(kHeaderLength);
  const bool is_intact = compute_record_checksum(version, message) ==
                         decode_key_integer<uint32_t>(contents, kChecksumOffset);
  if (is_intact && version > kRecordFileVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the file \"{}\" has format version {}; this release reads versions up to {}",
                      path, version, kRecordFileVersion);
  }
  if (!is_intact || !record.ParseFromString(message)) {
    return make_error(ErrorCode::kCorruption, "the file \"{}\" fails its checksum", path);
  }
  return {};
}

}  // namespace quorumfs
