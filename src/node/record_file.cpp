#include "node/record_file.h"

#include "common/checksum.h"
#include "common/key_encoding.h"

namespace quorumfs {
namespace {

constexpr std::string_view kMagic = "QFSR";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kVersionOffset = 4;
constexpr size_t kChecksumOffset = 8;
constexpr size_t kHeaderLength = 12;

}  // namespace

Result<void> write_record_file(Disk& disk, const std::string& path,
                               const google::protobuf::MessageLite& record) {
  const std::string message = record.SerializeAsString();
  return disk.replace_file(path,
                           encode_key(kMagic, kFormatVersion, compute_crc32c(message), message));
}

Result<void> read_record_file(Disk& disk, const std::string& path,
                              google::protobuf::MessageLite& record) {
  QFS_ASSIGN_OR_RETURN(const std::string contents, disk.read_whole_file(path));
  if (contents.size() < kHeaderLength || !contents.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorruption, "the file \"{}\" has no quorumfs header", path);
  }
  if (const auto version = decode_key_integer<uint32_t>(contents, kVersionOffset);
      version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the file \"{}\" has format version {}; this release reads version {}", path,
                      version, kFormatVersion);
  }
  const std::string message = contents.substr(kHeaderLength);
  if (compute_crc32c(message) != decode_key_integer<uint32_t>(contents, kChecksumOffset) ||
      !record.ParseFromString(message)) {
    return make_error(ErrorCode::kCorruption, "the file \"{}\" fails its checksum", path);
  }
  return {};
}

}  // namespace quorumfs
