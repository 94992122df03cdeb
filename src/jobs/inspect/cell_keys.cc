#include "jobs/inspect/cell_keys.h"

#include <fmt/chrono.h>
#include <libdeflate.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "common/canonical_json.h"
#include "input/cells/column_sink.h"
#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "input/dataset.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr CellKey kMissingKey = 0;
constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr int64_t kDayOffset = int64_t{1} << 40;  // Exceeds the days of any stored date, so that keys are positive.
constexpr int64_t kHoursPerDay = 24;

constexpr CellKey create_key(CellKind kind, uint64_t payload) {
  return static_cast<uint64_t>(kind) << kCellKindShift | payload;
}

template <typename Integer>
int64_t count_hours(Integer nanoseconds) {
  constexpr int64_t kNanosecondsPerHour = 3'600'000'000'000;
  return nanoseconds / kNanosecondsPerHour - (nanoseconds % kNanosecondsPerHour < 0);
}

uint64_t compute_crc32(std::string_view text) { return libdeflate_crc32(0, text.data(), text.size()); }

}  // namespace

CellKey get_number_key(double number) {
  const auto bits = std::bit_cast<uint64_t>(number);
  const uint64_t ordered_bits = bits ^ (static_cast<uint64_t>(static_cast<int64_t>(bits) >> 63) | kSignBit);
  return std::isnan(number) ? kMissingKey : create_key(CellKind::kNumber, ordered_bits >> 2);
}

CellKey get_time_key(Timestamp time) {
  const uint64_t hours = count_whole_hours(time) + kDayOffset * kHoursPerDay;
  return create_key(CellKind::kTime, hours / kHoursPerDay << kHourBitCount | hours % kHoursPerDay);
}

CellKey get_text_key(std::string_view text) {
  if (const std::optional<Timestamp> time = parse_timestamp(text)) return get_time_key(*time);
  // Timestamps in other notations, such as "07/01/2023 14:30", then share the higher bits with those of their day.
  constexpr size_t kDateBytes = 10;
  return create_key(CellKind::kText, compute_crc32(text.substr(0, kDateBytes)) >> 2 << 32 | compute_crc32(text));
}

namespace {

// Passes on convert_key of each cell's key, which it computes once for each text of a dictionary.
template <typename Conversion>
class CellKeySink final : public ColumnSink {
 public:
  using Result = std::invoke_result_t<Conversion, CellKey>;
  using Consumer = std::function<void(uint64_t offset, std::span<const Result> results)>;

  CellKeySink(Conversion convert_key, Consumer consume, NumericConsumer consume_numbers)
      : convert_key_(std::move(convert_key)),
        consume_(std::move(consume)),
        consume_numbers_(std::move(consume_numbers)) {}

  [[nodiscard]] bool is_numeric() const override { return true; }
  [[nodiscard]] bool accepts_timestamps() const override { return true; }

  void append_timestamps(std::span<const std::optional<Timestamp>> values) override {
    append_cells(values, [this](const std::optional<Timestamp>& time) {
      return convert_key_(time ? get_time_key(*time) : kMissingKey);
    });
  }

  void append_numbers(NumericBatch values) override {
    const auto append_batch = [this](auto numbers) {
      if (!consume_numbers_)
        return append_cells(numbers, [this](double number) { return convert_key_(get_number_key(number)); });
      for (size_t offset = 0; offset < numbers.size(); offset += kMaxBatchRows) {
        consume_numbers_(row_offset_ + offset,
                         numbers.subspan(offset, std::min(kMaxBatchRows, numbers.size() - offset)));
      }
      row_offset_ += numbers.size();
    };
    std::visit(append_batch, values);
  }

  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override {
    dictionary_ = texts;
    decimal_separator_ = decimal_separator;
    dictionary_results_.assign(texts.size(), std::nullopt);
  }

  void append_indices(std::span<const uint32_t> indices) override {
    append_cells(indices, [this](uint32_t index) {
      std::optional<Result>& result = dictionary_results_[index];
      if (!result) [[unlikely]] {
        const std::optional<double> number = parse_number(dictionary_[index], decimal_separator_);
        result = convert_key_(number ? get_number_key(*number) : get_text_key(trim_text(dictionary_[index])));
      }
      return *result;
    });
  }

 private:
  template <typename Cell>
  void append_cells(std::span<const Cell> cells, const auto& convert_cell) {
    while (!cells.empty()) {
      const size_t row_count = std::min(cells.size(), results_.size());
      std::ranges::transform(cells.first(row_count), results_.begin(), convert_cell);
      consume_(row_offset_, std::span(results_).first(row_count));
      row_offset_ += row_count;
      cells = cells.subspan(row_count);
    }
  }

  Conversion convert_key_;
  Consumer consume_;
  NumericConsumer consume_numbers_;
  uint64_t row_offset_ = 0;
  std::array<Result, kMaxCellKeyBatchRows> results_{};
  std::span<const std::string_view> dictionary_;
  char decimal_separator_ = '.';
  std::vector<std::optional<Result>> dictionary_results_;
};

}  // namespace

int64_t count_whole_hours(Timestamp time) {
  const auto narrow_time = static_cast<int64_t>(time);  // A 128-bit division is several times slower.
  return narrow_time == time ? count_hours(narrow_time) : count_hours(time);
}

double decode_number_key(CellKey key) {
  const uint64_t ordered_bits = key << 2;
  return std::bit_cast<double>((ordered_bits & kSignBit) != 0 ? ordered_bits ^ kSignBit : ~ordered_bits);
}

std::string format_cell_key(CellKey key) {
  if (get_cell_kind(key) == CellKind::kNumber) return format_number(decode_number_key(key));
  const uint64_t payload = key - create_key(CellKind::kTime, 0);
  const std::chrono::days day(static_cast<int64_t>(payload >> kHourBitCount) - kDayOffset);
  const uint64_t hour = key % (1U << kHourBitCount);
  const std::string date = fmt::format("{:%F}", std::chrono::sys_seconds(day));
  return hour == 0 ? date : fmt::format("{}T{:02}:00:00", date, hour);
}

void read_cell_keys(const Dataset& dataset, const std::string& column_name, RowRange rows,
                    const RowPredicate& is_ignored, const CellKeyConsumer& consume) {
  CellKeySink sink([](CellKey key) { return key; }, consume, {});
  dataset.read_cells(column_name, rows, sink, is_ignored);
}

void read_cell_groups(const Dataset& dataset, const std::string& column_name, RowRange rows,
                      const RowPredicate& is_ignored, const std::function<uint16_t(CellKey)>& find_group,
                      std::span<uint16_t> groups, const NumericConsumer& consume_numbers) {
  const auto store_groups = [groups](uint64_t offset, std::span<const uint16_t> batch) {
    std::ranges::copy(batch, &groups[offset]);
  };
  CellKeySink sink(find_group, store_groups, consume_numbers);
  dataset.read_cells(column_name, rows, sink, is_ignored);
}

}  // namespace exactsplit
