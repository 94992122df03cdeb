#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string_view>

#include "input/inventory/table_schema.h"
#include "input/tables/iceberg/avro_schema.h"

// Iceberg's types, and its two encodings of single values. The functions throw kRefused for an invalid argument.
namespace exactsplit {

struct IcebergType {
  // Distinguishes the types that share a ValueType but not an encoding.
  enum class Encoding : uint8_t { kDefault, kFloat32, kUuid, kBinary };

  ValueType value_type = ValueType::kUnsupported;
  Encoding encoding = Encoding::kDefault;
  int32_t scale = 0;
};

// A nested or unknown type becomes kUnsupported, all of whose values convert to null.
IcebergType parse_iceberg_type(const nlohmann::json& type);

// Converts a field's initial-default. Returns nothing if it is no value of `type`.
std::optional<TableValue> convert_default_value(const nlohmann::json& value, const IcebergType& type);

// Converts an identity partition's value, which may have been written before a promotion to `type`.
TableValue convert_partition_value(const AvroValue& value, std::string_view avro_logical_type, const IcebergType& type);

}  // namespace exactsplit
