#include "io/disk/disk.h"

namespace quorumfs {

std::string get_parent_path(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

Task<void> Disk::run_urgent_read(std::function<void()> function) {
  Operation operation(*this);
  co_await run_on_urgent_worker(std::move(function));
}

Result<std::string> Disk::read_whole_file(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_file(path, {}));
  QFS_ASSIGN_OR_RETURN(const uint64_t file_size, file->get_size());
  std::string contents(file_size, '\0');
  QFS_ASSIGN_OR_RETURN(const size_t read_size, file->read(0, contents));
  contents.resize(read_size);
  return contents;
}

Result<void> Disk::replace_file(const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + ".tmp";
  QFS_RETURN_IF_ERROR(remove_file(temporary_path));
  QFS_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                       open_file(temporary_path, {.create = true}));
  QFS_RETURN_IF_ERROR(file->write(0, contents));
  QFS_RETURN_IF_ERROR(file->sync());
  QFS_RETURN_IF_ERROR(rename_file(temporary_path, path));
  return sync_directory(get_parent_path(path));
}

}  // namespace quorumfs
