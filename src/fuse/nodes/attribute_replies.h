// Passes attributes to the kernel, with the timeouts for which it may cache them.
#pragma once

#include <fuse_lowlevel.h>

#include "fuse/mount_context.h"

namespace quorumfs {

struct stat to_stat(const MountContext& context, const FileAttributes& attributes);

// Records `attributes`, which were requested at `request_time` or later. Returns those to pass to
// the kernel, which are newer if the result of a later request has overtaken them. Their size
// includes the buffered writes that `attributes` lack. Every reply takes its attributes from here.
FileAttributes record_attributes(MountContext& context, MountNode& node,
                                 const FileAttributes& attributes, TimePoint request_time);

// Records `attributes` for the node of `selection`.
fuse_entry_param make_entry_parameters(MountContext& context, NodeSelector::Selection selection,
                                       const FileAttributes& attributes, TimePoint request_time);
// The same for the entry that `request` has created. Send the reply next.
fuse_entry_param make_created_entry(KernelRequest& request, EntryKey entry,
                                    const FileAttributes& attributes, TimePoint request_time);

// Call it directly before a KernelAttributes::UnconditionalReply.
void prepare_unconditional_reply(KernelRequest& request, MountNode& node);

// For a new inode.
Result<void> reply_with_entry(KernelRequest& request, EntryKey entry,
                              const FileAttributes& attributes);
Result<void> send_entry(KernelRequest& request, const fuse_entry_param& entry);
// `attributes` are a result of record_attributes().
Result<void> reply_with_attributes(KernelRequest& request, const MountNode& node,
                                   const FileAttributes& attributes);
Result<void> reply_to_setattr(KernelRequest& request, MountNode& node,
                              const FileAttributes& attributes, TimePoint request_time);

// For a reply after KernelSession::write_next_reply_immediately(). A thread has applied it once it
// sleeps again. One that keeps running has applied it once it has released the lock of `node`.
Task<void> wait_until_reply_applied(MountContext& context, const MountNode& node, pid_t thread_id,
                                    TimePoint reply_time);

// The kernel follows nearly every lookup of a file with a getattr in the same system call. These
// let that getattr, and none of another call, be answered without a metadata request.
// The first returns the call of a lookup, or an unknown one if its result cannot be reused.
Task<SystemCall> read_reusing_call(const KernelRequest& request, const FileAttributes& attributes);
void remember_lookup(MountNode& node, const SystemCall& call, TimePoint now);
Task<bool> take_recent_lookup(const KernelRequest& request, MountNode& node);

// Errors: kNotSupported unless extended attributes like `name` are stored.
Result<void> check_attribute_namespace(const std::string& name);
// For getxattr and listxattr. A `buffer_size` of 0 asks for the length.
void send_attribute_value(fuse_req_t request, std::string_view value, size_t buffer_size);
Result<void> reply_with_value(KernelRequest& request, const std::string& value, size_t buffer_size);
// Omits the names that the caller must not see.
Result<void> reply_with_attribute_names(KernelRequest& request,
                                        const std::vector<std::string>& names, size_t buffer_size);

InodeTemplate make_inode_template(const KernelRequest& request, mode_t mode);

}  // namespace quorumfs
