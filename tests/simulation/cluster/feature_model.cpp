#include "simulation/cluster/feature_model.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

// Returns the latest start among the changes of `file` that `image` contains.
TimePoint get_last_change_start_time(const TrackedFile& file, const FileImage& image) {
  TimePoint start_time = file.naming.has_started() ? file.naming.start_time : TimePoint();
  for (const TrackedFile::Append& append : file.acknowledged_appends) {
    if (append.file_size <= image.contents.size())
      start_time = std::max(start_time, append.interval.start_time);
  }
  return start_time;
}

void check_file_image(TrackedFile& file, const FileImage* image, ChangeInterval interval) {
  const auto is_included = [&](ChangeInterval change) {
    return change.acknowledgement_time < interval.start_time;
  };
  const auto is_excluded = [&](ChangeInterval change) {
    return change.start_time > interval.acknowledgement_time;
  };
  const std::string& name = file.model.get_name();
  if (image == nullptr) {
    EXPECT_FALSE(is_included(file.naming) && is_excluded(file.removal)) << name << " is missing";
    return;
  }
  EXPECT_FALSE(is_excluded(file.naming)) << name << " has a name before its creation or link";
  EXPECT_FALSE(is_included(file.removal)) << name << " has a name after its removal";
  EXPECT_FALSE(image->has_final_contents ? is_excluded(file.finalization)
                                         : is_included(file.finalization))
      << name << ": has_final_contents=" << image->has_final_contents;
  FileModel::Observation start;
  for (const TrackedFile::Append& append : file.acknowledged_appends) {
    if (is_included(append.interval)) start.size = std::max(start.size, append.file_size);
    EXPECT_FALSE(is_excluded(append.interval) && append.file_size <= image->contents.size())
        << name << " has a later append";
  }
  file.model.check_read(start, image->contents);
}

}  // namespace

void check_volume_image(const VolumeImage& image, ChangeInterval interval,
                        std::deque<TrackedFile>& files) {
  std::map<FileHandle, const FileImage*> images_by_handle;
  for (const FileImage& file : image) {
    EXPECT_TRUE(images_by_handle.emplace(file.handle, &file).second)
        << "inode_id=" << file.handle.inode_id << " has two names";
  }
  // An image that has a change has every change that was acknowledged before that one began.
  for (const TrackedFile& file : files) {
    const auto found = images_by_handle.find(file.get_handle());
    if (found == images_by_handle.end()) continue;
    interval.start_time =
        std::max(interval.start_time, get_last_change_start_time(file, *found->second));
  }
  for (TrackedFile& file : files) {
    const auto node = images_by_handle.extract(file.get_handle());
    check_file_image(file, node ? node.mapped() : nullptr, interval);
  }
  // The creators of these files have no result yet, or were killed before they had one.
  for (const auto& [handle, file] : images_by_handle) {
    EXPECT_EQ(file->contents.size(), 0) << "inode_id=" << handle.inode_id << " has no writer";
  }
}

}  // namespace quorumfs
