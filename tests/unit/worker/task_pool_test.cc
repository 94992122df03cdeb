#include "worker/engine/task_pool.h"

#include <gmock/gmock.h>

#include <latch>

#include "common/error.h"

namespace exactsplit {
namespace {

TEST(TaskPoolTest, RunsASmallJobBeforeTheBacklogOfALargeOne) {
  std::vector<int> order;
  std::latch started(1);
  std::latch submitted(1);
  {
    TaskPool pool(1);
    TaskQueue large_job(pool, std::make_shared<ActivityRecorder>(1));
    TaskQueue small_job(pool, std::make_shared<ActivityRecorder>(1));
    large_job.submit_task(0, [&] {
      started.count_down();
      submitted.wait();
    });
    started.wait();
    large_job.submit_task(2, [&] { order.push_back(2); });
    large_job.submit_task(1, [&] { order.push_back(1); });
    small_job.submit_task(9, [&] { order.push_back(9); });
    submitted.count_down();
  }
  EXPECT_THAT(order, testing::ElementsAre(9, 1, 2));
}

TEST(TaskPoolTest, RunsEachIndexOfNestedLoopsOnce) {
  TaskPool pool(4);
  TaskQueue queue(pool, std::make_shared<ActivityRecorder>(4));
  std::vector<int> call_counts(400);
  queue.run_parallel(
      20, [&](size_t outer) { queue.run_parallel(20, [&](size_t inner) { ++call_counts[20 * outer + inner]; }); });
  EXPECT_THAT(call_counts, testing::Each(1));
}

TEST(TaskPoolTest, EndsALoopOnAnExceptionOrACancellation) {
  TaskPool pool(4);
  TaskQueue queue(pool, std::make_shared<ActivityRecorder>(4));
  EXPECT_THROW(queue.run_parallel(SIZE_MAX, [](size_t index) { throw_refused("index={}", index); }), Error);
  EXPECT_THROW(queue.run_parallel(SIZE_MAX, [&](size_t) { queue.cancel_loops(); }), Error);
}

}  // namespace
}  // namespace exactsplit
