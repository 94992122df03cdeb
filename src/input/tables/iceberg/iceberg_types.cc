#include "input/tables/iceberg/iceberg_types.h"

#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>
#include <regex>
#include <string>
#include <utility>

#include "common/error.h"
#include "input/cells/date_text.h"
#include "input/cells/decimal.h"
#include "input/cells/uuid_text.h"
#include "input/cells/value_text.h"
#include "input/parquet/parquet_schema.h"
#include "input/tables/decimal_value.h"

namespace exactsplit {
namespace {

using nlohmann::json;
using Encoding = IcebergType::Encoding;

constexpr size_t kMaxDecimalTextSize = 80;

constexpr std::array<std::pair<std::string_view, IcebergType>, 15> kTypesByName = {{
    {"boolean", {ValueType::kBoolean}},
    {"int", {ValueType::kSigned}},
    {"long", {ValueType::kSigned}},
    {"float", {ValueType::kFloat, Encoding::kFloat32}},
    {"double", {ValueType::kFloat}},
    {"unknown", {ValueType::kFloat}},  // No file stores it, so it is null.
    {"date", {ValueType::kDate}},
    {"time", {ValueType::kTimeMicros}},
    {"timestamp", {ValueType::kLocalTimestampMicros}},
    {"timestamptz", {ValueType::kUtcTimestampMicros}},
    {"timestamp_ns", {ValueType::kLocalTimestampNanos}},
    {"timestamptz_ns", {ValueType::kUtcTimestampNanos}},
    {"string", {ValueType::kText}},
    {"uuid", {ValueType::kText, Encoding::kUuid}},
    {"binary", {ValueType::kText, Encoding::kBinary}},
}};

bool is_decimal(const IcebergType& type) {
  return type.value_type == ValueType::kDecimal || type.value_type == ValueType::kWholeDecimal;
}

std::optional<Bytes> parse_hex_bytes(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  Bytes bytes;
  for (size_t index = 0; index < text.size(); index += 2) {
    uint8_t byte = 0;
    const char* const end = text.data() + index + 2;
    if (std::from_chars(end - 2, end, byte, 16).ptr != end) return std::nullopt;
    bytes.push_back(static_cast<char>(byte));
  }
  return bytes;
}

// `value` is the 16 bytes of a UUID, or its text.
std::optional<TableValue> convert_uuid(std::string value) {
  if (value.size() != kUuidSize) {
    std::erase(value, '-');
    value = parse_hex_bytes(value).value_or("");
  }
  return value.size() == kUuidSize ? std::optional(format_uuid(value)) : std::nullopt;
}

std::optional<TableValue> convert_time(std::optional<Timestamp> nanoseconds, ValueType type) {
  const int64_t unit = get_nanoseconds_per_unit(type);
  if (!nanoseconds || unit == 0 || *nanoseconds % unit != 0) return std::nullopt;
  const Timestamp count = *nanoseconds / unit;
  return count < INT64_MIN || count > INT64_MAX ? std::nullopt : std::optional(static_cast<int64_t>(count));
}

std::optional<TableValue> convert_default_text(const std::string& text, const IcebergType& type) {
  if (type.encoding == Encoding::kUuid) return convert_uuid(text);
  if (type.encoding == Encoding::kBinary) return parse_hex_bytes(text);
  if (type.value_type == ValueType::kText) return text;
  if (type.value_type == ValueType::kFloat) return parse_number(text);  // JSON has no NaN and no infinity.
  if (is_decimal(type)) {
    static const std::regex pattern(R"(-?(0|[1-9]\d*)(\.\d+)?)");
    if (text.size() > kMaxDecimalTextSize) return std::nullopt;
    return std::regex_match(text, pattern) ? format_decimal_text(text) : parse_decimal(text, type.scale);
  }
  if (type.value_type == ValueType::kTimeMicros) {
    return convert_time(parse_timestamp("1970-01-01T" + text), ValueType::kLocalTimestampMicros);
  }
  return convert_time(parse_timestamp(text), type.value_type);
}

std::optional<TableValue> convert_avro_integer(int64_t value, std::string_view logical_type, ValueType type) {
  if (type == ValueType::kSigned || (type == ValueType::kTimeMicros && logical_type != "time-millis")) return value;
  ValueType stored_type = type;
  if (logical_type == "date") stored_type = ValueType::kDate;
  if (logical_type.ends_with("timestamp-millis")) stored_type = ValueType::kUtcTimestampMillis;
  if (logical_type.ends_with("timestamp-micros")) stored_type = ValueType::kUtcTimestampMicros;
  return convert_time(Timestamp{value} * get_nanoseconds_per_unit(stored_type), type);
}

std::optional<TableValue> convert_avro_bytes(ByteView bytes, const IcebergType& type) {
  if (type.encoding == Encoding::kUuid) return convert_uuid(std::string(bytes));
  if (type.value_type == ValueType::kText) return std::string(bytes);
  if (!is_decimal(type) || bytes.size() > kMaxDecimalTextSize) return std::nullopt;
  return format_scaled_decimal(format_unscaled_decimal(bytes), type.scale);
}

}  // namespace

IcebergType parse_iceberg_type(const json& type) {
  if (!type.is_string()) return {};
  const auto& name = type.get_ref<const std::string&>();
  for (const auto& [known_name, known_type] : kTypesByName) {
    if (name == known_name) return known_type;
  }
  if (name.starts_with("fixed[")) return {ValueType::kText, Encoding::kBinary};
  static const std::regex decimal_pattern(R"(decimal\( *\d\d? *, *(\d\d?) *\))");
  std::smatch match;
  if (name.size() > kMaxDecimalTextSize || !std::regex_match(name, match, decimal_pattern)) return {};
  const int32_t scale = std::stoi(match[1]);
  return {.value_type = scale == 0 ? ValueType::kWholeDecimal : ValueType::kDecimal, .scale = scale};
}

std::optional<TableValue> convert_default_value(const json& value, const IcebergType& type) {
  if (value.is_null() || type.value_type == ValueType::kUnsupported) return TableValue();
  if (value.is_boolean() && type.value_type == ValueType::kBoolean) return value.get<bool>();
  if (value.is_number_integer() && type.value_type == ValueType::kSigned) return value.get<int64_t>();
  if (value.is_number() && type.value_type == ValueType::kFloat) {
    return type.encoding == Encoding::kFloat32 ? double{value.get<float>()} : value.get<double>();
  }
  return value.is_string() ? convert_default_text(value.get<std::string>(), type) : std::nullopt;
}

TableValue convert_partition_value(const AvroValue& value, std::string_view avro_logical_type,
                                   const IcebergType& type) {
  if (std::holds_alternative<std::monostate>(value) || type.value_type == ValueType::kUnsupported) return {};
  std::optional<TableValue> converted;
  if (const auto* boolean = std::get_if<bool>(&value)) {
    if (type.value_type == ValueType::kBoolean) converted = *boolean;
  } else if (const auto* number = std::get_if<double>(&value)) {
    if (type.value_type == ValueType::kFloat) converted = *number;
  } else if (const auto* integer = std::get_if<int64_t>(&value)) {
    converted = convert_avro_integer(*integer, avro_logical_type, type.value_type);
  } else {
    converted = convert_avro_bytes(std::get<ByteView>(value), type);
  }
  if (!converted) throw_refused("a partition value does not have the type of its column");
  return *converted;
}

}  // namespace exactsplit
