// The version gate. docs/design/versions.md explains how to put a feature behind it.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"

namespace quorumfs {

// Numbers the sets of stored formats, operations and error codes that a cluster may use.
using FeatureVersion = uint32_t;

// Of all state that has no version: a new partition, and the maps of releases up to 0.5.0.
inline constexpr FeatureVersion kInitialFeatureVersion = 1;
// The range of cluster versions in which this release can run.
inline constexpr FeatureVersion kMinFeatureVersion = 1;
inline constexpr FeatureVersion kMaxFeatureVersion = 4;

struct Feature {
  // For error messages.
  std::string_view name;
  // The first version that has the feature.
  FeatureVersion version;
};

inline constexpr Feature kRackMaintenanceFeature{"the maintenance of a rack", 2};
inline constexpr Feature kPartitionAdditionFeature{"the addition of partitions", 2};

inline constexpr Feature kBatchRemovalFeature{"the removal of entries in batches", 2};
inline constexpr Feature kVolumesFeature{"volumes", 2};

inline constexpr Feature kWriteOnceFeature{"write-once trees", 2};
inline constexpr Feature kPublishedTreeFeature{"published trees", 2};
inline constexpr Feature kTemporaryFileFeature{"temporary files", 2};

inline constexpr Feature kCredentialsFeature{"credentials", 2};
inline constexpr Feature kAclFeature{"POSIX ACLs", 2};

// All corrections of 0.7.0 that change how a logged command applies, or that older programs cannot
// interpret. docs/design/versions.md lists them.
inline constexpr Feature kCorrectionsFeature{"the corrections of 0.7.0", 3};

inline constexpr Feature kExtentRunsFeature{"extent runs", 4};
inline constexpr Feature kHeartbeatRelayFeature{"heartbeat relays", 4};
inline constexpr Feature kFastDirectoryFeature{"storage.fast_directory", 4};
inline constexpr Feature kFrozenFileUpdateFeature{"the update of a frozen file", 4};

// Errors: kNotSupported if `active_version` is below that of `feature`.
Result<void> check_feature(Feature feature, FeatureVersion active_version);

// Logs `problem` and ends the process. A node that continued with a log, store or cluster map that
// it cannot interpret would diverge from the others.
[[noreturn]] void exit_on_unsupported_version(std::string_view problem);

}  // namespace quorumfs
