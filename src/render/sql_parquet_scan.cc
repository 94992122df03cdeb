#include "render/sql_parquet_scan.h"

#include <fmt/ranges.h>

#include <array>
#include <ranges>

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/text.h"
#include "render/sql_dates.h"
#include "render/sql_values.h"

// Paths and names are compared as BLOBs, to which the session's collation does not apply.
namespace exactsplit {
namespace {

// With hive_partitioning, DuckDB would replace a stored column by a directory's value, and type directories by its own
// rules. union_by_name affects only unused columns.
constexpr std::string_view kScanFormat = R"((
      SELECT COLUMNS(lambda name: encode(name) NOT IN ({omitted_names})) FROM read_parquet([
        {patterns}
      ], hive_partitioning = false, union_by_name = true, filename = 'exactsplit_file'){directories}
    ))";

constexpr std::string_view kDirectoriesFormat = R"( LEFT JOIN (VALUES
        {rows}
      ) AS directories (exactsplit_path, {names}) ON encode(exactsplit_file) = encode(exactsplit_path))";

constexpr std::string_view kCalendarCheckFormat = R"((SELECT * REPLACE (if(epoch_us({column}) < {min_microseconds},
      error(concat('column ', {name}, ' has the value "', {column}, '" in a legacy calendar, which DuckDB misreads; use apply')),
      {column}) AS {column}) FROM {relation}))";

// parquet_schema lists each file's tree in preorder. A column begins where the balance of the children that were
// announced and listed reaches a new minimum.
constexpr std::string_view kSchemaProblemFormat = R"((
    WITH elements AS (
      SELECT *, coalesce(sum(coalesce(num_children, 0) - 1) OVER earlier, 0) AS balance
      FROM parquet_schema([
        {patterns}
      ]) WHERE column_id > 0
      WINDOW earlier AS (PARTITION BY encode(file_name) ORDER BY column_id ASC ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW)
    ), fields AS (
      SELECT *, min(balance) OVER (PARTITION BY encode(file_name) ORDER BY column_id ASC) AS column_key FROM elements
    ), file_columns AS (
      SELECT any_value(file_name) AS path, arg_min(name, column_id) AS column_name, any_value(duckdb_type) AS read_type,
        if(count(*) = 1, any_value(concat(type, if(repetition_type = 'REPEATED', '[]', ''),
          if(duckdb_type = 'DATE', ' date', if(starts_with(duckdb_type, 'TIMESTAMP'), ' timestamp', '')), if(type = 'INT96'
          OR duckdb_type = 'TIMESTAMP WITH TIME ZONE' AND contains(logical_type, 'NanoSeconds'), ' truncated', ''))), '') AS stored_type,
        max(coalesce(precision, 0)) > {max_precision} AS is_misread,
        list_contains([{folded_names}], encode(translate(column_name, 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz'))) AS is_used
      FROM fields GROUP BY encode(file_name), column_key
    ), files AS (
      SELECT any_value(path) AS path,
        coalesce(list(encode(concat(column_name, ' ', stored_type)) ORDER BY encode(column_name) ASC) FILTER (is_used), []) AS layout,
        list(read_type ORDER BY encode(column_name) ASC) FILTER (is_used) AS read_types,
        min(column_name) FILTER (is_misread AND encode(column_name) NOT IN ({omitted_names})) AS misread_name
      FROM file_columns GROUP BY encode(file_columns.path)
    )
    SELECT concat('file ', path, if(misread_name IS NULL, ' has other columns or types than at the export',
      concat(' has a decimal with a precision over {max_precision} in column ', misread_name, ', which DuckDB misreads'))) AS problem
    FROM files QUALIFY misread_name IS NOT NULL OR layout != [{layout}] OR read_types != first(read_types) OVER (ORDER BY path)
  ))";

// Follows PartitionCheckSink. It reads all rows, because a job may skip a file by its directory.
constexpr std::string_view kPartitionProblemFormat = R"((
    SELECT concat('column ', {name}, ' of file ', path, ' differs from the value of its partition directory') AS problem
    FROM (
      SELECT *, if(typeof(cell) = 'BLOB', decode(TRY_CAST(cell AS BLOB)), CAST(cell AS VARCHAR) COLLATE "binary") AS raw_text,
        trim(raw_text, ' ' || chr(9)) AS cell_text, {number} AS cell_number
      FROM (
        SELECT any_value(exactsplit_file) AS path, any_value({column}) AS cell FROM read_parquet([
          {patterns}
        ], hive_partitioning = false, union_by_name = true, filename = 'exactsplit_file')
        GROUP BY encode(exactsplit_file), encode(CAST({column} AS VARCHAR))
      ) AS source
    ) JOIN (VALUES
        {rows}
    ) AS directories (directory_path, directory_text, directory_number, directory_time) ON encode(path) = encode(directory_path)
    WHERE (regexp_full_match(raw_text, replace(regexp_escape(directory_text), '\+', '[+ ]'))
      OR regexp_full_match(cell_text, replace(regexp_escape(trim(directory_text, ' ' || chr(9))), '\+', '[+ ]'))
      OR if(isnan(directory_number), cell_number IS NULL, cell_number = directory_number
        OR typeof(cell) = 'FLOAT' AND cell_number = TRY_CAST(directory_number AS FLOAT))
      OR {time} = directory_time) IS NOT TRUE
  ))";

