#pragma once

#include <deque>
#include <map>

#include "common/buffer.h"
#include "simulation/cluster/file_model.h"

namespace quorumfs {

// The time of a change, which applies at one instant within these bounds.
struct ChangeInterval {
  TimePoint start_time = kNoDeadline;
  TimePoint acknowledgement_time = kNoDeadline;

  // Each keeps an earlier time.
  void record_start(TimePoint time) { start_time = std::min(start_time, time); }
  void record_acknowledgement(TimePoint time) {
    acknowledgement_time = std::min(acknowledgement_time, time);
  }
  bool has_started() const { return start_time != kNoDeadline; }
  bool is_acknowledged() const { return acknowledgement_time != kNoDeadline; }
};

// One generation of a file that only gets appends, and at most one name at a time.
struct TrackedFile {
  struct Append {
    ChangeInterval interval;
    uint64_t file_size = 0;
  };

  FileModel model;
  FileAttributes initial_attributes;
  uint64_t creator_client_id = 0;
  // Valid while the file has a name and no rename is running.
  InodeId directory_id = 0;
  // The creation or link that gives it a name, and the removal or recreation that ends that.
  ChangeInterval naming;
  ChangeInterval removal;
  // Its freeze or publication.
  ChangeInterval finalization;
  std::vector<Append> acknowledged_appends;

  FileHandle get_handle() const { return initial_attributes.handle; }
  bool has_acknowledged_name() const { return naming.is_acknowledged() && !removal.has_started(); }
};

// The regular files of a volume or of a snapshot. One element for each name.
struct FileImage {
  FileImage(const FileAttributes& attributes, const Buffer& data)
      : handle(attributes.handle),
        has_final_contents(attributes.has_final_contents()),
        contents(data.get_view()) {}
  bool operator==(const FileImage&) const = default;

  FileHandle handle;
  bool has_final_contents;
  std::string contents;
};
using VolumeImage = std::vector<FileImage>;

// Reports a test failure unless `image` can be the state of `files` at one instant of `interval`.
void check_volume_image(const VolumeImage& image, ChangeInterval interval,
                        std::deque<TrackedFile>& files);

}  // namespace quorumfs
