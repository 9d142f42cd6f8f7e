// Reads other mount namespaces without /proc, which shows only those that have a process.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

namespace quorumfs {

// Returns MountTableEntry::root of each mount of `device_number`, by mount id. It skips this
// process's namespace, and those whose link in /proc/PID/ns/mnt is in `skipped_namespaces`.
// The result is empty before Linux 6.12, and can be without CAP_SYS_ADMIN or in a container.
std::map<int, std::string> list_roots_in_other_namespaces(
    dev_t device_number, const std::set<std::string>& skipped_namespaces);

}  // namespace quorumfs
