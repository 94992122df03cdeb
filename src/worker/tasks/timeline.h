#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/step_summary.h"

namespace exactsplit {

// What one worker did for one job. Times are seconds since the Unix epoch.
struct Timeline {
  struct Span {
    double begin_time = 0;
    float seconds = 0;
    std::optional<uint32_t> tile_index;
    uint16_t lane_index = 0;  // A lane stands for one thread. Its spans do not overlap.
    Activity activity = Activity::kPrepare;
  };

  struct Step {
    double begin_time = 0;
    std::string phase;
    uint64_t epoch = 0;
    uint32_t step_index = 0;
  };

  std::vector<Span> spans;
  std::vector<Step> steps;
  double end_time = 0;

  // Lowers the time resolution until at most `max_span_count` spans remain, or one for each lane and activity. The
  // spans of a lane that begin in one interval are replaced by one for each activity, with the same total time. No
  // interval crosses the beginning of a step, if the limit allows that.
  void coarsen_spans(size_t max_span_count);
};

// Returns about `max_event_count` or fewer events of Chrome's trace event format, each followed by a comma. Their
// timestamps count from `origin_time`, or from the first step if that is earlier.
std::string format_trace_events(Timeline timeline, size_t max_event_count, double origin_time, uint64_t process_id,
                                const std::string& process_name);

}  // namespace exactsplit
