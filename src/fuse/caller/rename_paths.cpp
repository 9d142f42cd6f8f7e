#include "fuse/caller/rename_paths.h"

#include <sys/un.h>

#include <climits>

#include "fuse/caller/path_calls.h"
#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

struct SplitPath {
  std::string directory;
  std::string name;
};

std::optional<SplitPath> read_path(pid_t thread_id, uint64_t path_address) {
  const std::vector<char> bytes = read_array<char>(thread_id, path_address, PATH_MAX);
  const auto terminator = std::ranges::find(bytes, '\0');
  if (terminator == bytes.end()) return std::nullopt;
  std::string path(bytes.begin(), terminator);
  while (path.ends_with('/')) path.pop_back();
  const size_t name_offset = path.rfind('/') + 1;
  return SplitPath{path.substr(0, name_offset), path.substr(name_offset)};
}

// Returns the address of the path whose last component `call` creates without opening it.
std::optional<uint64_t> find_created_path(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_mkdir
    case SYS_mkdir:
    case SYS_mknod:
      return call.arguments[0];
    case SYS_link:
    case SYS_symlink:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
      return call.arguments[1];
    case SYS_symlinkat:
      return call.arguments[2];
    case SYS_linkat:
      return call.arguments[3];
    case SYS_bind:
      return call.arguments[1] + offsetof(sockaddr_un, sun_path);
    default:
      return std::nullopt;
  }
}

// Returns the address of the path whose file `call` changes.
std::optional<uint64_t> find_changed_path(const SystemCall& call) {
  switch (call.number) {
    case SYS_truncate:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
      return call.arguments[0];
    case kSetxattratNumber:
    case kRemovexattratNumber:
      if (is_extended_attribute_call_by_path(call)) return call.arguments[1];
      return std::nullopt;
#ifdef SYS_futimesat
    case SYS_futimesat:
#endif
    case SYS_fchmodat:
    case kFchmodat2Number:
    case SYS_fchownat:
    case SYS_utimensat:
      if (is_change_by_path(call)) return call.arguments[1];
      return std::nullopt;
    default:
      if (is_change_by_path(call)) return call.arguments[0];
      return std::nullopt;
  }
}

}  // namespace

Task<std::string> read_created_name(CallerInspector& inspector, SystemCall call) {
  const std::optional<uint64_t> address = find_created_path(call);
  if (!address) co_return "";
  co_return co_await inspector.run_memory_reader(
      [call, address] { return read_path(call.thread_id, *address).value_or(SplitPath()).name; });
}

Task<RenameRole> read_rename_role(CallerInspector& inspector, SystemCall call, std::string name) {
  co_return co_await inspector.run_memory_reader([call, name] {
    const bool is_plain = is_plain_rename(call);
    const auto source = read_path(call.thread_id, call.arguments[is_plain ? 0 : 1]);
    const auto target = read_path(call.thread_id, call.arguments[is_plain ? 1 : 3]);
    if (!source || !target || target->name == name) return RenameRole::kTarget;
    if (source->name != name) return RenameRole::kAncestor;
    return source->directory == target->directory &&
                   (is_plain || call.arguments[0] == call.arguments[2])
               ? RenameRole::kSourceInTargetDirectory
               : RenameRole::kSource;
  });
}

Task<std::string> read_changed_path(CallerInspector& inspector, SystemCall call) {
  const std::optional<uint64_t> address = find_changed_path(call);
  if (!address) co_return "";
  co_return co_await inspector.run_memory_reader([call, address] {
    const SplitPath path = read_path(call.thread_id, *address).value_or(SplitPath());
    return path.directory + path.name;
  });
}

}  // namespace quorumfs