constexpr std::string_view kCalendarProblemFormat = R"((
    SELECT concat('file ', file_name, ' has a legacy calendar, unlike at the export') AS problem FROM parquet_kv_metadata([
        {patterns}
      ]) WHERE {is_legacy}
  ))";

// These follow LegacyCalendar::add_metadata, by TemporalKind.
constexpr std::array<std::string_view, 4> kLegacyCalendarTests = {
    "",
    "key = 'org.apache.spark.legacyDateTime' OR key = 'org.apache.spark.version' AND value < '3.0.0' "
    "OR key = 'writer.date.proleptic' AND value = 'false'",
    "key = 'org.apache.spark.legacyDateTime' OR key = 'org.apache.spark.version' AND value < '3.0.0'",
    "key = 'org.apache.spark.legacyINT96' OR key = 'org.apache.spark.version' AND value < '3.1.0'"};
constexpr std::array<std::string_view, 4> kTemporalSuffixes = {"", " date", " timestamp", " timestamp"};

constexpr std::string_view kGlobFormat = R"(
      SELECT file FROM glob([
        {patterns}
      ]) WHERE regexp_matches(file, {regex}))";

// A listing may select or refuse a hidden file, so only writers' markers, checksums and summaries may be added.
constexpr std::string_view kAddedFileProblemFormat = R"((
    SELECT concat('file ', file, ' was added after the export') AS problem FROM ({globs})
    WHERE NOT regexp_matches(file, '/(_SUCCESS|_(common_)?metadata|\.DS_Store|\._[^/]*|\.[^/]*\.crc)$')
      AND encode(file) NOT IN (SELECT encode(unnest([
        {paths}
      ])))
  ))";

constexpr std::string_view kEmptyFileProblemFormat = R"((
    SELECT 'a file that had no rows at the export has changed' AS problem FROM read_blob([
        {patterns}
      ]) HAVING sum(size) != {size_bytes}
  ))";

constexpr std::string_view kCheckFormat = R"((
  SELECT if(count(*) = 0, true, error(concat(min(problem), '; export the query again'))) FROM ({})))";

std::string format_lines(const auto& values, auto format_value) {
  return fmt::to_string(fmt::join(values | std::views::transform(format_value), ",\n        "));
}

std::string format_path_pattern(const std::string& path) { return format_sql_text(escape_glob_pattern(path)); }

std::string format_blobs(const auto& texts) {
  const auto format_blob = [](const std::string& text) { return fmt::format("encode({})", format_sql_text(text)); };
  return fmt::to_string(fmt::join(texts | std::views::transform(format_blob), ", "));
}

std::string format_directory_row(const ScannedFile& file) {
  std::string row = "(" + format_sql_text(file.path);
  for (const std::string& text : file.directory_texts)
    row += ", " + (text.empty() ? "CAST(NULL AS VARCHAR)" : format_sql_text(text));
  return row + ")";
}

std::string format_directories(const ScanLayout& layout, const std::vector<ScannedFile>& files) {
  if (layout.directory_columns.empty()) return "";
  return fmt::format(
      kDirectoriesFormat, fmt::arg("rows", format_lines(files, format_directory_row)),
      fmt::arg("names", fmt::join(layout.directory_columns | std::views::transform(quote_sql_identifier), ", ")));
}

// `files` have one layout.
void add_partition_problems(const std::vector<ScannedFile>& files, std::vector<std::string>& problems) {
  std::map<std::string, std::set<std::string>> paths_by_column;
  std::map<std::string, std::vector<std::string>> rows_by_column;
  for (const ScannedFile& file : files) {
    for (const auto& [column, text, number, time] : file.stored_partitions) {
      paths_by_column[column].insert(file.path);
      rows_by_column[column].push_back(fmt::format(
          "({}, {}, CAST({} AS DOUBLE), {})", format_sql_text(file.path), format_sql_text(text),
          number ? fmt::format("'{}'", *number) : "NULL", time ? format_sql_time(*time) : "CAST(NULL AS HUGEINT)"));
    }
  }
  for (const auto& [column, paths] : paths_by_column) {
    problems.push_back(fmt::format(kPartitionProblemFormat, fmt::arg("name", format_sql_text(column)),
                                   fmt::arg("column", quote_sql_identifier(column)),
                                   fmt::arg("number", format_sql_number_or_nan("cell", {})),
                                   fmt::arg("time", format_sql_sortable_time("cell", "cell_text")),
                                   fmt::arg("patterns", format_lines(paths, format_path_pattern)),
                                   fmt::arg("rows", fmt::join(rows_by_column.at(column), ",\n        "))));
  }
}

