#include "render/sql_scan_check.h"

#include <fmt/ranges.h>

#include <ranges>

#include "render/sql_values.h"

namespace exactsplit {
namespace {

// Only a file's footer shows what DuckDB 1.5 misreads. The argument of query() is folded to a constant. It inspects the
// columns that each scan yields. A plan that cannot be serialized has no scans, and the footer of an encrypted file
// cannot be read. Only the unoptimized plan of ORDER BY with LIMIT can be serialized. Its scans yield all columns.
// An optimized plan without keys, such as those of a join, yields only the sources of the policy's columns and of the
// view's filter, so their names do not matter. The projection map of a filter on a scan omits the columns that only
// the filter reads. A filter above a sample may be far from the scan, so that plan is checked by name. So is one with a
// long IN list, which becomes a join. The lambda of a scan must not read `plan`, which would be copied for each scan.
// With a GROUP BY for each of 200 scans, DuckDB can hang.
constexpr std::string_view kScanCheckFormat =
    R"((SELECT if(count(*) = 0, true, error(min(concat('column ', name, problem))))
  FROM query(list_transform([coalesce(json_extract(json_serialize_plan({column_query}, optimize := true), 'plans'),
      json_serialize_plan({column_query}, optimize := false))], lambda plan: printf(
    'SELECT name, problem, %s AS is_source FROM (%s) GROUP BY name, problem, file_name HAVING bool_or(is_misread)',
    CAST(json_type(plan) = 'ARRAY' AND list_has_all(
      ['LOGICAL_GET', 'LOGICAL_PROJECTION', 'LOGICAL_FILTER', 'LOGICAL_LIMIT', 'LOGICAL_UNION',
        if(list_contains(plan ->> '$..children[*].type', 'LOGICAL_FILTER'), '', 'LOGICAL_SAMPLE')],
      list_filter(plan ->> '$..children[*].type', lambda node_type: starts_with(node_type, 'LOGICAL_'))) AS VARCHAR),
    list_reduce(list_transform(list_transform([list_transform(
        list_filter(json_extract(plan, '$..children[*]'), lambda node: (node ->> 'type') = 'LOGICAL_FILTER'),
        lambda node: struct_pack(table_index := node ->> '$.children[0].table_index', ordinals := node -> 'projection_map'))],
      lambda filters: list_transform(
      list_filter(json_extract(plan, '$..children[*]'),
        lambda node: (node ->> 'name') IN ('parquet_scan', 'read_parquet') AND json_exists(node, '$.function_data.files[0]')
          AND json_type(node, '$.function_data.parquet_options.encryption_config') = 'NULL'),
      lambda node: struct_pack(files := node ->> '$.function_data.files[*]',
        has_partitions := (node ->> '$.function_data.parquet_options.file_options.hive_partitioning') = 'true',
        names := list_transform(
          list_reduce([node -> 'projection_ids'] || list_transform(
              list_filter(filters, lambda parent: parent['table_index'] = (node ->> 'table_index')), lambda parent: parent['ordinals']),
            lambda column_indices, ordinals: if(json_array_length(ordinals) > 0,
              to_json(list_transform(CAST(ordinals AS BIGINT[]), lambda ordinal: json_extract(column_indices, ordinal))), column_indices),
            to_json(node -> '$.column_indexes[*].index')) ->> '$[*]',
          lambda column_index: json_extract_string(node -> 'names', TRY_CAST(column_index AS INTEGER))))))[1],
      lambda scan: printf({decimal_query}, replace(scan['files'][1], '''', ''''''), replace(to_json(scan['names']), '''', ''''''))
        || list_transform([list_filter(scan['files'], lambda path: scan['has_partitions']
            AND list_has_any(regexp_extract_all(path, '([^/=]+)=[^/]*\+[^/]*/', 1), scan['names']))],
          lambda paths: if(len(paths) = 0, '', printf({partition_query},
            array_to_string(list_transform(paths, lambda path: '''' || replace(path, '''', '''''') || ''''), ', '),
            replace(to_json(scan['names']), '''', ''''''))))[1]),
      lambda prefix, suffix: prefix || suffix, 'SELECT '''' AS name, '''' AS problem, '''' AS file_name, true AS is_misread WHERE false')))[1])
  WHERE is_source OR name COLLATE NOCASE IN ({column_names})))";

// DuckDB reads such a decimal as a wrong DOUBLE. A nested field counts as the column of its name.
constexpr std::string_view kDecimalQueryFormat =
    " UNION ALL SELECT name, ' is a Parquet decimal with a precision over 38, which DuckDB misreads; use apply, or "
    "cast it to strings with pyarrow', file_name, coalesce(precision, 0) > 38 FROM parquet_schema('%s') "
    "WHERE name IN CAST(JSON '%s' AS VARCHAR[])";

// DuckDB reads an Iceberg directory, where a space is '+', instead of the stored cell. Statistics may be a prefix of
// that cell, or absent.
constexpr std::string_view kPartitionQueryFormat = R"(
    UNION ALL SELECT path_in_schema, concat(' cannot be compared, because DuckDB reads + for a space from the directory ',
      directory, '; read it with hive_partitioning=false'), file_name, true
    FROM parquet_metadata([%s]), unnest(string_split(file_name, '/')) AS directories (directory)
    WHERE path_in_schema IN CAST(JSON '%s' AS VARCHAR[]) AND type = 'BYTE_ARRAY' AND row_group_num_rows > 0
      AND contains(directory, '+') AND coalesce(contains(stats_min_value, ' '), true)
      AND starts_with(try(url_decode(replace(directory, '+', ' '))), concat(path_in_schema, '=', stats_min_value)))";

}  // namespace

std::string format_sql_scan_check(std::string_view quoted_table, const std::set<std::string>& column_names) {
  const std::string column_query = fmt::format(
      "SELECT {} FROM {}", fmt::join(column_names | std::views::transform(quote_sql_identifier), ", "), quoted_table);
  return fmt::format(kScanCheckFormat, fmt::arg("decimal_query", format_sql_text(kDecimalQueryFormat)),
                     fmt::arg("partition_query", format_sql_text(kPartitionQueryFormat)),
                     fmt::arg("column_query", format_sql_text(column_query)),
                     fmt::arg("column_names", fmt::join(column_names | std::views::transform(format_sql_text), ", ")));
}

}  // namespace exactsplit
