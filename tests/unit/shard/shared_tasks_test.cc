#include "shard/shared_tasks.h"

#include <gmock/gmock.h>

#include <thread>

#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

TEST(SharedTasksTest, RunsEachTaskOnceBeforeAnyCallerReturns) {
  SharedTasks tasks;
  std::vector<int> call_counts(1000);
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      tasks.run_tasks(call_counts.size(), [&](size_t index) { ++call_counts[index]; });
      EXPECT_THAT(call_counts, testing::Each(1));
    });
  }
}

TEST(SharedTasksTest, LeavesFailedTaskToNextCaller) {
  SharedTasks tasks;
  const auto fail_second_task = [](size_t index) {
    if (index == 1) throw_unavailable("unreachable file");
  };
  EXPECT_THAT([&] { tasks.run_tasks(3, fail_second_task); }, throws_error(ErrorKind::kUnavailable, "unreachable"));
  std::vector<size_t> indices;
  tasks.run_tasks(3, [&](size_t index) { indices.push_back(index); });
  EXPECT_THAT(indices, testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace exactsplit