void add_calendar_problem(const ScanLayout& layout, std::string_view patterns, std::vector<std::string>& problems) {
  std::set<std::string_view> tests;
  for (const ScannedField& field : std::views::values(layout.fields)) {
    if (field.temporal_kind != TemporalKind::kNone && !field.min_microseconds)
      tests.insert(kLegacyCalendarTests.at(static_cast<size_t>(field.temporal_kind)));
  }
  if (tests.empty()) return;
  problems.push_back(fmt::format(kCalendarProblemFormat, fmt::arg("patterns", patterns),
                                 fmt::arg("is_legacy", fmt::join(tests, "\n      OR "))));
}

}  // namespace

void check_glob_pattern(std::string_view pattern) {
  if (pattern.find('\\') == std::string_view::npos) return;
  throw_refused("cannot export SQL for the path {}: DuckDB takes a backslash in a pattern for a separator; rename it",
                quote_text(pattern));
}

std::string escape_glob_pattern(std::string_view path) {
  std::string pattern;
  for (const char character : path) {
    const bool is_wildcard = character == '*' || character == '?' || character == '[';
    pattern += is_wildcard ? fmt::format("[{}]", character) : std::string(1, character);
  }
  if (pattern != path) check_glob_pattern(pattern);
  return pattern;
}

SqlInput create_parquet_input(const ParquetScanPlan& plan) {
  std::set<std::string> omitted_columns = plan.omitted_columns;
  omitted_columns.insert({"exactsplit_file", "exactsplit_path"});
  const std::string omitted_names = format_blobs(omitted_columns);
  const std::string folded_names = format_blobs(
      plan.used_columns | std::views::transform([](const std::string& name) { return convert_to_lower_case(name); }));
  SqlInput input{.refuses_unknown_strata = true};
  std::vector<std::string> problems;
  for (const auto& [layout, files] : plan.scans) {
    const std::string patterns = format_lines(files | std::views::transform(&ScannedFile::path), format_path_pattern);
    SqlSource source{.relation = fmt::format(kScanFormat, fmt::arg("omitted_names", omitted_names),
                                             fmt::arg("patterns", patterns),
                                             fmt::arg("directories", format_directories(layout, files)))};
    std::vector<std::string> fields;
    for (const auto& [name, field] : layout.fields) {
      fields.push_back(fmt::format("{} {}{}{}", name, field.physical_type,
                                   kTemporalSuffixes.at(static_cast<size_t>(field.temporal_kind)),
                                   field.is_truncated ? " truncated" : ""));
      if (field.is_truncated) source.truncated_time_columns.insert(name);
      if (!field.min_microseconds) continue;
      source.relation = fmt::format(
          kCalendarCheckFormat, fmt::arg("column", quote_sql_identifier(name)), fmt::arg("name", format_sql_text(name)),
          fmt::arg("min_microseconds", *field.min_microseconds), fmt::arg("relation", source.relation));
    }
    input.sources.push_back(std::move(source));
    problems.push_back(fmt::format(kSchemaProblemFormat, fmt::arg("patterns", patterns),
                                   fmt::arg("max_precision", kMaxSqlDecimalPrecision),
                                   fmt::arg("folded_names", folded_names), fmt::arg("omitted_names", omitted_names),
                                   fmt::arg("layout", format_blobs(fields))));
    add_partition_problems(files, problems);
    add_calendar_problem(layout, patterns, problems);
  }
  if (!plan.watched_patterns.empty()) {
    std::vector<std::string> globs;
    globs.reserve(plan.watched_patterns.size());
    for (const auto& [regex, patterns] : plan.watched_patterns) {
      globs.push_back(fmt::format(kGlobFormat, fmt::arg("patterns", format_lines(patterns, format_sql_text)),
                                  fmt::arg("regex", format_sql_text(regex))));
    }
    problems.push_back(fmt::format(kAddedFileProblemFormat, fmt::arg("globs", fmt::join(globs, " UNION ALL")),
                                   fmt::arg("paths", format_lines(plan.known_paths, format_sql_text))));
  }
  if (!plan.empty_paths.empty()) {
    problems.push_back(fmt::format(kEmptyFileProblemFormat,
                                   fmt::arg("patterns", format_lines(plan.empty_paths, format_path_pattern)),
                                   fmt::arg("size_bytes", plan.empty_size_bytes)));
  }
  input.check = fmt::format(kCheckFormat, fmt::join(problems, " UNION ALL "));
  return input;
}

}  // namespace exactsplit
