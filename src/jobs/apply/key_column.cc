#include "jobs/apply/key_column.h"

#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_primitive.h>
#include <parquet/exception.h>

#include <bit>
#include <charconv>
#include <cmath>
#include <map>

#include "common/canonical_json.h"
#include "input/cells/column_sink.h"
#include "input/cells/value_text.h"
#include "jobs/apply/arrow_memory.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

std::shared_ptr<arrow::DataType> convert_temporal_type(ValueType type) {
  using enum ValueType;
  using Unit = arrow::TimeUnit;
  const std::map<ValueType, std::shared_ptr<arrow::DataType>> types = {
      {kDate, arrow::date32()},
      {kTimeMillis, arrow::time32(Unit::MILLI)},
      {kTimeMicros, arrow::time64(Unit::MICRO)},
      {kTimeNanos, arrow::time64(Unit::NANO)},
      {kLocalTimestampMillis, arrow::timestamp(Unit::MILLI)},
      {kLocalTimestampMicros, arrow::timestamp(Unit::MICRO)},
      {kLocalTimestampNanos, arrow::timestamp(Unit::NANO)},
      {kUtcTimestampMillis, arrow::timestamp(Unit::MILLI, "UTC")},
      {kUtcTimestampMicros, arrow::timestamp(Unit::MICRO, "UTC")},
      {kUtcTimestampNanos, arrow::timestamp(Unit::NANO, "UTC")}};
  return types.at(type);
}

std::shared_ptr<arrow::DataType> select_output_type(const std::string& name, const SchemaColumn& stored) {
  if (stored.has_type(ValueType::kUnsupported) || stored.has_type(ValueType::kDecimal)) {
    throw_refused(
        "cannot copy key column {}: its type is unsupported; expected an integer, float, boolean, string, date, time, "
        "timestamp or decimal of scale 0",
        quote_text(name));
  }
  if (stored.has_temporal_type()) {
    if (!std::has_single_bit(stored.type_mask)) {
      throw_refused(
          "cannot copy key column {}: its files have {} different types; a date, time or timestamp key needs one "
          "type, unit and time zone flag in all files",
          quote_text(name), std::popcount(stored.type_mask));
    }
    return convert_temporal_type(static_cast<ValueType>(std::countr_zero(stored.type_mask)));
  }
  const auto has_only = [&](auto... types) {
    return (stored.type_mask & ~(SchemaColumn::get_type_bit(types) | ...)) == 0;
  };
  if (has_only(ValueType::kSigned, ValueType::kWholeDecimal)) return arrow::int64();
  if (has_only(ValueType::kUnsigned)) return arrow::uint64();
  if (has_only(ValueType::kFloat)) return arrow::float64();
  return has_only(ValueType::kBoolean) ? arrow::boolean() : arrow::utf8();
}

// Receives booleans and large integers as text, and converts them back to `Value`.
template <typename Builder, typename Value>
class KeySink final : public ColumnSink {
 public:
  KeySink(std::span<const uint8_t> classes, KeyTextSize& text_size) : classes_(classes), text_size_(text_size) {
    PARQUET_THROW_NOT_OK(builder_.Reserve(classes.size()));
  }

  // `type` must have the memory layout of the builder's type.
  std::shared_ptr<arrow::Array> take_array(const std::shared_ptr<arrow::DataType>& type) {
    PARQUET_ASSIGN_OR_THROW(auto array, builder_.Finish());
    PARQUET_ASSIGN_OR_THROW(array, array->View(type));
    return array;
  }

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool needs_stored_integers() const override { return true; }
  [[nodiscard]] bool needs_directory_spelling() const override { return true; }

  void append_numbers(NumericBatch values) override {
    const auto append_batch = [this](auto numbers) {
      for (const double number : numbers) {
        if (advance_row()) PARQUET_THROW_NOT_OK(append_number(number));
      }
    };
    std::visit(append_batch, values);
  }

  void set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) override {
    dictionary_ = texts;
  }

  void append_indices(std::span<const uint32_t> indices) override {
    for (const uint32_t index : indices) {
      if (advance_row()) PARQUET_THROW_NOT_OK(append_text(dictionary_[index]));
    }
  }

 private:
  // Returns whether the next row passes the filter.
  bool advance_row() { return classes_[row_count_++] != kFilteredRowClass; }

  arrow::Status append_number(double number) {
    if (std::isnan(number)) return builder_.AppendNull();
    if constexpr (std::is_arithmetic_v<Value>) {
      return builder_.Append(static_cast<Value>(number));
    } else {
      return append_text(format_number(number));
    }
  }

  arrow::Status append_text(std::string_view text) {
    if (text.empty()) return builder_.AppendNull();
    if constexpr (std::is_same_v<Value, bool>) {
      return builder_.Append(text == "true");
    } else if constexpr (std::is_arithmetic_v<Value>) {
      Value value{};
      if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc()) {
        throw InvalidValueError(row_count_ - 1,
                                "an INT96 key must be in the years 1678 to 2261, and a decimal key must fit in int64; "
                                "store it as TIMESTAMP_MICROS or as a string");
      }
      return builder_.Append(value);
    } else {
      if (!is_valid_utf8(text))
        throw InvalidValueError(row_count_ - 1, "key " + quote_excerpt(text) + " is not valid UTF-8");
      text_size_.size_bytes += text.size();
      return text_size_.size_bytes <= text_size_.max_bytes ? builder_.Append(text) : arrow::Status::OK();
    }
  }

  std::span<const uint8_t> classes_;
  KeyTextSize& text_size_;
  uint64_t row_count_ = 0;
  std::span<const std::string_view> dictionary_;
  Builder builder_{get_arrow_pool()};
};

}  // namespace

KeyColumn::KeyColumn(const std::string& name, const SchemaColumn& stored)
    : field_(arrow::field(name, select_output_type(name, stored))) {}

bool KeyColumn::is_text() const { return field_->type()->id() == arrow::Type::STRING; }

uint64_t KeyColumn::get_bits_per_row() const {
  constexpr int kTextOffsetBits = 32;
  return 1 + (is_text() ? kTextOffsetBits : field_->type()->bit_width());
}

std::shared_ptr<arrow::Array> KeyColumn::read_array(const Dataset& dataset, RowRange rows,
                                                    std::span<const uint8_t> classes, KeyTextSize& text_size) const {
  const auto read_into = [&](auto sink) {
    dataset.read_cells(field_->name(), rows, sink, ignore_filtered_rows(classes));
    return sink.take_array(field_->type());
  };
  switch (field_->type()->id()) {
    case arrow::Type::DATE32:
    case arrow::Type::TIME32:
      return read_into(KeySink<arrow::Int32Builder, int32_t>(classes, text_size));
    case arrow::Type::INT64:
    case arrow::Type::TIME64:
    case arrow::Type::TIMESTAMP:
      return read_into(KeySink<arrow::Int64Builder, int64_t>(classes, text_size));
    case arrow::Type::UINT64:
      return read_into(KeySink<arrow::UInt64Builder, uint64_t>(classes, text_size));
    case arrow::Type::DOUBLE:
      return read_into(KeySink<arrow::DoubleBuilder, double>(classes, text_size));
    case arrow::Type::BOOL:
      return read_into(KeySink<arrow::BooleanBuilder, bool>(classes, text_size));
    default:
      return read_into(KeySink<arrow::StringBuilder, std::string_view>(classes, text_size));
  }
}

}  // namespace exactsplit
