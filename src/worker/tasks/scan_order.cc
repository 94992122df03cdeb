#include "worker/tasks/scan_order.h"

#include <algorithm>
#include <vector>

namespace exactsplit {
namespace {

// A job would lose much time if it kept pace with one that has more than this many columns for each of its own.
constexpr uint64_t kMaxColumnCountRatio = 2;
constexpr size_t kMaxLoadCount = 64;

bool is_much_smaller(const ScanPosition& step, const ScanPosition& other) {
  return kMaxColumnCountRatio * step.column_count < other.column_count;
}

bool is_earlier_step(const ScanPosition& step, const ScanPosition& other) {
  return is_much_smaller(step, other) || (!is_much_smaller(other, step) && !step.is_spread && other.is_spread);
}

// Returns the indices of the candidates in steps like `step`, beginning with the one that is furthest behind.
std::vector<size_t> sort_readers(std::span<const ScanCandidate> candidates, const ScanPosition& step) {
  std::vector<size_t> indices;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const auto& [position, is_helper] = candidates[index].task;
    if (!is_helper && !is_earlier_step(position, step) && !is_earlier_step(step, position)) indices.push_back(index);
  }
  if (indices.empty()) return indices;
  const auto get_fraction = [&](size_t index) { return candidates[index].task.position.fraction; };
  std::ranges::stable_sort(indices, {}, get_fraction);
  auto first = indices.begin();
  double max_gap = 1 + get_fraction(indices.front()) - get_fraction(indices.back());
  for (auto next = first + 1; next != indices.end(); ++next) {
    if (const double gap = get_fraction(*next) - get_fraction(*(next - 1)); gap > max_gap) {
      max_gap = gap;
      first = next;
    }
  }
  std::ranges::rotate(indices, first);
  return indices;
}

}  // namespace

size_t ScanOrder::select_candidate(std::span<const ScanCandidate> candidates, Clock::time_point now) const {
  const auto get_position = [&](size_t index) -> const ScanPosition& { return candidates[index].task.position; };
  size_t earliest = 0;
  for (size_t index = 1; index < candidates.size(); ++index) {
    if (is_earlier_step(get_position(index), get_position(earliest))) earliest = index;
  }
  const std::vector<size_t> readers = get_position(earliest).column_count != 0
                                          ? sort_readers(candidates, get_position(earliest))
                                          : std::vector<size_t>();

  // A thread that joined a running load would wait for its blocks, so it rather loads the next columns.
  auto reader = std::ranges::find_if(readers, [&](size_t index) {
    const std::optional<size_t> load = find_load(candidates[index]);
    return !load || loads_[*load].running_count == 0 || loads_[*load].is_led_by(candidates[index]);
  });
  if (reader == readers.end()) reader = readers.begin();
  const size_t selected = readers.empty() ? earliest : *reader;
  const auto has_selected_columns = [&](size_t index) {
    return get_position(index).columns_checksum == get_position(selected).columns_checksum;
  };

  std::optional<Clock::time_point>& wait_start_time = candidates.front().participant->wait_start_time;
  if (earliest == 0 && (std::ranges::find(readers, 0) < reader || has_selected_columns(0))) {
    if (!readers.empty()) wait_start_time.reset();
  } else if (!wait_start_time) {
    wait_start_time = now;
  } else if (now - *wait_start_time > max_wait_) {
    return 0;
  }

  // The leader has read ahead, so it stays the leader.
  const auto leader = std::ranges::find_if(
      readers, [&](size_t index) { return has_selected_columns(index) && is_leader(candidates[index]); });
  return leader != readers.end() ? *leader : selected;
}

bool ScanOrder::start_task(const ScanCandidate& candidate) {
  const auto& [participant, task] = candidate;
  if (participant->scan_id == 0 || task.position.column_count == 0) return false;
  const std::optional<size_t> index = find_load(candidate);
  if (index && !loads_[*index].is_led_by(candidate)) return true;
  if (task.is_helper) return false;
  if (!index) loads_.push_front({participant->scan_id, task.position.columns_checksum, participant->weak_from_this()});
  ++loads_[index.value_or(0)].running_count;
  if (loads_.size() > kMaxLoadCount) loads_.pop_back();
  return false;
}

void ScanOrder::finish_task(const ScanCandidate& candidate) {
  if (candidate.task.is_helper || candidate.task.position.column_count == 0) return;
  const std::optional<size_t> index = find_load(candidate);
  if (index && loads_[*index].is_led_by(candidate) && loads_[*index].running_count > 0) --loads_[*index].running_count;
}

std::optional<size_t> ScanOrder::find_load(const ScanCandidate& candidate) const {
  const auto load = std::ranges::find_if(loads_, [&](const Load& other) {
    return other.scan_id == candidate.participant->scan_id &&
           other.columns_checksum == candidate.task.position.columns_checksum && !other.leader.expired();
  });
  return load != loads_.end() ? std::optional<size_t>(load - loads_.begin()) : std::nullopt;
}

bool ScanOrder::is_leader(const ScanCandidate& candidate) const {
  if (const std::optional<size_t> index = find_load(candidate)) return loads_[*index].is_led_by(candidate);
  const auto load = std::ranges::find(loads_, candidate.participant->scan_id.load(), &Load::scan_id);
  return load != loads_.end() && load->is_led_by(candidate);
}

}  // namespace exactsplit
