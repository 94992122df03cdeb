#include "worker/tasks/task_pool.h"

#include <gmock/gmock.h>

#include <latch>
#include <set>

#include "common/error.h"
#include "unit/wait_until.h"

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
    large_job.set_class({.cell_count = 2});
    small_job.set_class({.cell_count = 1});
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

TEST(TaskPoolTest, RunsTheTasksOfAnEndedJobFirstSoThatItsMemoryIsFreed) {
  std::string order;
  std::latch started(1);
  std::latch released(1);
  {
    TaskPool pool(1);
    TaskQueue running_job(pool, std::make_shared<ActivityRecorder>(1));
    TaskQueue ended_job(pool, std::make_shared<ActivityRecorder>(1));
    running_job.set_class({.priority = JobPriority::kHigh, .is_urgent = true});
    running_job.submit_task(0, [&] {
      started.count_down();
      released.wait();
      EXPECT_TRUE(running_job.should_release_thread(0));
    });
    started.wait();
    running_job.submit_task(0, [&] { order += 'r'; });
    ended_job.submit_task(0, [&] { order += 'e'; });
    ended_job.cancel_loops();
    released.count_down();
    EXPECT_TRUE(wait_until([&] { return pool.get_task_seconds() > 0; }));
  }
  EXPECT_EQ(order, "er");
}

TEST(TaskPoolTest, ReplacesABlockedThreadOnlyForUnblockedQueuesAndThenFreesItsMemory) {
  std::latch released(1);
  std::atomic<bool> has_started = false;
  std::atomic<int> blocked_task_count = 0;
  std::atomic<int> healthy_task_count = 0;
  const auto scratch_memory = std::make_shared<int>();
  TaskPool pool(1);
  TaskQueue first_job(pool, std::make_shared<ActivityRecorder>(1));
  TaskQueue blocked_job(pool, std::make_shared<ActivityRecorder>(1));
  TaskQueue healthy_job(pool, std::make_shared<ActivityRecorder>(1));
  first_job.submit_task(0, [&] {
    has_started = true;
    released.wait();
  });
  EXPECT_TRUE(wait_until([&] { return has_started.load(); }));
  blocked_job.set_input_blocked(true);
  blocked_job.submit_task(0, [&] { ++blocked_task_count; });
  healthy_job.submit_task(0, [&] { ++healthy_task_count; });

  EXPECT_TRUE(wait_until([&] {
    pool.detect_blocked_threads(/*has_blocked_input=*/true);
    return pool.needs_replacement_thread();
  }));
  pool.start_replacement_thread(scratch_memory);
  EXPECT_FALSE(pool.needs_replacement_thread());
  EXPECT_TRUE(wait_until([&] { return scratch_memory.use_count() == 1; }));
  EXPECT_EQ(healthy_task_count, 1);
  EXPECT_EQ(blocked_task_count, 0);
  EXPECT_FALSE(pool.needs_replacement_thread());

  healthy_job.submit_task(0, [&] { ++healthy_task_count; });
  EXPECT_TRUE(pool.needs_replacement_thread());
  pool.detect_blocked_threads(/*has_blocked_input=*/false);
  EXPECT_FALSE(pool.needs_replacement_thread());
  released.count_down();
  EXPECT_TRUE(wait_until([&] { return blocked_task_count == 1 && healthy_task_count == 2; }));
}

