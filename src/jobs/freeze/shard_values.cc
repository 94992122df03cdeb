#include "jobs/freeze/shard_values.h"

#include <algorithm>
#include <limits>

#include "cache/cache.h"
#include "input/dataset.h"
#include "model/job.h"
#include "shard/row_classes.h"

// A value buffer holds the values, followed by one byte with the size of a value.
namespace exactsplit {
namespace {

template <typename Value>
Buffer allocate_values(JobCache& cache, size_t value_count) {
  Buffer buffer = cache.allocate_buffer(value_count * sizeof(Value) + 1);
  buffer.get_span<uint8_t>().back() = sizeof(Value);
  return buffer;
}

bool holds_float32(const Buffer& buffer) { return buffer.get_span<uint8_t>().back() == sizeof(float); }

template <typename Visitor>
void visit_mutable_values(Buffer& buffer, Visitor visitor) {
  holds_float32(buffer) ? visitor(buffer.get_span<float>()) : visitor(buffer.get_span<double>());
}

}  // namespace

Buffer read_shard_values(const JobContext& context, const std::string& column_name, RowRange shard) {
  Buffer buffer = allocate_values<float>(*context.cache, shard.size());
  context.dataset->read_numbers(column_name, shard, [&](uint64_t offset, NumericBatch batch) {
    if (holds_float32(buffer) && std::holds_alternative<std::span<const double>>(batch)) {
      Buffer widened = allocate_values<double>(*context.cache, shard.size());
      std::copy_n(buffer.get_span<float>().begin(), offset, widened.get_span<double>().begin());
      buffer = std::move(widened);
    }
    visit_mutable_values(buffer, [&](auto values) {
      std::visit([&](auto batch_values) { std::copy_n(batch_values.data(), batch_values.size(), &values[offset]); },
                 batch);
    });
  });
  return buffer;
}

Buffer copy_values(JobCache& cache, NumericValueSpan values) {
  const auto copy_span = [&]<typename Value>(std::span<const Value> source) {
    Buffer buffer = allocate_values<Value>(cache, source.size());
    std::copy_n(source.data(), source.size(), buffer.get_span<Value>().data());
    return buffer;
  };
  return std::visit(copy_span, values);
}

NumericValueSpan view_values(const Buffer& value_buffer) {
  if (holds_float32(value_buffer)) return value_buffer.get_span<float>();
  return value_buffer.get_span<double>();
}

void mask_filtered_rows(const JobContext& context, RowRange shard, Buffer& value_buffer) {
  if (context.job->settings.filter.empty()) return;
  const auto row_classes = get_row_classes(context, shard);
  visit_mutable_values(value_buffer, [&]<typename Value>(std::span<Value> values) {
    std::ranges::transform(values, *row_classes, values.begin(), [](Value value, uint8_t row_class) {
      return row_class == kFilteredRowClass ? std::numeric_limits<Value>::quiet_NaN() : value;
    });
  });
}

std::vector<std::string> read_shard_categories(const JobContext& context, const std::string& column_name,
                                               RowRange shard) {
  TextColumn column = context.dataset->read_texts(column_name, shard);
  if (!context.job->settings.filter.empty()) {
    const auto row_classes = get_row_classes(context, shard);
    std::vector<uint8_t> is_used(column.texts.size());
    for (size_t row = 0; row < shard.size(); ++row) {
      if ((*row_classes)[row] != kFilteredRowClass) is_used[column.codes[row]] = 1;
    }
    for (size_t code = 0; code < is_used.size(); ++code) {
      if (is_used[code] == 0) column.texts[code].clear();
    }
  }
  std::erase(column.texts, "");
  return std::move(column.texts);
}

}  // namespace exactsplit
