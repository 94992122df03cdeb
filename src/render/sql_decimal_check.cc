#include "render/sql_decimal_check.h"

#include <fmt/ranges.h>

#include <ranges>

#include "render/sql_values.h"

namespace exactsplit {
namespace {

// DuckDB 1.5 reads such a decimal as a wrong DOUBLE, so only the file's schema shows it. The argument of query() is
// folded to a constant. It inspects the columns that each scan yields, in the scan's first file. A plan that cannot be
// serialized has no scans, and parquet_schema cannot open an encrypted file. A nested field may have a column's name.
// Only the unoptimized plan of ORDER BY with LIMIT can be serialized. Its scans yield all columns.
constexpr std::string_view kDecimalCheckFormat = R"((SELECT if(count(*) = 0, true, error(concat('column ', min(name),
    ' is a Parquet decimal with a precision over 38, which DuckDB misreads; use apply, or cast it to strings with pyarrow')))
  FROM query(list_reduce(list_transform(
    list_filter(json_extract(coalesce(json_extract(json_serialize_plan({column_query}, optimize := true), 'plans'),
        json_serialize_plan({column_query}, optimize := false)), '$..children[*]'),
      lambda scan: (scan ->> 'name') IN ('parquet_scan', 'read_parquet') AND json_exists(scan, '$.function_data.files[0]')
        AND json_type(scan, '$.function_data.parquet_options.encryption_config') = 'NULL'),
    lambda scan: printf(' UNION ALL SELECT name FROM parquet_schema(''%s'') WHERE name IN CAST(JSON ''%s'' AS VARCHAR[])
        GROUP BY name HAVING min(coalesce(precision, 0)) > 38',
      replace(scan ->> '$.function_data.files[0]', '''', ''''''),
      replace(to_json(list_transform(
        list_filter(scan ->> '$.column_indexes[*].index', lambda column_index, ordinal:
          json_array_length(scan, 'projection_ids') = 0 OR ordinal - 1 IN CAST(scan -> 'projection_ids' AS BIGINT[])),
        lambda column_index: json_extract_string(scan -> 'names', TRY_CAST(column_index AS INTEGER)))), '''', ''''''))),
    lambda prefix, suffix: prefix || suffix, 'SELECT '''' AS name WHERE false'))
  WHERE name COLLATE NOCASE IN ({column_names})))";

}  // namespace

std::string format_sql_decimal_check(std::string_view quoted_table, const std::set<std::string>& column_names) {
  const std::string column_query = fmt::format(
      "SELECT {} FROM {}", fmt::join(column_names | std::views::transform(quote_sql_identifier), ", "), quoted_table);
  return fmt::format(kDecimalCheckFormat, fmt::arg("column_query", format_sql_text(column_query)),
                     fmt::arg("column_names", fmt::join(column_names | std::views::transform(format_sql_text), ", ")));
}

}  // namespace exactsplit
