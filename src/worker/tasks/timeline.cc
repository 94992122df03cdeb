#include "worker/tasks/timeline.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <span>
#include <tuple>

namespace exactsplit {
namespace {

constexpr double kMinIntervalSeconds = 0.001;

// `spans` are ordered by lane and time. Each of `steps` also begins an interval.
std::vector<Timeline::Span> merge_spans(const std::vector<Timeline::Span>& spans, std::span<const Timeline::Step> steps,
                                        double origin_time, double interval_seconds) {
  const auto get_interval = [=](const Timeline::Span& span) {
    return std::tuple(span.lane_index, std::floor((span.begin_time - origin_time) / interval_seconds),
                      std::ranges::upper_bound(steps, span.begin_time, {}, &Timeline::Step::begin_time));
  };
  std::vector<Timeline::Span> merged;
  for (auto first = spans.begin(), end = first; first != spans.end(); first = end) {
    std::array<float, kActivityNames.size()> seconds{};
    for (; end != spans.end() && get_interval(*end) == get_interval(*first); ++end) {
      seconds[static_cast<size_t>(end->activity)] += end->seconds;
    }
    if (end == first + 1) {
      merged.push_back(*first);
      continue;
    }
    double time = first->begin_time;
    for (size_t index = 0; index < seconds.size(); time += seconds[index++]) {
      if (seconds[index] > 0) merged.push_back({time, seconds[index], {}, first->lane_index, Activity(index)});
    }
  }
  return merged;
}

}  // namespace

void Timeline::coarsen_spans(size_t max_span_count) {
  std::ranges::sort(spans, {}, [](const Span& span) { return std::pair(span.lane_index, span.begin_time); });
  if (spans.size() <= max_span_count) return;
  const auto [first, last] = std::ranges::minmax(spans, {}, &Span::begin_time);
  const size_t lane_count = spans.back().lane_index + size_t{1};
  const bool separates_steps = (steps.size() + 1) * lane_count * kActivityNames.size() <= max_span_count;
  for (double interval_seconds = kMinIntervalSeconds;; interval_seconds *= 2) {
    std::vector<Span> merged = merge_spans(spans, std::span(steps).first(separates_steps ? steps.size() : 0),
                                           first.begin_time, interval_seconds);
    if (merged.size() > max_span_count && interval_seconds <= last.begin_time - first.begin_time) continue;
    spans = std::move(merged);
    return;
  }
}

std::string format_trace_events(Timeline timeline, size_t max_event_count, double origin_time, uint64_t process_id,
                                const std::string& process_name) {
  // Otherwise a worker whose clock is behind would lose its first slices.
  if (!timeline.steps.empty()) origin_time = std::min(origin_time, timeline.steps.front().begin_time);
  std::string text;
  const auto add_name = [&](std::string_view kind, size_t track_index, const std::string& name) {
    text += fmt::format(R"({{"ph":"M","pid":{},"tid":{},"name":"{}","args":{{"name":{}}}}},)", process_id,
                        process_id * 1000 + track_index, kind, nlohmann::json(name).dump());
  };
  // Perfetto drops a slice that overlaps its predecessor, as rounding might make it.
  std::vector<int64_t> track_end_times;
  const auto add_slice = [&](size_t track_index, std::string_view name, double begin_time, double end_time,
                             const std::string& arguments) {
    for (size_t index = track_end_times.size(); index <= track_index; ++index) {
      add_name("thread_name", index, index == 0 ? "steps" : fmt::format("thread {}", index));
      track_end_times.push_back(0);
    }
    const auto convert_time = [&](double time) {
      return track_end_times[track_index] =
                 std::max<int64_t>(track_end_times[track_index], std::llround((time - origin_time) * 1e6));
    };
    const int64_t begin = convert_time(begin_time);
    const int64_t duration = convert_time(end_time) - begin;
    if (duration == 0) return;  // Perfetto would nest it in the next slice.
    text += fmt::format(R"({{"ph":"X","pid":{},"tid":{},"name":{},"ts":{},"dur":{}{}}},)", process_id,
                        process_id * 1000 + track_index, nlohmann::json(name).dump(), begin, duration, arguments);
  };
  add_name("process_name", 0, process_name);

  std::vector<Timeline::Step>& steps = timeline.steps;
  if (steps.size() > max_event_count / 4) {
    steps.erase(std::ranges::unique(steps, {}, &Timeline::Step::phase).begin(), steps.end());
  }
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    add_slice(0, step->phase, step->begin_time, step + 1 == steps.end() ? timeline.end_time : step[1].begin_time,
              fmt::format(R"(,"args":{{"epoch":{},"step_index":{}}})", step->epoch, step->step_index));
  }
  timeline.coarsen_spans(max_event_count - std::min(max_event_count, steps.size()));
  for (const Timeline::Span& span : timeline.spans) {
    add_slice(span.lane_index + size_t{1}, kActivityNames[static_cast<size_t>(span.activity)], span.begin_time,
              span.begin_time + span.seconds,
              span.tile_index ? fmt::format(R"(,"args":{{"tile_index":{}}})", *span.tile_index) : "");
  }
  return text;
}

}  // namespace exactsplit
