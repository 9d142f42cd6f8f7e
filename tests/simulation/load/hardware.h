// Clusters that each have one bottleneck. They are about ten times slower than real machines, and
// get a tenth of the clients.
#pragma once

#include "simulation/load/loaded_cluster.h"

namespace quorumfs {

inline constexpr SimulatedHost::ProcessorCosts kFastProcessor{
    .work_item = 1us, .system_call = 10us, .kibibyte = 1us, .handshake = 300us};
inline constexpr SimulatedHost::ProcessorCosts kSlowProcessor{
    .work_item = 30us, .system_call = 500us, .kibibyte = 400us, .handshake = 2ms};

inline constexpr Hardware kSlowStorageProcessors{.name = "StorageProcessors",
                                                 .storage_processor = kSlowProcessor,
                                                 .metadata_processor = kFastProcessor};
inline constexpr Hardware kSlowMetadataProcessors{
    .name = "MetadataProcessors",
    .storage_processor = kFastProcessor,
    .metadata_processor = {
        .work_item = 200us, .system_call = 100us, .kibibyte = 1ms, .handshake = 2ms}};
inline constexpr Hardware kSlowSharedProcessors{
    .name = "SharedProcessors",
    .has_shared_roles = true,
    .storage_processor = {
        .work_item = 80us, .system_call = 200us, .kibibyte = 300us, .handshake = 2ms}};
inline constexpr Hardware kSlowDisks{
    .name = "Disks",
    .storage_processor = kFastProcessor,
    .metadata_processor = kFastProcessor,
    .storage_disk = {.operation_duration = 1ms, .bytes_per_second = 6e6}};
// The nodes cannot see this queue.
inline constexpr Hardware kSlowLinks{
    .name = "Links",
    .storage_processor = kFastProcessor,
    .metadata_processor = kFastProcessor,
    .storage_link = {.operation_duration = 500us, .bytes_per_second = 4e6}};

}  // namespace quorumfs
