#include "render/sql_input.h"

#include <fmt/ranges.h>

#include <ranges>

#include "common/error.h"
#include "render/sql_dialect.h"

namespace exactsplit {

SqlInput create_table_input(std::string_view name, const SqlDialect& dialect) {
  std::vector<std::string> parts;
  for (const auto part : std::views::split(name, '.'))
    parts.push_back(dialect.quote_identifier({part.begin(), part.end()}));
  if (parts.empty()) throw_refused("cannot export SQL: the table name is empty");
  return {.sources = {{.relation = fmt::to_string(fmt::join(parts, "."))}},
          .check = std::string(dialect.syntax.session_check)};
}

}  // namespace exactsplit
