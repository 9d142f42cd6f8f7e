// Maps paths to inodes for the library and the command line. Paths start at the root of the file
// system, with or without a leading slash; so do absolute symlink targets.
#pragma once

#include <string>

#include "client/client.h"

namespace quorumfs {

// The limit of Linux.
inline constexpr int kMaxSymlinkCount = 40;

enum class FinalSymlink { kFollow, kDoNotFollow };

// Errors: kNotFound (also for an empty path), kNotDirectory, kNameTooLong, kSymlinkLoop.
Task<Result<FileAttributes>> resolve_path(Client& client, std::string path,
                                          FinalSymlink final_symlink = FinalSymlink::kFollow);

// True if `error` of resolve_path() proves that the path leads to no inode.
inline bool is_unresolvable_path(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kNotDirectory ||
         error.code == ErrorCode::kSymlinkLoop;
}

// The last component of a path, which need not exist, and its directory.
struct EntryLocation {
  InodeId directory_id = 0;
  std::string name;
  // The path ends in a slash.
  bool requires_directory = false;
};

// Errors: as resolve_path(); `no_name_code` if `path` is the root or ends in "." or "..";
// kNotPermitted for `.snapshots` and the paths in it.
Task<Result<EntryLocation>> resolve_parent(Client& client, std::string path,
                                           ErrorCode no_name_code = ErrorCode::kInvalidArgument);

// Has the errors of rename(2).
Task<Result<void>> rename_path(Client& client, std::string old_path, std::string new_path,
                               RenameMode mode);

// Creates the directory `path` and its missing ancestors. Succeeds if it exists, also in a
// snapshot.
Task<Result<FileAttributes>> create_directories(Client& client, std::string path,
                                                InodeTemplate inode = {.mode = 0755});

inline std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

// Puts `path` before the message of an error.
template <typename T>
Result<T> add_path_to_error(std::string_view path, Result<T> result) {
  if (!result) return make_error(result.error().code, "{}: {}", path, result.error().message);
  return result;
}

}  // namespace quorumfs