TEST(TaskPoolTest, SuspendsARunningTaskForASmallJobButOnlyForABoundedTime) {
  std::atomic<uint64_t> iteration_count = 0;
  std::atomic<bool> is_finished = false;
  const auto is_suspended = [&] {
    const uint64_t initial_count = iteration_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    return iteration_count == initial_count;
  };
  TaskPool pool(1);
  TaskQueue large_job(pool, std::make_shared<ActivityRecorder>(1));
  TaskQueue small_job(pool, std::make_shared<ActivityRecorder>(1));
  pool.replace_urgent_threads(std::make_shared<int>(), 1);
  small_job.set_class({.is_urgent = true});
  large_job.submit_task(0, [&] {
    for (; !is_finished; ++iteration_count) yield_to_small_jobs();
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  std::promise<void> checked;
  small_job.submit_task(0, [&] {
    EXPECT_TRUE(wait_until(is_suspended));
    EXPECT_TRUE(wait_until(std::not_fn(is_suspended)));
    is_finished = true;
    checked.set_value();
  });
  checked.get_future().wait();
}

// A job has two queues while a task of its earlier host on this worker still runs.
TEST(TaskPoolTest, RecordsConcurrentTasksOfTwoQueuesOfOneJob) {
  const auto recorder = std::make_shared<ActivityRecorder>(1);
  std::latch started(2);
  {
    TaskPool pool(1);
    TaskQueue earlier_queue(pool, recorder);
    TaskQueue later_queue(pool, recorder);
    pool.replace_urgent_threads(std::make_shared<int>(), 1);
    earlier_queue.set_class({.is_urgent = true});
    earlier_queue.submit_task(0, [&] { started.arrive_and_wait(); }, {Activity::kCount, 0});
    later_queue.submit_task(0, [&] { started.arrive_and_wait(); }, {Activity::kCount, 1});
    started.wait();
  }
  const Timeline timeline = recorder->get_timeline();
  std::set<uint16_t> lane_indices;
  for (const auto& span : timeline.spans) lane_indices.insert(span.lane_index);
  EXPECT_THAT(lane_indices, testing::ElementsAre(0, 1));
}

TEST(TaskPoolTest, GivesALargeJobHalfOfTheThreadBesideManySmallJobs) {
  std::string order;
  std::latch submitted(1);
  {
    TaskPool pool(1);
    std::list<TaskQueue> jobs;
    for (int job_index = 0; job_index < 10; ++job_index) {
      TaskQueue& job = jobs.emplace_back(pool, std::make_shared<ActivityRecorder>(1));
      job.set_class({.is_urgent = job_index != 0});
      for (int index = 0; index < (job_index == 0 ? 100 : 20); ++index) {
        job.submit_task(0, [&, job_index] {
          submitted.wait();
          order += job_index == 0 ? 'L' : 's';
          std::this_thread::sleep_for(std::chrono::milliseconds(2));
        });
      }
    }
    submitted.count_down();
  }
  // Equal shares for all jobs would give it 20 of the first 200 tasks.
  EXPECT_GE(std::ranges::count(order.substr(0, 200), 'L'), 60);
}

// Returns the job index, as a digit, of each task in the order in which one thread runs them.
std::string run_backlogs(const std::vector<JobClass>& job_classes, int task_count) {
  std::string order;
  std::latch submitted(1);
  {
    TaskPool pool(1);
    std::list<TaskQueue> jobs;
    for (const JobClass& job_class : job_classes) {
      const char name = static_cast<char>('0' + jobs.size());
      TaskQueue& job = jobs.emplace_back(pool, std::make_shared<ActivityRecorder>(1));
      job.set_class(job_class);
      for (int index = 0; index < task_count; ++index) {
        job.submit_task(0, [&, name] {
          submitted.wait();
          order += name;
          std::this_thread::sleep_for(std::chrono::milliseconds(2));
        });
      }
    }
    submitted.count_down();
  }
  return order;
}

TEST(TaskPoolTest, GivesMostOfTheThreadToTheHigherPriorityWithoutStarvingTheLower) {
  for (const auto& [lower, higher] : {std::pair<JobClass, JobClass>({.priority = JobPriority::kLow}, {}),
                                      {{}, {.priority = JobPriority::kHigh, .is_urgent = true}}}) {
    const std::string order = run_backlogs({lower, higher}, 300);
    const auto lower_count = std::ranges::count(order.substr(0, 300), '0');
    EXPECT_GE(lower_count, 1) << order;
    EXPECT_LE(lower_count, 75) << order;
  }
}

TEST(TaskPoolTest, ResumesALowerPriorityAfterTheLastTaskOfAHighOne) {
  std::atomic<int> finished_count = 0;
  TaskPool pool(2);
  TaskQueue normal_job(pool, std::make_shared<ActivityRecorder>(2));
  TaskQueue high_job(pool, std::make_shared<ActivityRecorder>(2));
  high_job.set_class({.priority = JobPriority::kHigh, .is_urgent = true});
  normal_job.submit_task(0, [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // Earns the credit.
    high_job.submit_task(0, [&] { normal_job.submit_task(0, [&] { ++finished_count; }); });
  });
  EXPECT_TRUE(wait_until([&] { return finished_count == 1; }));
}

TEST(TaskPoolTest, SharesTheThreadBetweenSubmittersWhateverTheirJobCounts) {
  std::vector<JobClass> job_classes(9, {.submitter = "ada"});
  job_classes.push_back({.submitter = "ben"});
  // Equal shares for all jobs would give it 10 of the first 100 tasks.
  EXPECT_GE(std::ranges::count(run_backlogs(job_classes, 50).substr(0, 100), '9'), 25);
}

TEST(TaskPoolTest, FinishesTheSmallestAndOldestSmallJobFirstWithoutStarvingTheOthers) {
  std::string order;
  std::latch started(1);
  std::latch submitted(1);
  {
    TaskPool pool(1);
    std::list<TaskQueue> jobs;
    jobs.emplace_back(pool, std::make_shared<ActivityRecorder>(1)).submit_task(0, [&] {
      started.count_down();
      submitted.wait();
    });
    started.wait();
    for (const auto& [name, cell_count] : {std::pair('b', 2), {'c', 2}, {'a', 1}, {'z', 3}}) {
      TaskQueue& job = jobs.emplace_back(pool, std::make_shared<ActivityRecorder>(1));
      job.set_class({.cell_count = static_cast<double>(cell_count), .is_urgent = true});
      for (int index = 0; index < 2; ++index) {
        job.submit_task(0, [&order, name] {
          order += name;
          if (order == "aabbc") std::this_thread::sleep_for(std::chrono::milliseconds(1100));
        });
      }
    }
    submitted.count_down();
  }
  EXPECT_EQ(order, "aabbczzc");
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
