// Opens an existing file for writing without a truncation. See docs/design/immutable-files.md.
#pragma once

#include "client/immutable/pending_writer.h"

namespace quorumfs {

// False before the finalization of feature version 4, and with a read-only credential.
bool can_update_frozen_files(Client& client);

// Returns the generation of the inode of `file` that a writer must open. If it can freeze, `writer`
// then has a registered count of it, and otherwise none. It has final contents only if the file is
// published, or without can_update_frozen_files().
// Errors: kFileGone (the file was deleted), kNotPermitted, kNoSpace, kUnavailable, kOverloaded.
Task<Result<FileAttributes>> open_for_update(Client& client, FileAttributes file,
                                             PendingWriter& writer);

}  // namespace quorumfs
