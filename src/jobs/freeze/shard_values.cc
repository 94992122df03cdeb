#include "jobs/freeze/shard_values.h"

#include <algorithm>
#include <array>
#include <limits>
#include <unordered_set>

#include "cache/cache.h"
#include "input/dataset.h"
#include "input/text_batches.h"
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

void read_kept_values(const JobContext& context, const std::string& column_name, RowRange shard, RowRange rows,
                      const ValueConsumer& consume) {
  const auto row_classes = context.job->settings.filter.empty() ? nullptr : get_row_classes(context, shard);
  const auto consume_batch = [&](uint64_t offset, NumericBatch batch) {
    const auto consume_masked = [&]<typename Value>(std::span<const Value> values) {
      const uint8_t* classes = row_classes->data() + (rows.begin - shard.begin) + offset;
      std::array<Value, kMaxBatchRows> masked;
      std::transform(values.begin(), values.end(), classes, masked.begin(), [](Value value, uint8_t row_class) {
        return row_class == kFilteredRowClass ? std::numeric_limits<Value>::quiet_NaN() : value;
      });
      consume(std::span<const Value>(masked.data(), values.size()));
    };
    row_classes ? std::visit(consume_masked, batch) : consume(batch);
  };
  context.dataset->read_numbers(column_name, rows, consume_batch, ignore_filtered_rows(context, shard, rows));
}

Buffer read_shard_values(const JobContext& context, const std::string& column_name, RowRange shard) {
  Buffer buffer = allocate_values<float>(*context.cache, shard.size());
  size_t offset = 0;
  read_kept_values(context, column_name, shard, shard, [&](NumericValueSpan batch) {
    if (holds_float32(buffer) && std::holds_alternative<std::span<const double>>(batch)) {
      Buffer widened = allocate_values<double>(*context.cache, shard.size());
      std::copy_n(buffer.get_span<float>().begin(), offset, widened.get_span<double>().begin());
      buffer = std::move(widened);
    }
    visit_mutable_values(buffer, [&](auto values) {
      std::visit([&](auto batch_values) { std::copy_n(batch_values.data(), batch_values.size(), &values[offset]); },
                 batch);
    });
    offset += std::visit(std::ranges::size, batch);
  });
  return buffer;
}

NumericValueSpan view_values(const Buffer& value_buffer) {
  if (holds_float32(value_buffer)) return value_buffer.get_span<float>();
  return value_buffer.get_span<double>();
}

std::vector<std::string> read_shard_categories(
    const JobContext& context, const std::string& column_name, RowRange shard,
    const std::function<void(uint64_t count, uint64_t text_bytes)>& report_size) {
  const auto row_classes = context.job->settings.filter.empty() ? nullptr : get_row_classes(context, shard);
  std::unordered_set<std::string> categories;
  uint64_t text_bytes = 0;
  const auto add_categories = [&](uint64_t offset, const TextColumn& batch) {
    std::vector<uint8_t> is_used(batch.texts.size(), row_classes ? 0 : 1);
    for (size_t row = 0; row_classes && row < batch.codes.size(); ++row) {
      if ((*row_classes)[offset + row] != kFilteredRowClass) is_used[batch.codes[row]] = 1;
    }
    for (size_t code = 0; code < is_used.size() && categories.size() <= kMaxEdgeCount; ++code) {
      if (is_used[code] != 0 && !batch.texts[code].empty() && categories.insert(batch.texts[code]).second)
        text_bytes += batch.texts[code].size();
    }
    report_size(categories.size(), text_bytes);
  };
  read_text_batches(*context.dataset, column_name, shard, add_categories, ignore_filtered_rows(context, shard, shard));
  std::vector<std::string> texts(categories.size());
  for (std::string& text : texts) text = std::move(categories.extract(categories.begin()).value());
  return texts;
}

}  // namespace exactsplit
