#include "fuse/nodes/link_removal.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/nodes/attribute_replies.h"

namespace quorumfs {

KernelRequest::Handler remove_link(KernelRequest& request, fuse_ino_t parent, std::string name,
                                   Task<Result<void>> mutation) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const std::shared_ptr<MountNode> node =
      context.node_selector.find_last_node(thread_id, {parent, name});
  const uint32_t link_count =
      node && !S_ISDIR(node->mode) ? node->kernel_attributes.get_latest().link_count : 0;
  const auto removal = std::make_shared<DentryState::LinkRemoval>(thread_id, link_count);
  if (link_count > 1) node->dentry.link_removal = removal;
  const absl::Cleanup finish_removal = [&] {
    removal->reply_time = context.get_time();
    removal->answered.set();
  };
  QFS_CO_RETURN_IF_ERROR(co_await mutation);
  if (link_count > 1) context.session.write_next_reply_immediately();
  co_return request.reply_success();
}

Task<void> wait_for_link_removal(MountContext& context, MountNode& node,
                                 const FileAttributes& attributes) {
  while (node.dentry.link_removal &&
         attributes.link_count < node.dentry.link_removal->old_link_count) {
    const std::shared_ptr<DentryState::LinkRemoval> removal = node.dentry.link_removal;
    co_await removal->answered.wait();
    co_await wait_until_reply_applied(context, node, removal->thread_id, removal->reply_time);
    if (node.dentry.link_removal == removal) node.dentry.link_removal.reset();
  }
}

}  // namespace quorumfs
