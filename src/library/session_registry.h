// Keeps the threads of the process's sessions out of OpenSSL during fork() and after exit() has
// begun.
#pragma once

#include <functional>
#include <memory>

#include "library/session.h"

namespace quorumfs::api::detail {

// Returns the session that `create_session` allocates. exit() stops it, and the child of a fork()
// never destroys it.
std::shared_ptr<Session> register_session(const std::function<Session*()>& create_session);

}  // namespace quorumfs::api::detail
