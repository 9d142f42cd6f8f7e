#include "io/runtime/fiber.h"

#include <gtest/gtest.h>

#include <optional>
#include <thread>

namespace quorumfs {
namespace {

TEST(FiberTest, LocalVariablesOutliveTheThreadsThatRanTheFiber) {
  constexpr int kThreadCount = 3;
  std::optional<Fiber> fiber;
  int* switch_count_address = nullptr;
  std::thread([&] {
    fiber.emplace([&] {
      int switch_count = 0;
      switch_count_address = &switch_count;
      while (++switch_count <= kThreadCount) fiber->suspend_execution();
      switch_count_address = nullptr;
    });
  }).join();
  for (int index = 1; index <= kThreadCount; ++index) {
    std::thread([&] { fiber->resume_execution(); }).join();
    EXPECT_EQ(*switch_count_address, index);
  }
  fiber->resume_execution();
  EXPECT_EQ(switch_count_address, nullptr);
}

}  // namespace
}  // namespace quorumfs
