#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

// The seam between the rows that an exported query reads and the rules that decide them.
namespace exactsplit {

class SqlDialect;

// Rows in which each column has one type.
struct SqlSource {
  std::string relation;  // An operand of FROM.
  // The columns whose files store nanoseconds that `relation` truncates to microseconds.
  std::set<std::string> truncated_time_columns;
};

struct SqlInput {
  std::vector<SqlSource> sources;  // At least one. Their columns are matched by name.
  std::string check;               // Empty, or a condition that is true or raises an error.
  bool refuses_unknown_strata = false;
};

// Returns the input that reads the table or view `name`, whose dots separate the catalog, the schema and the table.
// Throws kRefused for an empty part.
SqlInput create_table_input(std::string_view name, const SqlDialect& dialect);

}  // namespace exactsplit
