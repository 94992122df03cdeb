#include "protocol/core/step_summary.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

namespace exactsplit {
namespace {

float sum_seconds(std::span<const float> seconds) { return std::reduce(seconds.begin(), seconds.end()); }

}  // namespace

wire::StepSummary summarize_step(const google::protobuf::RepeatedPtrField<wire::MemberStatistics>& statistics) {
  wire::StepSummary summary;
  summary.mutable_mean_seconds()->resize(kActivityNames.size(), 0);
  summary.mutable_max_seconds()->resize(kActivityNames.size(), 0);
  float step_seconds = 0;
  for (const wire::MemberStatistics& member : statistics) {
    step_seconds = std::max(step_seconds, sum_seconds(member.step_seconds()));
  }
  std::vector<float> task_seconds;
  for (const wire::MemberStatistics& member : statistics) {
    std::vector<float> seconds(member.step_seconds().begin(), member.step_seconds().end());
    seconds.resize(kActivityNames.size());
    seconds[static_cast<size_t>(Activity::kPeerWait)] += step_seconds - sum_seconds(seconds);
    task_seconds.push_back(sum_seconds(
        {&seconds[static_cast<size_t>(Activity::kCount)], &seconds[static_cast<size_t>(Activity::kCreditWait)]}));
    for (int index = 0; index < std::ssize(seconds); ++index) {
      summary.set_mean_seconds(index,
                               summary.mean_seconds(index) + seconds[index] / static_cast<float>(statistics.size()));
      summary.set_max_seconds(index, std::max(summary.max_seconds(index), seconds[index]));
    }
    summary.set_bytes_sent(summary.bytes_sent() + member.bytes_sent());
    summary.set_block_bytes_read(summary.block_bytes_read() + member.block_bytes_read());
    summary.set_block_bytes_written(summary.block_bytes_written() + member.block_bytes_written());
    summary.set_block_bytes_sent(summary.block_bytes_sent() + member.block_bytes_sent());
    summary.set_input_bytes_read(summary.input_bytes_read() + member.input_bytes_read());
    summary.set_input_request_count(summary.input_request_count() + member.input_request_count());
    summary.set_peak_memory_bytes(std::max(summary.peak_memory_bytes(), member.peak_memory_bytes()));
  }
  std::ranges::sort(task_seconds);
  summary.set_median_task_seconds(task_seconds[task_seconds.size() / 2]);
  summary.set_max_task_seconds(task_seconds.back());
  return summary;
}

}  // namespace exactsplit
