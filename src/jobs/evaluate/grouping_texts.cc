#include "jobs/evaluate/grouping_texts.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <numeric>

#include "input/column_sink.h"

namespace exactsplit {
namespace {

class GroupingTextSink final : public ColumnSink {
 public:
  explicit GroupingTextSink(TextSink& sink) : sink_(sink) {}

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool accepts_timestamps() const override { return true; }
  void append_numbers(NumericBatch values) override { sink_.append_numbers(values); }
  void append_indices(std::span<const uint32_t> indices) override { sink_.append_indices(indices); }
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override {
    sink_.set_dictionary(texts, decimal_separator);
  }

  void append_timestamps(std::span<const std::optional<Timestamp>> values) override {
    std::vector<std::string_view> texts(values.size());
    std::ranges::transform(values, texts.begin(), [this](auto value) { return value ? format_hour(*value) : ""; });
    std::vector<uint32_t> indices(values.size());
    std::iota(indices.begin(), indices.end(), 0);
    sink_.set_dictionary(texts, '.');
    sink_.append_indices(indices);
  }

 private:
  std::string_view format_hour(Timestamp value) {
    constexpr int64_t kNanosecondsPerHour = 3'600'000'000'000;
    const Timestamp hour = value / kNanosecondsPerHour - (value % kNanosecondsPerHour < 0);
    const auto [entry, is_new] = texts_by_hour_.try_emplace(std::clamp<Timestamp>(hour, INT32_MIN, INT32_MAX));
    if (is_new) entry->second = fmt::format("{:%FT%H}", std::chrono::sys_seconds(std::chrono::hours(entry->first)));
    return entry->second;
  }

  TextSink& sink_;
  std::unordered_map<int64_t, std::string> texts_by_hour_;
};

}  // namespace

TextColumn read_grouping_texts(const Dataset& dataset, const std::string& column_name, RowRange rows) {
  TextSink text_sink(rows.size(), dataset.get_cell_rules(column_name));
  GroupingTextSink sink(text_sink);
  dataset.read_cells(column_name, rows, sink);
  return text_sink.take_column();
}

}  // namespace exactsplit
