#include "config/node_config.h"

#include <gmock/gmock.h>

#include "config/config_reader.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kRequiredKeys = R"(seeds = ["a:1", "[::1]:2"]
key_file = "node.key"
directories = ["data", "/mnt/b"]
)";

Result<NodeConfig> parse_config(const std::string& text) {
  QFS_ASSIGN_OR_RETURN(ConfigReader reader, ConfigReader::parse_text(text, "/etc/q/node.toml"));
  return read_node_config(reader);
}

TEST(NodeConfigTest, MinimalFileListensOnLoopbackWithBothRoles) {
  const NodeConfig config = get_value(parse_config(kRequiredKeys));
  EXPECT_EQ(config.options.listen_address, "127.0.0.1:7400");
  EXPECT_EQ(config.options.advertised_address, "127.0.0.1:7400");
  EXPECT_TRUE(config.options.has_storage_role && config.options.has_metadata_role);
  EXPECT_TRUE(config.encrypt);
  EXPECT_FALSE(config.options.allow_fault_injection);
  EXPECT_EQ(config.metrics_address, "");
}

TEST(NodeConfigTest, RelativePathsResolveAgainstTheFile) {
  const NodeConfig config = get_value(parse_config(kRequiredKeys));
  EXPECT_EQ(config.key_file, "/etc/q/node.key");
  EXPECT_THAT(config.directories, ElementsAre("/etc/q/data", "/mnt/b"));
}

TEST(NodeConfigTest, ByteOrderMarkAndCrlfAreAccepted) {
  const NodeConfig config = get_value(parse_config(
      "\xef\xbb\xbfseeds = ['a:1']\r\nkey_file = 'k'\r\ndirectories = ['d']\r\nrack = 'r1'\r\n"));
  EXPECT_EQ(config.options.rack, "r1");
}

TEST(NodeConfigTest, SectionsBindEveryValueType) {
  const NodeConfig config = get_value(parse_config(kRequiredKeys + R"(roles = ["metadata"]
[storage]
capacity_bytes = 5_000_000_000
reserved_percent = 7
[controller]
dead_timeout_ms = 0.5
[experiment]
replica_balancing = false
)"));
  EXPECT_FALSE(config.options.has_storage_role);
  EXPECT_EQ(config.options.storage.capacity_bytes, 5'000'000'000);
  EXPECT_EQ(config.options.storage.reserved_percent, 7);
  EXPECT_EQ(config.options.controller.dead_timeout, 500us);
  EXPECT_FALSE(config.options.controller.is_balancing_enabled);
}

TEST(NodeConfigTest, FastDirectoryMayShareAPrefixWithADataDirectory) {
  const NodeConfig config =
      get_value(parse_config(kRequiredKeys + "[storage]\nfast_directory = '/mnt/b2'"));
  EXPECT_THAT(config.list_all_directories(), ElementsAre("/etc/q/data", "/mnt/b", "/mnt/b2"));
}

TEST(NodeConfigTest, InvalidValueNamesFileLineAndKey) {
  const std::pair<std::string, std::string> cases[] = {
      {"rak = 'a'", ":4: rak: unknown key"},
      {"[storge]", ":4: storge: unknown key"},
      {"[storage]\njournal = 1", ":5: storage.journal: unknown key"},
      {"'storage.journal_bytes' = 1", ":4: storage.journal_bytes: unknown key"},
      {"storage.fast_directory = 'ssd'", ":4: storage.fast_directory: expected an absolute path"},
      {"storage.fast_directory = ''", ":4: storage.fast_directory: a path must not be empty"},
      {"storage.fast_directory = ['/a']", ":4: storage.fast_directory: expected a string"},
      {"storage.fast_directory = '/mnt/./b/'", ":4: storage.fast_directory: /mnt/./b/ is the data"},
      {"storage.fast_directory = '/mnt/b/c'", ":4: storage.fast_directory: /mnt/b/c is inside"},
      {"storage.fast_directory = '/etc'", ":4: storage.fast_directory: /etc contains the data"},
      {"storage.fast_directory = '/a'\nroles = ['metadata']", ":4: storage.fast_directory: needs"},
      {"storage.fast_fill_percent = 100", ":4: storage.fast_fill_percent"},
      {"storage = 3", ":4: storage: expected a [section]"},
      {"[storage]\njournal_bytes = -1", ":5: storage.journal_bytes: expected an integer"},
      {"[storage]\njournal_bytes = '1M'", ":5: storage.journal_bytes: expected an integer"},
      {"[controller]\nmax_replica_moves = 4294967296",
       ":5: controller.max_replica_moves: expected"},
      {"[controller]\ndead_timeout_ms = nan", ":5: controller.dead_timeout_ms: expected"},
      {"[controller]\ndead_timeout_ms = 1e30", ":5: controller.dead_timeout_ms: exceeds"},
      {"[controller]\ndown_timeout_ms = 5", ":5: controller.down_timeout_ms: must be"},
      {"[metadata]\ncommit_priority = true", ":5: metadata.commit_priority: removed in 0.6.0"},
      {"[maintenance]\nbackfill = false", ":5: maintenance.backfill: moved to the [experiment]"},
      {"[experiment]\nuse_avoidance = false", ":5: experiment.use_avoidance: unknown key"},
      {"encrypt = 'no'", ":4: encrypt: expected true or false"},
      {"roles = ['storage', 'gateway']", ":4: roles: expected"},
      {"roles = []", ":4: roles: expected"},
      {"listen_address = 'host'", ":4: listen_address: expected host:port"},
      {"listen_address = 'host:65536'", ":4: listen_address: expected host:port"},
      {"listen_address = '0.0.0.0:7400'", ": advertised_address: others cannot connect"},
      {"name = \"a\\nb\"", ":4: name: must have"},
      {"rack = r1", ":4: not valid UTF-8 TOML"},
  };
  for (const auto& [text, expected_message] : cases) {
    const Result<NodeConfig> config = parse_config(kRequiredKeys + text);
    ASSERT_TRUE(is_error(config, ErrorCode::kInvalidArgument)) << text;
    EXPECT_THAT(config.error().message, HasSubstr("/etc/q/node.toml" + expected_message));
  }
}

TEST(NodeConfigTest, MisspelledKeyIsReportedBeforeTheMissingOne) {
  EXPECT_THAT(parse_config("seeds = ['a:1']\nkeyfile = 'k'").error().message,
              HasSubstr(":2: keyfile: unknown key"));
  EXPECT_THAT(parse_config("seeds = ['a:1']").error().message, HasSubstr("key_file: is required"));
}

TEST(NodeConfigTest, RepeatedDirectoryIsRefused) {
  EXPECT_THAT(
      parse_config("seeds = ['a:1']\nkey_file = 'k'\ndirectories = ['d', './d/']").error().message,
      HasSubstr("listed twice"));
}

}  // namespace
}  // namespace quorumfs
