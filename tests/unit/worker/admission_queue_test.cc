#include "worker/admission/admission_queue.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <ranges>

#include "common/job_priority.h"
#include "protocol/membership/queue_rank.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timeouts kTimeouts;
constexpr Seconds kTickSeconds = 0.25;

struct TestJob {
  JobPriority priority = JobPriority::kNormal;
  std::string submitter;
  uint64_t state_bytes = UINT64_MAX;  // Only one such job fits.
  uint64_t row_count = 10'000'000;
};

const TestJob kHighJob{.priority = JobPriority::kHigh};
const TestJob kSmallJob{.state_bytes = 0, .row_count = 100'000};

// One worker's queue, and the tickets of its jobs.
class TestWorker {
 public:
  struct Job {
    Job(const std::string& job_id, TestWorker& worker) : cache(worker.cache), ticket(job_id, worker.queue, cache) {}

    JobCache cache;
    AdmissionTicket ticket;
  };

  Job& get_job(const std::string& job_id) { return jobs.try_emplace(job_id, job_id, *this).first->second; }

  // Returns whether the job is admitted at once.
  bool poll_job(const std::string& job_id, wire::JobSummary& job, wire::Poll::Mode mode) {
    AdmissionTicket& ticket = get_job(job_id).ticket;
    ticket.request_admission(job, mode, /*worker_count=*/1);
    ticket.take_decision();
    merge_rank(*job.mutable_rank(), ticket.get_status().rank());
    return ticket.get_capacity().has_value();
  }

  MemoryBudget budget{uint64_t{1} << 30, 2};
  Cache cache{{.memory_bytes = budget.get_cache_bytes()}};
  AdmissionQueue queue{budget, cache, kTimeouts};
  std::map<std::string, Job> jobs;
};

wire::JobSummary summarize_job(const TestJob& job, int64_t submission_time_ms) {
  wire::JobSummary summary;
  summary.set_priority(static_cast<uint32_t>(job.priority));
  summary.set_submitter(job.submitter);
  summary.set_expected_state_bytes(job.state_bytes);
  summary.set_row_count(job.row_count);
  summary.set_column_count(30);
  summary.set_cites_manifest(true);
  summary.mutable_rank()->set_priority(summary.priority());
  summary.mutable_rank()->set_time_ms(submission_time_ms);
  return summary;
}

class AdmissionQueueTest : public testing::Test {
 protected:
  // Both return whether the job has started.
  bool submit_job(const std::string& job_id, const TestJob& job = {}) {
    summaries_[job_id] = summarize_job(job, time_ms_ += 100);
    return poll_job(job_id, wire::Poll::FIRST);
  }

  bool poll_job(const std::string& job_id, wire::Poll::Mode mode = wire::Poll::PREEMPTING) {
    if (!worker_.poll_job(job_id, summaries_.at(job_id), mode)) return false;
    get_ticket(job_id).force_admission(summaries_.at(job_id));
    return true;
  }

  // The waiting jobs keep polling, without preemption.
  void advance_time(Seconds duration) {
    for (int tick = 0; tick * kTickSeconds < duration; ++tick) {
      for (auto& [job_id, job] : worker_.jobs) {
        if (!job.ticket.is_member()) job.ticket.request_admission(summaries_.at(job_id), wire::Poll::QUEUED, 1);
      }
      worker_.queue.advance_time(kTickSeconds);
    }
  }

  // Ends the running jobs, and then each job as soon as it starts. Returns those jobs in their order.
  std::vector<std::string> drain_queue() {
    std::erase_if(worker_.jobs, [](const auto& entry) { return entry.second.ticket.is_member(); });
    std::vector<std::string> order;
    for (size_t count = worker_.jobs.size(); count > 0; --count) {
      const auto entry = std::ranges::find_if(worker_.jobs, [this](const auto& job) { return poll_job(job.first); });
      if (entry == worker_.jobs.end()) break;
      order.push_back(entry->first);
      worker_.jobs.erase(entry);
    }
    return order;
  }

  std::vector<std::string> list_preempted_jobs() {
    std::vector<std::string> job_ids;
    for (const auto& [job_id, job] : worker_.jobs) {
      if (job.ticket.is_preempted()) job_ids.push_back(job_id);
    }
    return job_ids;
  }

  void suspend_job(const std::string& job_id) {
    get_ticket(job_id).keep_rank();
    worker_.jobs.erase(job_id);
    worker_.get_job(job_id);
  }

  AdmissionTicket& get_ticket(const std::string& job_id) { return worker_.get_job(job_id).ticket; }
  [[nodiscard]] uint64_t get_eighths(uint64_t count) const { return worker_.budget.get_cache_bytes() / 8 * count; }

  TestWorker worker_;
  std::map<std::string, wire::JobSummary> summaries_;
  int64_t time_ms_ = 0;
};

TEST_F(AdmissionQueueTest, AdmitsByPriorityAndThenBySubmissionTime) {
  ASSERT_TRUE(submit_job("running", kHighJob));
  EXPECT_FALSE(submit_job("low", {.priority = JobPriority::kLow}));
  EXPECT_FALSE(submit_job("z"));
  EXPECT_FALSE(submit_job("a"));
  EXPECT_FALSE(submit_job("urgent", kHighJob));
  EXPECT_EQ(get_ticket("a").get_status().predecessor_count(), 2);
  EXPECT_THAT(drain_queue(), ElementsAre("urgent", "z", "a", "low"));
}

TEST_F(AdmissionQueueTest, AlternatesBetweenSubmitters) {
  for (const char* job_id : {"a0", "a1", "a2", "a3", "a4", "b1", "b2", "c1"})
    submit_job(job_id, {.submitter = {job_id, 1}});
  EXPECT_THAT(drain_queue(), ElementsAre("a1", "b1", "c1", "a2", "b2", "a3", "a4"));
}

TEST_F(AdmissionQueueTest, AnswersAPendingPollAsSoonAsTheMemoryIsFree) {
  ASSERT_TRUE(submit_job("running"));
  for (const char* job_id : {"first", "second"}) ASSERT_FALSE(submit_job(job_id) || poll_job(job_id));
  worker_.jobs.erase("running");
  EXPECT_FALSE(submit_job("new"));
  EXPECT_THAT(worker_.queue.list_decidable_jobs(), ElementsAre("first"));
  EXPECT_FALSE(get_ticket("second").take_decision());
  EXPECT_TRUE(get_ticket("first").take_decision());
  EXPECT_TRUE(get_ticket("first").get_capacity());
}

TEST_F(AdmissionQueueTest, AnswersBusyAfterDelay) {
  ASSERT_TRUE(submit_job("running"));
  ASSERT_FALSE(submit_job("queued") || poll_job("queued"));
  for (int tick = 0; tick * kTickSeconds < kTimeouts.get_busy_reply_delay(); ++tick) {
    EXPECT_FALSE(get_ticket("queued").take_decision());
    worker_.queue.advance_time(kTickSeconds);
  }
  EXPECT_TRUE(get_ticket("queued").take_decision());
  EXPECT_FALSE(get_ticket("queued").get_capacity());
}

TEST_F(AdmissionQueueTest, SmallJobsPassAFullQueueWithoutTakingItsRoom) {
  ASSERT_TRUE(submit_job("running"));
  for (int index = 0; index < 20; ++index) ASSERT_FALSE(submit_job(fmt::format("large{}", index)));
  int small_job_count = 0;
  while (submit_job(std::to_string(small_job_count), {.state_bytes = 0, .row_count = 1000})) ++small_job_count;
  EXPECT_GE(small_job_count, 20);
  worker_.jobs.erase("running");
  EXPECT_TRUE(poll_job("large0"));
}

TEST_F(AdmissionQueueTest, SmallJobsTakeAtMostThreeEighthsAndATinyOnePassesThem) {
  const TestJob medium_job{.state_bytes = 0, .row_count = 10'000'000};
  ASSERT_TRUE(submit_job("large", {.state_bytes = 0, .row_count = 1'000'000'000}));
  ASSERT_TRUE(submit_job("first", medium_job));
  EXPECT_EQ(get_ticket("first").get_capacity().value().cache_bytes(), get_eighths(2));
  EXPECT_FALSE(submit_job("second", medium_job));
  EXPECT_TRUE(submit_job("tiny", kSmallJob));
  worker_.jobs.erase("first");
  EXPECT_TRUE(poll_job("second"));
}

TEST_F(AdmissionQueueTest, LargeJobsLeaveHalfOfTheCacheToData) {
  int job_count = 0;
  while (submit_job(std::to_string(job_count), {.state_bytes = kMebibyte, .row_count = 1'000'000})) ++job_count;
  EXPECT_GE(job_count, 8);
  EXPECT_LE(worker_.cache.get_committed_bytes(), get_eighths(4));
  EXPECT_LT(get_ticket("1").get_capacity().value().credit_bytes(),
            get_ticket("0").get_capacity().value().credit_bytes());
}

TEST_F(AdmissionQueueTest, JobsWhoseValuesFillTheCacheFreezeInTurn) {
  for (const char* job_id : {"first", "second"}) {
    summaries_[job_id] = summarize_job({.state_bytes = 0}, ++time_ms_);
    summaries_[job_id].set_cites_manifest(false);
  }
  EXPECT_TRUE(poll_job("first"));
  EXPECT_FALSE(poll_job("second"));
}

TEST_F(AdmissionQueueTest, HigherPriorityPreemptsOnlyTheLastJobsAndOnlyOnceAllWorkersAgree) {
  const TestJob job{.state_bytes = get_eighths(1) / 2, .row_count = 1'000'000};
  int job_count = 0;
  while (submit_job(std::to_string(job_count), job)) ++job_count;
  ASSERT_TRUE(submit_job("small", {.state_bytes = 0, .row_count = 1000}));
  EXPECT_FALSE(submit_job("urgent", {JobPriority::kHigh, "", job.state_bytes, job.row_count}));
  EXPECT_TRUE(get_ticket("urgent").get_status().is_entitled());
  EXPECT_FALSE(poll_job("urgent", wire::Poll::QUEUED));
  EXPECT_THAT(list_preempted_jobs(), IsEmpty());
  EXPECT_TRUE(poll_job("urgent"));
  EXPECT_THAT(list_preempted_jobs(), testing::Contains(std::to_string(job_count - 1)));
  EXPECT_LE(list_preempted_jobs().size(), 2);
  EXPECT_FALSE(get_ticket("small").is_preempted());
}

TEST_F(AdmissionQueueTest, PreemptingJobWaitsUntilTheStateIsFreedAndTheSuspendedJobKeepsItsRank) {
  ASSERT_TRUE(submit_job("suspended"));
  ASSERT_FALSE(submit_job("later"));
  EXPECT_FALSE(submit_job("urgent", kHighJob) || poll_job("urgent"));
  ASSERT_THAT(list_preempted_jobs(), ElementsAre("suspended"));
  suspend_job("suspended");
  EXPECT_TRUE(poll_job("urgent"));
  EXPECT_THAT(drain_queue(), ElementsAre("suspended", "later"));
}

TEST_F(AdmissionQueueTest, PreemptsAPassingJobOfTheSamePriorityOnlyAfterADelay) {
  const TestJob light_job{.state_bytes = 0, .row_count = 1'000'000};
  ASSERT_TRUE(submit_job("first", light_job));
  ASSERT_FALSE(submit_job("heavy"));
  ASSERT_TRUE(submit_job("passing", light_job));
  worker_.jobs.erase("first");
  EXPECT_FALSE(submit_job("later", light_job));
  EXPECT_FALSE(poll_job("heavy"));
  EXPECT_THAT(list_preempted_jobs(), IsEmpty());
  advance_time(kTimeouts.get_preemption_delay());
  EXPECT_TRUE(poll_job("heavy"));
  EXPECT_THAT(list_preempted_jobs(), ElementsAre("passing"));
}

TEST_F(AdmissionQueueTest, PromotesOneStarvedJobForABoundedTime) {
  ASSERT_TRUE(submit_job("normal"));
  for (const char* job_id : {"low1", "low2"}) ASSERT_FALSE(submit_job(job_id, {.priority = JobPriority::kLow}));
  ASSERT_FALSE(submit_job("queued"));
  advance_time(kTimeouts.get_starvation_timeout() - 1);
  EXPECT_FALSE(get_ticket("low1").get_status().is_entitled());
  advance_time(2);
  for (const char* job_id : {"low2", "queued", "low1"}) EXPECT_FALSE(poll_job(job_id));
  ASSERT_THAT(list_preempted_jobs(), ElementsAre("normal"));
  suspend_job("normal");
  ASSERT_TRUE(poll_job("low1"));
  advance_time(kTimeouts.get_promotion_duration() - 1);
  EXPECT_FALSE(get_ticket("normal").get_status().is_entitled());
  advance_time(2);
  poll_job("normal");
  EXPECT_THAT(list_preempted_jobs(), ElementsAre("low1"));
}

TEST_F(AdmissionQueueTest, PromotesADemotedJobThatJobsOfItsOwnPriorityStarve) {
  ASSERT_TRUE(submit_job("normal"));
  summaries_["demoted"] = summarize_job({}, ++time_ms_);
  summaries_["demoted"].mutable_rank()->set_priority(static_cast<uint32_t>(JobPriority::kLow));
  ASSERT_FALSE(poll_job("demoted"));
  advance_time(kTimeouts.get_starvation_timeout() - 1);
  EXPECT_FALSE(get_ticket("demoted").get_status().is_entitled());
  advance_time(2);
  EXPECT_TRUE(get_ticket("demoted").get_status().is_entitled());
}

TEST_F(AdmissionQueueTest, KeepsTheRankBetweenPollsUntilTheyStop) {
  summaries_["first"] = summarize_job({}, ++time_ms_);
  ASSERT_TRUE(worker_.poll_job("first", summaries_["first"], wire::Poll::QUEUED));
  get_ticket("first").release_admission();  // Another worker was busy.
  EXPECT_FALSE(submit_job("second"));
  for (int tick = 0; tick * kTickSeconds < kTimeouts.failure; ++tick) worker_.queue.advance_time(kTickSeconds);
  EXPECT_TRUE(poll_job("second"));
}

TEST_F(AdmissionQueueTest, RunningJobPassesTheQueueAndDoesNotEnterIt) {
  summaries_["queued"] = summarize_job({}, 1);
  summaries_["running"] = summarize_job({}, 2);
  ASSERT_TRUE(worker_.poll_job("queued", summaries_["queued"], wire::Poll::QUEUED));
  get_ticket("queued").release_admission();
  EXPECT_TRUE(worker_.poll_job("running", summaries_["running"], wire::Poll::RUNNING));
  get_ticket("running").release_admission();
  EXPECT_TRUE(poll_job("queued"));
}

TEST_F(AdmissionQueueTest, AdmissionExpiresOnlyWithoutPlan) {
  const auto wait_for_expiry = [this] {
    for (int tick = 0; tick * kTickSeconds < kTimeouts.get_admission_timeout(1); ++tick)
      worker_.queue.advance_time(kTickSeconds);
  };
  summaries_["stale"] = summarize_job({}, 1);
  ASSERT_TRUE(worker_.poll_job("stale", summaries_["stale"], wire::Poll::FIRST));
  wait_for_expiry();
  ASSERT_TRUE(submit_job("member"));
  wait_for_expiry();
  EXPECT_FALSE(submit_job("new"));
}

TEST_F(AdmissionQueueTest, StateGrowsOnlyIntoMemoryThatNoOtherJobIsAdmittedFor) {
  ASSERT_TRUE(submit_job("long", {.state_bytes = get_eighths(4), .row_count = 1'000'000'000}));
  ASSERT_TRUE(submit_job("small", kSmallJob));
  JobCache& small_cache = worker_.get_job("small").cache;
  small_cache.reserve_state(get_eighths(2), 0);
  EXPECT_THROW(small_cache.reserve_state(get_eighths(4), 0), Error);
  EXPECT_EQ(small_cache.get_denied_state_bytes(), get_eighths(4));
  EXPECT_EQ(small_cache.get_state_bytes(), get_eighths(2));
  JobCache& long_cache = worker_.get_job("long").cache;
  long_cache.reserve_state(get_eighths(4), 0);
  EXPECT_THROW(long_cache.reserve_state(get_eighths(6), 0), Error);
  worker_.jobs.erase("small");
  long_cache.reserve_state(get_eighths(6), 0);
}

TEST_F(AdmissionQueueTest, StateOfAnEndedJobBlocksOthersUntilItIsFreed) {
  auto ended_cache = std::make_unique<JobCache>(worker_.cache);
  {
    AdmissionTicket ticket("ended", worker_.queue, *ended_cache);
    ticket.force_admission(summarize_job({}, 1));
    ended_cache->reserve_state(get_eighths(5), 0);
  }
  EXPECT_FALSE(submit_job("large"));
  EXPECT_FALSE(worker_.budget.try_reserve_memory(get_eighths(5), worker_.cache));
  EXPECT_TRUE(submit_job("small", kSmallJob));
  ended_cache.reset();
  EXPECT_TRUE(poll_job("large"));
}

TEST_F(AdmissionQueueTest, EstimatesTheTimeLeftFromTheRunningJobsProgress) {
  ASSERT_TRUE(submit_job("running"));
  for (const char* job_id : {"first", "second"}) ASSERT_FALSE(submit_job(job_id));
  EXPECT_FALSE(get_ticket("first").get_status().has_seconds_left());
  get_ticket("running").record_progress(0);
  get_ticket("running").record_progress(0.25);
  advance_time(10);
  EXPECT_NEAR(get_ticket("running").get_seconds_left().value(), 30, 1e-6);
  EXPECT_NEAR(get_ticket("second").get_status().seconds_left(), 110, 1e-6);
}

// Jobs of random sizes, priorities and submitters poll random sets of workers, in random interleavings.
class RandomJobMix {
 public:
  explicit RandomJobMix(uint64_t seed) : random_(seed) {
    for (int index = 0; index < 30; ++index) {
      const TestJob job{static_cast<JobPriority>(random_() % 3), std::to_string(random_() % 3),
                        random_() % (600 * kMebibyte) >> (random_() % 4), uint64_t{10'000} << (random_() % 16)};
      jobs_[std::to_string(index)] = {.summary = summarize_job(job, 1000 * index),
                                      .worker_mask = 1 + random_() % 15,
                                      .remaining_seconds = static_cast<double>(1 + random_() % 30)};
    }
  }

  // Returns whether all jobs have ended within `timeout`.
  bool run_jobs(Seconds timeout) {
    for (int tick = 0; tick * kTickSeconds < timeout && !jobs_.empty(); ++tick) {
      for (auto entry = jobs_.begin(); entry != jobs_.end();) {
        entry = advance_job(entry->first, entry->second) ? std::next(entry) : jobs_.erase(entry);
      }
      for (TestWorker& worker : workers_) {
        worker.queue.advance_time(kTickSeconds);
        EXPECT_LE(worker.cache.get_committed_bytes(), compute_max_committed_bytes(worker.budget.get_cache_bytes()));
      }
    }
    return jobs_.empty();
  }

 private:
  struct Job {
    wire::JobSummary summary;
    uint64_t worker_mask = 0;
    Seconds remaining_seconds = 0;
    wire::Poll::Mode mode = wire::Poll::FIRST;
    uint64_t polled_mask = 0;  // The workers that the current poll has reached.
  };

  // Returns false when the job ends.
  bool advance_job(const std::string& job_id, Job& job) {
    std::vector<TestWorker*> members;
    for (size_t index = 0; index < workers_.size(); ++index) {
      if ((job.worker_mask >> index & 1) == 0) continue;
      members.push_back(&workers_.at(index));
      if (job.mode == wire::Poll::RUNNING || random_() % 2 == 0) continue;
      workers_.at(index).poll_job(job_id, job.summary, job.mode);
      job.polled_mask |= uint64_t{1} << index;
    }
    auto tickets = members | std::views::transform([&](TestWorker* worker) -> AdmissionTicket& {
                     return worker->get_job(job_id).ticket;
                   });
    if (job.mode != wire::Poll::RUNNING) {
      if (job.polled_mask != job.worker_mask) return true;
      job.polled_mask = 0;
      job.mode = wire::Poll::RUNNING;
      for (const AdmissionTicket& ticket : tickets) {
        if (ticket.get_capacity() || job.mode == wire::Poll::QUEUED) continue;
        job.mode = ticket.get_status().is_entitled() ? wire::Poll::PREEMPTING : wire::Poll::QUEUED;
      }
      for (AdmissionTicket& ticket : tickets)
        job.mode == wire::Poll::RUNNING ? ticket.force_admission(job.summary) : ticket.release_admission();
      return true;
    }
    const bool has_ended = (job.remaining_seconds -= kTickSeconds) <= 0;
    if (!has_ended && std::ranges::none_of(tickets, &AdmissionTicket::is_preempted)) return true;
    for (TestWorker* worker : members) {
      if (!has_ended) worker->get_job(job_id).ticket.keep_rank();
      worker->jobs.erase(job_id);
    }
    job.mode = wire::Poll::FIRST;
    job.remaining_seconds += 1;  // A suspension loses some work.
    return !has_ended;
  }

  std::mt19937_64 random_;
  std::array<TestWorker, 4> workers_;
  std::map<std::string, Job> jobs_;
};

TEST(RandomAdmissionTest, EndsEveryJobWithinTheMemoryOfEachWorker) {
  for (uint64_t seed = 0; seed < 20; ++seed) EXPECT_TRUE(RandomJobMix(seed).run_jobs(900)) << "seed=" << seed;
}

}  // namespace
}  // namespace exactsplit
