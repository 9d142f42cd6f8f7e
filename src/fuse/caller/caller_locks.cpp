#include "fuse/caller/caller_locks.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "client/lock_manager.h"
#include "fuse/caller/foreign_locks.h"
#include "fuse/caller/process_ancestry.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Covers a failover of a lock's partition, and is below a lock's renewal interval, by which the
// renewed lock outlasts the timeout of the change.
constexpr Duration kVerificationTimeout = 900ms;
// For changes other than writes, which also outlast a slow election.
constexpr Duration kVerificationRetryTimeout = 5s;
// The caller's ancestry is read only if its session's locks are not confirmed within this time.
constexpr Duration kInspectionDelay = 100ms;
// Covers a write of one part.
constexpr Duration kVerificationLifetime = 2s;

constexpr std::array kVerifiedOpcodes{FUSE_CREATE,   FUSE_MKNOD,   FUSE_MKDIR,    FUSE_SYMLINK,
                                      FUSE_LINK,     FUSE_UNLINK,  FUSE_RMDIR,    FUSE_RENAME,
                                      FUSE_RENAME2,  FUSE_SETATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR,
                                      FUSE_FALLOCATE};

Task<Result<void>> verify_locks_before_change(KernelRequest& request, ChangeGuards& guards) {
  Runtime& runtime = request.get_context().client.get_runtime();
  const Deadline deadline = runtime.get_time() + kVerificationRetryTimeout;
  const auto verify_locks = [&] {
    guards.clear();
    return verify_locks_before_write(request, /*written_inode_id=*/0, guards);
  };
  const auto should_retry = [&](const Error& error) {
    return is_definite_refusal(error) && runtime.get_time() < deadline;
  };
  co_return co_await retry_operation(runtime, verify_locks, should_retry);
}

Task<Result<void>> run_after_verification(KernelRequest& request, Task<Result<void>> attempt) {
  ChangeGuards guards;
  QFS_CO_RETURN_IF_ERROR(co_await verify_locks_before_change(request, guards));
  // A cancellation destroys this variable, and so abandons the change, before `guards`.
  Task<Result<void>> guarded_attempt = std::move(attempt);
  co_return co_await guarded_attempt;
}

// Checks the session's locks without those that are unrelated to the caller.
Task<Result<void>> verify_related_locks(KernelRequest& request, uint32_t session_id,
                                        InodeId written_inode_id, Deadline deadline) {
  MountContext& context = request.get_context();
  LockManager& locks = context.client.get_lock_manager();
  // The pool copies its call several times, and a session can have thousands of locks.
  const auto holders =
      std::make_shared<std::map<InodeId, LockHolders>>(locks.list_holders(session_id));
  const auto list_inodes = [thread_id = request.get_caller().pid, session_id, holders] {
    return list_unrelated_inodes(thread_id, static_cast<pid_t>(session_id), *holders);
  };
  std::set<InodeId> excluded_inode_ids =
      co_await context.caller_inspector.run_memory_reader(list_inodes);
  if (excluded_inode_ids.empty()) {
    co_return make_error(ErrorCode::kNotFound, "session_id={} has no unrelated lock", session_id);
  }
  excluded_inode_ids.insert(written_inode_id);
  co_return co_await locks.verify_locks(session_id, std::move(excluded_inode_ids), deadline);
}

Task<Result<void>> verify_session_locks(Client& client, uint32_t process_session_id,
                                        InodeId written_inode_id) {
  return client.get_lock_manager().verify_locks(
      process_session_id, {written_inode_id},
      client.get_runtime().get_time() + kVerificationTimeout);
}

Task<Result<void>> verify_other_mounts(MountContext& context, pid_t thread_id, uint32_t session_id,
                                       ChangeGuards& guards) {
  const RecordedChange change{.process_session_id = session_id,
                              .deadline = context.client.get_operation_deadline()};
  const LockSearchRunner run_search = [&context](LockSearch search) {
    return context.caller_inspector.run_memory_reader(std::move(search));
  };
  QFS_CO_ASSIGN_OR_RETURN(
      ChangeGuard guard,
      co_await verify_foreign_locks(context.client, thread_id, change,
                                    context.get_time() + kVerificationTimeout, run_search));
  if (guard) guards.push_back(std::move(guard));
  co_return {};
}

// Runs the two checks concurrently, so that they share kVerificationTimeout.
Task<Result<void>> run_checks(Task<Result<void>> first, Task<Result<void>> second) {
  std::vector<Task<Result<void>>> checks;
  checks.push_back(std::move(first));
  checks.push_back(std::move(second));
  const std::vector<Result<void>> results = co_await run_all(std::move(checks));
  co_return results[0] ? results[1] : results[0];
}

bool may_have_locks(const KernelRequest& request) {
  Client& client = request.get_context().client;
  return client.get_lock_manager().has_locks() ||
         has_foreign_lock_records(client, get_process_session_id(request.get_caller().pid));
}

