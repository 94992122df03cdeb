#include "worker/tasks/timeline.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "worker/tasks/activity_recorder.h"

namespace exactsplit {
namespace {

TEST(TimelineTest, KeepsSpansInTheirStepsWhenCoarsened) {
  Timeline timeline{.steps = {{.begin_time = 0}, {.begin_time = 701}}};
  for (uint32_t time = 0; time < 1000; ++time) {
    timeline.spans.push_back({1.0 * time, 1, {}, 0, time % 701 < 200 ? Activity::kCount : Activity::kPeerWait});
  }
  timeline.coarsen_spans(3 * kActivityNames.size());
  EXPECT_LE(timeline.spans.size(), 3 * kActivityNames.size());
  for (const Timeline::Span& span : timeline.spans) {
    EXPECT_EQ(span.begin_time < 701, span.begin_time + span.seconds <= 701) << span.begin_time;
    EXPECT_EQ(span.activity == Activity::kCount, static_cast<uint32_t>(span.begin_time) % 701 < 200);
  }
}

TEST(TimelineTest, KeepsTheTimeOfEachActivityWithinTheEventLimit) {
  std::mt19937 generator(1);
  Timeline timeline{.steps = {{.begin_time = 1000, .phase = "level 0"}}};
  std::map<std::string, double> expected_seconds;
  for (uint16_t lane_index = 0; lane_index < 2; ++lane_index) {
    timeline.end_time = 1000;
    for (uint32_t tile_index = 0; tile_index < 5000; ++tile_index) {
      const float seconds = std::uniform_real_distribution<float>(0, 0.02)(generator);
      const size_t activity_index = generator() % kActivityNames.size();
      timeline.spans.push_back({timeline.end_time, seconds, tile_index, lane_index, Activity(activity_index)});
      timeline.end_time += seconds;
      expected_seconds[std::string(kActivityNames[activity_index])] += seconds;
    }
  }
  const auto events = nlohmann::json::parse("[" + format_trace_events(timeline, 400, 1000, 1, "worker") + "{}]");
  EXPECT_THAT(events.size(), testing::AllOf(testing::Gt(150), testing::Le(405)));
  std::map<std::string, double> seconds;
  std::map<int, int64_t> end_times;
  for (const nlohmann::json& event : events) {
    if (event.value("ph", "") != "X") continue;
    seconds[event["name"]] += event["dur"].get<double>() / 1e6;
    EXPECT_GE(event["ts"], end_times[event["tid"]]);
    end_times[event["tid"]] = event["ts"].get<int64_t>() + event["dur"].get<int64_t>();
  }
  for (const auto& [name, expected] : expected_seconds) EXPECT_NEAR(seconds[name], expected, 0.001) << name;
}

TEST(TimelineTest, KeepsTheSlicesOfAWorkerWhoseClockIsBehind) {
  const Timeline timeline{.spans = {{990, 2, 0, 0, Activity::kCount}, {992, 1e-8F, 1, 0, Activity::kCount}},
                          .steps = {{990, "level 0"}},
                          .end_time = 992};
  std::vector<int64_t> durations;
  for (const auto& event : nlohmann::json::parse("[" + format_trace_events(timeline, 400, 1000, 1, "worker") + "{}]")) {
    if (event.contains("dur")) durations.push_back(event["dur"]);
  }
  EXPECT_THAT(durations, testing::ElementsAre(2'000'000, 2'000'000));
}

TEST(ActivityRecorderTest, CountsARunningTaskInTheStepThatItCompletes) {
  constexpr auto kIndex = static_cast<size_t>(Activity::kFinalize);
  ActivityRecorder recorder(1);
  recorder.begin_step(1, 0);
  recorder.record_submission();
  const size_t lane_index = recorder.begin_task({Activity::kFinalize, 0});
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_GE(recorder.get_step_seconds()[kIndex], 0.019);
  const Stopwatch stopwatch;
  recorder.begin_step(1, 1);
  recorder.end_task(lane_index, 0, 0);
  EXPECT_LE(recorder.get_step_seconds()[kIndex], stopwatch.get_seconds() + 1e-5);
}

TEST(ActivityArchiveTest, KeepsRunningAndRecentJobsInBoundedMemory) {
  ActivityArchive archive(1);
  const auto running_job = archive.open_recorder("running");
  running_job->begin_step(1, 0);
  for (int index = 0; index < 100'000; ++index) {
    running_job->record_submission();
    running_job->end_task(running_job->begin_task({Activity::kCount, index}), 0, 0);
  }
  for (int index = 0; index < 1000; ++index) archive.open_recorder(std::to_string(index))->begin_step(1, 0);
  EXPECT_THAT(archive.get_timeline("running").spans.size(), testing::AllOf(testing::Gt(0), testing::Le(16384)));
  EXPECT_EQ(archive.get_timeline("990").steps.size(), 1);
  EXPECT_EQ(archive.get_timeline("0").steps.size(), 0);
}

}  // namespace
}  // namespace exactsplit
