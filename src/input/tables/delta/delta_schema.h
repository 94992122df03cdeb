#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "input/inventory/table_schema.h"

// The `protocol` and `metaData` actions of a Delta log. Performs no I/O. Throws kRefused for invalid values.
namespace exactsplit {

struct DeltaPartitionColumn {
  uint32_t column_index = 0;
  std::string physical_name;
  std::string type_name;  // As in the schema, such as "decimal(10,2)".
};

struct DeltaSchema {
  std::vector<TableColumn> columns;
  std::vector<DeltaPartitionColumn> partition_columns;
  bool allows_deletion_vectors = false;
  bool publishes_iceberg_metadata = false;
};

// Also throws for an unsupported reader version or feature, by name.
DeltaSchema parse_delta_schema(const nlohmann::json& protocol, const nlohmann::json& metadata);

// The empty `text` is null. A `timestamp` without an offset is in its writer's unknown time zone, and stays text.
TableValue parse_partition_value(const DeltaSchema& schema, const DeltaPartitionColumn& column,
                                 const std::string& text);

}  // namespace exactsplit
