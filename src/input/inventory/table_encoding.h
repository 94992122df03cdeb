#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>
#include <vector>

#include "input/inventory/table_schema.h"

// The permanent JSON of a table in an inventory (docs/inventories.md). Decoding throws kRefused.
namespace exactsplit {

class JsonField;

// Returns a name such as "date" or "utc_timestamp_us".
std::string_view get_type_name(ValueType type);

nlohmann::json encode_table_constants(const std::vector<TableConstant>& constants);
std::vector<TableConstant> decode_table_constants(const JsonField& field);

nlohmann::json encode_table_description(const TableDescription& table);
TableDescription decode_table_description(const JsonField& field);

}  // namespace exactsplit
