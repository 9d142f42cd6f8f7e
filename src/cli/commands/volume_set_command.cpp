#include <absl/strings/ascii.h>

#include <charconv>

#include "cli/files/file_command.h"
#include "client/volumes/volumes.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMaxLimit = INT64_MAX;

// K, M, G, T and P are powers of 1024, also with "iB". With "B" they are powers of 1000.
std::optional<uint64_t> parse_byte_unit(std::string_view text) {
  const std::string unit = absl::AsciiStrToUpper(std::string(text));
  if (unit.empty() || unit == "B") return 1;
  const size_t index = std::string_view("KMGTP").find(unit.front());
  const std::string suffix = unit.substr(1);
  if (index == std::string_view::npos || (!suffix.empty() && suffix != "IB" && suffix != "B")) {
    return std::nullopt;
  }
  uint64_t factor = 1;
  for (size_t i = 0; i <= index; ++i) factor *= suffix == "B" ? 1000 : 1024;
  return factor;
}

// Returns nullopt unless `text` is a decimal integer of at most `max_value`.
std::optional<uint64_t> parse_number(std::string_view text, bool has_byte_unit,
                                     uint64_t max_value) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const std::string_view unit = text.substr(end - text.data());
  const std::optional<uint64_t> factor = parse_byte_unit(unit);
  if (error != std::errc() || !factor || (!has_byte_unit && !unit.empty()) ||
      number > max_value / *factor) {
    return std::nullopt;
  }
  return number * *factor;
}

Result<std::optional<uint64_t>> parse_limit(const std::optional<std::string>& text,
                                            bool is_byte_limit) {
  if (!text) return std::nullopt;
  if (*text == "none") return kNoQuotaLimit;
  if (const auto limit = parse_number(*text, is_byte_limit, kMaxLimit)) return limit;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is \"{}\", expected `none` or an integer below 2^63{}",
                    is_byte_limit ? "--bytes" : "--inodes", *text,
                    is_byte_limit ? " with an optional unit, such as 500G" : "");
}

class VolumeSetCommand final : public FileCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_command_options(CLI::App& app) override {
    app.add_option("VOLUME", path_, "The path of the volume's root")->required();
    // CLI11 would turn an empty value into an absent std::optional.
    const auto add_text_option = [&](const char* name, std::optional<std::string>& text,
                                     const char* help) {
      return app.add_option_function<std::string>(
          name, [&text](const std::string& value) { text = value; }, help);
    };
    add_text_option("--user", uid_, "Limit only the files of this owner")->type_name("UID");
    add_text_option("--bytes", byte_limit_, "Such as 500G or 2T, in powers of 1024")
        ->type_name("SIZE|none");
    add_text_option("--inodes", inode_limit_, "Files, directories and symlinks")
        ->type_name("COUNT|none");
  }

  Task<Result<void>> run_with_client(EventLoop&, Client& client) override {
    const auto uid = uid_ ? parse_number(*uid_, /*has_byte_unit=*/false, UINT32_MAX) : std::nullopt;
    if (uid_ && !uid) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--user is \"{}\", expected a numeric uid below 2^32", *uid_);
    }
    QFS_CO_ASSIGN_OR_RETURN(const auto byte_limit,
                            parse_limit(byte_limit_, /*is_byte_limit=*/true));
    QFS_CO_ASSIGN_OR_RETURN(const auto inode_limit,
                            parse_limit(inode_limit_, /*is_byte_limit=*/false));
    co_return co_await set_volume_limits(client, path_, uid, byte_limit, inode_limit);
  }

  std::string path_;
  std::optional<std::string> uid_;
  std::optional<std::string> byte_limit_;
  std::optional<std::string> inode_limit_;
};

const CommandRegistration<VolumeSetCommand> kRegistration{
    "volume set", "Set the limits of a volume or of one of its users"};

}  // namespace
}  // namespace quorumfs
