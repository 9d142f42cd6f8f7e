#include "common/log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace quorumfs {
namespace {

// Makes the standard error a pipe, logs 4 MiB, and returns the pipe's read end.
FILE* overfill_log_pipe() {
  alarm(60);
  int descriptors[2];
  if (pipe(descriptors) != 0) std::abort();
  dup2(descriptors[1], STDERR_FILENO);
  for (int i = 0; i < 4096; ++i) QFS_LOG_ERROR("{}", std::string(1000, 'x'));
  return fdopen(descriptors[0], "r");
}

class LogDeathTest : public testing::Test {
 protected:
  LogDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST_F(LogDeathTest, FullPipeBlocksNeitherMessagesNorTheExit) {
  const auto log_and_exit = [] {
    overfill_log_pipe();
    std::exit(0);
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "");
}

TEST_F(LogDeathTest, DroppedMessagesAreReported) {
  const auto read_until_report = [] {
    FILE* const log = overfill_log_pipe();
    for (char line[2048]; std::fgets(line, sizeof line, log) != nullptr;) {
      if (std::string_view(line).starts_with("dropped ")) std::_Exit(0);
    }
  };
  EXPECT_EXIT(read_until_report(), testing::ExitedWithCode(0), "");
}

TEST_F(LogDeathTest, ExitWritesTheQueuedMessages) {
  const auto log_and_exit = [] {
    for (int i = 0; i <= 1000; ++i) QFS_LOG_ERROR("message {}", i);
    std::exit(0);
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "message 1000");
}

// ThreadSanitizer does not support new threads in the child of a process that has several.
#if !__has_feature(thread_sanitizer)
TEST_F(LogDeathTest, ChildOfAForkLogs) {
  GTEST_FLAG_SET(death_test_style, "fast");
  QFS_LOG_ERROR("message of the parent");
  const auto log_and_exit = [] {
    QFS_LOG_ERROR("message of the child");
    flush_log();
    std::_Exit(0);
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "message of the child");
}
#endif

}  // namespace
}  // namespace quorumfs
