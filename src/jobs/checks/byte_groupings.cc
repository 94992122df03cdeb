#include "jobs/checks/byte_groupings.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <chrono>
#include <cmath>

#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "jobs/checks/column_check.h"
#include "jobs/inspect/cell_keys.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxPrefixGroupCount = 1024;
constexpr size_t kMaxByteGroupCount = 256;
constexpr size_t kMaxGroupingCounterCount = size_t{1} << 16;
// They fit in kMaxUnchargedScratchBytes.
constexpr size_t kMaxTaskCounterCount = size_t{1} << 19;

}  // namespace

ByteGroupings::ByteGroupings(size_t counter_count, Range positions, std::span<const std::string> text_edges)
    : counter_count_(counter_count),
      positions_(positions),
      prefix_group_count_(
          std::clamp<size_t>(std::bit_floor(kMaxGroupingCounterCount / counter_count), 2, kMaxPrefixGroupCount)),
      byte_group_count_(std::min(kMaxByteGroupCount, prefix_group_count_)),
      position_stride_((2 * byte_group_count_ + prefix_group_count_) * counter_count),
      range_group_count_(positions.begin == 0 ? std::min<size_t>(kCheckedRangeCount, byte_group_count_) : 0),
      text_edges_(positions.begin == 0 ? text_edges : text_edges.first(0)) {}

uint32_t ByteGroupings::get_max_position_count(size_t counter_count) {
  const ByteGroupings ranges(counter_count, {0, 0});
  return std::max<size_t>(1, (kMaxTaskCounterCount - ranges.get_size()) / ranges.position_stride_);
}

template <bool kCountsLastBytes>
void ByteGroupings::count_text(std::string_view text, std::span<const CodeCount> counts,
                               std::span<uint64_t> counters) const {
  const size_t end_position = std::min<size_t>(positions_.end, text.size());
  if (end_position <= positions_.begin) return;
  const size_t byte_mask = byte_group_count_ - 1;
  const int hash_shift = 64 - std::countr_zero(prefix_group_count_);
  uint64_t hash = 0;
  const auto hash_byte = [&hash](uint8_t byte) {
    hash = ((hash ^ hash >> 29) + byte + 1) * 0x9E3779B97F4A7C15;  // Fibonacci hashing.
  };
  std::ranges::for_each(text.substr(0, positions_.begin), hash_byte);
  for (size_t position = positions_.begin, offset = 0; position < end_position;
       ++position, offset += position_stride_) {
    const auto first_byte = static_cast<uint8_t>(text[position]);
    const auto last_byte = static_cast<uint8_t>(text[text.size() - 1 - position]);
    hash_byte(first_byte);
    uint64_t* const first_group = &counters[offset + (first_byte & byte_mask) * counter_count_];
    uint64_t* const last_group = &counters[offset + (byte_group_count_ + (last_byte & byte_mask)) * counter_count_];
    uint64_t* const prefix_group = &counters[offset + (2 * byte_group_count_ + (hash >> hash_shift)) * counter_count_];
    for (const auto [code, row_count] : counts) {
      first_group[code] += row_count;
      if constexpr (kCountsLastBytes) last_group[code] += row_count;
      prefix_group[code] += row_count;
    }
  }
}

void ByteGroupings::count_range(std::string_view text, std::span<const CodeCount> counts,
                                std::span<uint64_t> counters) const {
  if (text_edges_.empty()) return;
  const size_t range_index = std::ranges::upper_bound(text_edges_, text, std::less()) - text_edges_.begin();
  const size_t group_index = range_index * range_group_count_ / kCheckedRangeCount;
  for (const auto [code, row_count] : counts)
    counters[get_range_offset() + group_index * counter_count_ + code] += row_count;
}

