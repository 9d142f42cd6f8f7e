// Encodes a page of an incremental backup as its difference from a page of the base backup.
#pragma once

#include "proto/backup.pb.h"

namespace quorumfs {

// Replaces the records of `page` that `base_page` has too with a reference to `base_offset`.
void subtract_base_page(proto::BackupPage& page, const proto::BackupPage& base_page,
                        uint64_t base_offset);

// Undoes subtract_base_page(). Returns false if the reference exceeds `base_page`.
bool merge_base_page(proto::BackupPage& page, proto::BackupPage base_page);

}  // namespace quorumfs
