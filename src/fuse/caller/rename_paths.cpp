#include "fuse/caller/rename_paths.h"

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

}  // namespace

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

Task<std::string> read_last_component(CallerInspector& inspector, SystemCall call) {
  co_return co_await inspector.run_memory_reader(
      [call] { return read_path(call.thread_id, call.arguments[0]).value_or(SplitPath()).name; });
}

}  // namespace quorumfs