double ByteGroupings::compute_max_excess(std::span<const uint64_t> counters, size_t counter_index, CountSpan totals,
                                         const GroupingCheck& compute_excess, bool checks_prefixes) const {
  double max_excess = 0;
  const auto check_grouping = [&](size_t offset, size_t group_count) {
    std::vector<ClassCounts> groups = {{totals.begin(), totals.end()}};
    for (size_t index = 0; index < group_count; ++index) {
      const CountSpan counts = counters.subspan(offset + index * counter_count_ + counter_index, totals.size());
      if (count_rows(counts) == 0) continue;
      std::ranges::transform(groups.front(), counts, groups.front().begin(), std::minus());
      groups.emplace_back(counts.begin(), counts.end());
    }
    max_excess = std::max(max_excess, compute_excess(groups, offset == get_range_offset()));
  };
  const size_t byte_counter_count = byte_group_count_ * counter_count_;
  for (size_t offset = 0; offset < get_range_offset(); offset += position_stride_) {
    check_grouping(offset, byte_group_count_);
    check_grouping(offset + byte_counter_count, byte_group_count_);
    if (checks_prefixes) check_grouping(offset + 2 * byte_counter_count, prefix_group_count_);
  }
  check_grouping(get_range_offset(), range_group_count_);
  return max_excess;
}

void ByteCounter::add_number(double number, std::span<const CodeCount> counts) {
  if (std::abs(number) >= kMinRoundedInteger) {
    groupings_.count_text(fmt::format("{:.0f}", number), counts, counters_);
  } else if (number == std::trunc(number)) {
    const fmt::format_int digits(static_cast<int64_t>(number));
    groupings_.count_text({digits.data(), digits.size()}, counts, counters_);
  } else if (!std::isnan(number)) {
    std::array<char, kMaxCheckedByteCount> digits;
    groupings_.count_text({digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr}, counts, counters_);
  }
}

void ByteCounter::add_time(Timestamp time, std::span<const CodeCount> counts) {
  const std::chrono::sys_time<std::chrono::hours> hour{std::chrono::hours(count_whole_hours(time))};
  const auto day = std::chrono::floor<std::chrono::days>(hour);
  const std::chrono::year_month_day date(day);
  constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
  const auto nanoseconds =
      static_cast<uint64_t>(time - Timestamp{3600} * kNanosecondsPerSecond * hour.time_since_epoch().count());
  const auto seconds = static_cast<uint32_t>(nanoseconds / kNanosecondsPerSecond);
  std::array<char, kMaxCheckedByteCount> spelling;
  char* end = fmt::format_to(spelling.data(), FMT_COMPILE("{}"), static_cast<int>(date.year()));
  const auto append_digits = [&end](uint32_t field, int digit_count) {
    for (int index = digit_count - 1; index >= 0; --index, field /= 10)
      end[index] = static_cast<char>('0' + field % 10);
    end += digit_count;
  };
  append_digits(unsigned{date.month()}, 2);
  append_digits(unsigned{date.day()}, 2);
  append_digits((hour - day).count(), 2);
  append_digits(std::chrono::weekday(day).c_encoding(), 1);
  if (nanoseconds != 0) append_digits(seconds / 60 * 100 + seconds % 60, 4);
  if (const uint32_t fraction = nanoseconds % kNanosecondsPerSecond; fraction != 0) append_digits(fraction, 9);
  // Each field has a fixed position, so the bytes from the end reveal nothing more.
  groupings_.count_text</*kCountsLastBytes=*/false>({spelling.data(), end}, counts, counters_);
}

// A CSV block may yield "007" as a number or as a text, which must not group the rows by their blocks.
void ByteCounter::add_text(std::string_view text, char decimal_separator, std::span<const CodeCount> counts) {
  if (text.empty()) return;
  if (!is_declared_text_) {
    if (const std::optional<double> number = parse_number(text, decimal_separator)) {
      if (std::abs(*number) >= kMinRoundedInteger) return groupings_.count_text(text, counts, counters_);
      return add_number(*number, counts);
    }
    if (const std::optional<Timestamp> time = parse_timestamp(text)) return add_time(*time, counts);
  }
  groupings_.count_text(text, counts, counters_);
  groupings_.count_range(text, counts, counters_);
}

}  // namespace exactsplit