Task<Result<void>> verify_own_mount(KernelRequest& request, InodeId written_inode_id) {
  Client& client = request.get_context().client;
  if (!client.get_lock_manager().has_locks()) co_return Result<void>{};
  Runtime& runtime = client.get_runtime();
  const Deadline deadline = runtime.get_time() + kVerificationTimeout;
  const uint32_t session_id = get_process_session_id(request.get_caller().pid);
  // The success of either check suffices.
  std::optional<Result<void>> session_result;
  std::optional<Result<void>> related_result;
  bool is_verified = false;
  WaitQueue check_finished;
  const auto run_check = [&](Task<Result<void>> check,
                             std::optional<Result<void>>& result) -> Task<void> {
    result = co_await check;
    is_verified |= result->has_value();
    check_finished.notify_all();
  };
  TaskScope scope(runtime);
  scope.spawn(
      run_check(verify_session_locks(client, session_id, written_inode_id), session_result));
  co_await scope.join(runtime.get_time() + kInspectionDelay);
  if (is_verified) co_return Result<void>{};
  scope.spawn(run_check(verify_related_locks(request, session_id, written_inode_id, deadline),
                        related_result));
  co_await check_finished.wait_until([&] { return is_verified || session_result; });
  co_await check_finished.wait_until([&] { return is_verified || related_result; }, deadline);
  if (is_verified) co_return Result<void>{};
  co_return *session_result;
}

}  // namespace

uint32_t get_process_session_id(pid_t thread_id) {
  return thread_id == 0 ? 0 : std::max(::getsid(thread_id), 0);
}

Task<Result<void>> verify_locks_before_write(KernelRequest& request, InodeId written_inode_id,
                                             ChangeGuards& guards) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const uint32_t session_id = get_process_session_id(thread_id);
  guards.push_back(context.client.get_lock_manager().track_change(session_id));
  return run_checks(verify_own_mount(request, written_inode_id),
                    verify_other_mounts(context, thread_id, session_id, guards));
}

Task<Result<void>> verify_locks_before_page_write(MountContext& context, pid_t opener_thread_id,
                                                  uint32_t process_session_id,
                                                  InodeId written_inode_id, ChangeGuards& guards) {
  return run_checks(verify_session_locks(context.client, process_session_id, written_inode_id),
                    verify_other_mounts(context, opener_thread_id, process_session_id, guards));
}

bool has_lock_beyond_commit(const KernelRequest& request, InodeId written_inode_id) {
  Client& client = request.get_context().client;
  const uint32_t session_id = get_process_session_id(request.get_caller().pid);
  const auto holders = client.get_lock_manager().list_holders(session_id);
  return holders.size() > holders.count(written_inode_id) ||
         has_foreign_lock_records(client, session_id);
}

Task<Result<WriteResult>> write_under_caller_locks(
    KernelRequest& request, InodeId written_inode_id,
    std::function<Task<Result<WriteResult>>(Event*)> write,
    std::optional<Task<Result<void>>> precondition) {
  Client& client = request.get_context().client;
  if (!precondition && !may_have_locks(request)) co_return co_await write(nullptr);
  // A release waits only for the guards that exist at its start, so each outlasts its successor's
  // creation by one interval.
  ChangeGuards guards;
  ChangeGuards previous_guards;
  std::optional<Event> commit_gate(std::in_place);
  std::optional<Result<WriteResult>> result;
  TaskScope scope(client.get_runtime());
  scope.spawn(detail::store_result(write(&*commit_gate), result));
  const auto control_gate = [&]() -> Task<void> {
    Result<void> verified;
    if (precondition) verified = co_await std::move(*precondition);
    if (verified) verified = co_await verify_locks_before_write(request, written_inode_id, guards);
    if (result) co_return;
    if (!verified) {
      result.emplace(Failure(verified.error()));
      co_return scope.cancel_all();
    }
    commit_gate->set();
    // Each part of a large write has its own deadline, so its commit needs a recent check.
    while (true) {
      co_await client.get_runtime().sleep_for(kVerificationLifetime);
      // Nothing waits for an open gate.
      if (commit_gate->is_set()) commit_gate.emplace();
      previous_guards = std::exchange(guards, {});
      if (co_await verify_locks_before_write(request, written_inode_id, guards)) commit_gate->set();
    }
  };
  TaskScope gate_scope(client.get_runtime());
  gate_scope.spawn(control_gate());
  co_await scope.join();
  co_return std::move(*result);
}

Task<Result<void>> add_lock_verification(KernelRequest& request, uint32_t opcode,
                                         Task<Result<void>> attempt) {
  if (std::ranges::count(kVerifiedOpcodes, static_cast<fuse_opcode>(opcode)) == 0 ||
      !may_have_locks(request)) {
    return attempt;
  }
  return run_after_verification(request, std::move(attempt));
}

Task<Result<void>> repeat_lock_verification(KernelRequest& request, ChangeGuards& guards) {
  if (request.get_context().get_time() < request.get_start_time() + kVerificationTimeout ||
      !may_have_locks(request)) {
    co_return Result<void>{};
  }
  co_return co_await verify_locks_before_change(request, guards);
}

}  // namespace quorumfs
