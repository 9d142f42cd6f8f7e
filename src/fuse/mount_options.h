#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace quorumfs {

// The -o options of a mount. docs/mount.md describes them.
struct MountOptions {
  // Returns until when a write that no program can repeat, and that has failed since `start_time`,
  // is repeated.
  Deadline get_retry_deadline(TimePoint start_time) const;

  // write(2) returns once the data is buffered, which makes tiny writes far faster. Off, because
  // the acknowledgement then moves to fsync and close. Turn it on for programs that issue very
  // many tiny writes. See journal/decisions/writeback.md.
  bool is_writeback = false;
  // Calls wait out an outage or overload instead of failing. Off, because a write then has no
  // deadline. Turn it on for programs that one EIO ends. The Client needs
  // ClientOptions::waits_for_settlement. See journal/decisions/mount-retries.md.
  bool is_hard = false;
  // Lets the kernel cache files' entries and attributes, and fill them from readdirplus, which
  // saves a metadata request per stat or open. 0, because other mounts' changes stay invisible
  // for this long. Raise it for trees that are only read. See
  // journal/decisions/mount-round-trips.md.
  Duration attribute_timeout{0};
  // How long a request waits for the first cluster map, unless `is_hard`.
  Duration connection_timeout = 0s;
  // Polls for input around reads, lookups and opens while cores are idle, instead of sleeping.
  bool is_polling_enabled = true;
  // Lets a thread have many AIO and io_uring requests in progress, which makes its small reads 30
  // times faster. Off from Linux 7.3, because the kernel then does not advance the offset -1 of
  // io_uring. Turn it on for programs that pass explicit offsets. Earlier kernels always have it.
  // See journal/bugs/io-uring-file-offset.md.
  bool uses_async_dio = false;
  // The minor number of st_dev, which NFS-Ganesha puts into its handles. 0 lets the kernel choose.
  uint32_t device_minor = 0;
  // Deleted files keep a link count of 1. Samba takes 0 for a failed stat, and would miss a file
  // that a rename replaces during its open. Off, because other programs detect a deletion by that
  // count. Turn it on for a mount that only Samba uses. See
  // journal/bugs/smb-open-of-replaced-file.md.
  bool is_samba_gateway = false;
  // Options that libfuse and the kernel interpret, such as ro.
  std::vector<std::string> kernel_options;
  // The list that was parsed.
  std::string text;
};

// Parses a comma-separated list. Errors: kInvalidArgument, naming the option.
Result<MountOptions> parse_mount_options(std::string_view text);

}  // namespace quorumfs
