#include "fuse/rename_paths.h"

#include <climits>

#include "fuse/path_calls.h"
#include "fuse/thread_files.h"

namespace quorumfs {
namespace {

std::optional<std::string> read_last_component(pid_t thread_id, uint64_t path_address) {
  const std::vector<char> bytes = read_array<char>(thread_id, path_address, PATH_MAX);
  const auto terminator = std::ranges::find(bytes, '\0');
  if (terminator == bytes.end()) return std::nullopt;
  std::string path(bytes.begin(), terminator);
  while (path.ends_with('/')) path.pop_back();
  return path.substr(path.rfind('/') + 1);
}

}  // namespace

Task<RenameRole> read_rename_role(CallerInspector& inspector, SystemCall call, std::string name) {
  co_return co_await inspector.run_memory_reader([call, name] {
    const bool is_plain = is_plain_rename(call);
    const auto source = read_last_component(call.thread_id, call.arguments[is_plain ? 0 : 1]);
    const auto target = read_last_component(call.thread_id, call.arguments[is_plain ? 1 : 3]);
    if (!source || !target || target == name) return RenameRole::kTarget;
    return source == name ? RenameRole::kSource : RenameRole::kAncestor;
  });
}

}  // namespace quorumfs
