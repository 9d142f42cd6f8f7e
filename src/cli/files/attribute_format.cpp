#include "cli/files/attribute_format.h"

#include <fmt/chrono.h>

namespace quorumfs {
namespace {

struct FileType {
  uint32_t bits;
  char letter;
  const char* name;
};

FileType get_file_type(uint32_t mode) {
  for (const FileType& type :
       {FileType{S_IFDIR, 'd', "directory"}, FileType{S_IFLNK, 'l', "symlink"},
        FileType{S_IFIFO, 'p', "fifo"}, FileType{S_IFSOCK, 's', "socket"},
        FileType{S_IFCHR, 'c', "character_device"}, FileType{S_IFBLK, 'b', "block_device"}}) {
    if ((mode & S_IFMT) == type.bits) return type;
  }
  return {S_IFREG, '-', "file"};
}

}  // namespace

std::string format_file_mode(uint32_t mode) {
  std::string text = get_file_type(mode).letter + std::string("rwxrwxrwx");
  for (int bit = 0; bit < 9; ++bit) {
    if ((mode & (1U << bit)) == 0) text[9 - bit] = '-';
  }
  if ((mode & S_ISUID) != 0) text[3] = text[3] == 'x' ? 's' : 'S';
  if ((mode & S_ISGID) != 0) text[6] = text[6] == 'x' ? 's' : 'S';
  if ((mode & S_ISVTX) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  return text;
}

const char* get_file_type_name(uint32_t mode) { return get_file_type(mode).name; }

std::string format_timestamp(int64_t time_ns) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time_ns / 1'000'000'000));
}

Json describe_attributes(const FileAttributes& attributes) {
  return {{"type", get_file_type_name(attributes.mode)},
          {"size", attributes.size},
          {"permissions", fmt::format("{:04o}", attributes.mode & 07777)},
          {"uid", attributes.uid},
          {"gid", attributes.gid},
          {"link_count", attributes.link_count},
          {"inode", attributes.handle.inode_id},
          {"generation", attributes.handle.generation},
          {"is_buffered", attributes.is_buffered},
          {"is_write_once", attributes.is_write_once},
          {"is_frozen", attributes.is_frozen},
          {"is_immutable", attributes.is_immutable},
          {"allows_unlinked_writes", attributes.allows_unlinked_writes},
          {"mtime", format_timestamp(attributes.mtime_ns)},
          {"mtime_ns", attributes.mtime_ns},
          {"ctime_ns", attributes.ctime_ns}};
}

}  // namespace quorumfs
