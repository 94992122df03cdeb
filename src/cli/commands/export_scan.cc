#include "cli/commands/export_scan.h"

#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <algorithm>
#include <ranges>

#include "cache/cache.h"
#include "cli/commands/export_watch.h"
#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/cells/column_sink.h"
#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "input/dataset.h"
#include "input/inspection/file_inspection.h"
#include "input/inventory/partition_columns.h"
#include "input/parquet/legacy_calendar.h"
#include "input/tables/table_root.h"
#include "model/constraint_settings.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr uint64_t kCacheBytes = uint64_t{1} << 30;
constexpr size_t kMaxScanCount = 64;  // Each scan repeats the conversions of all used columns.
constexpr std::string_view kTableRemedy = "create a view of those rows in DuckDB, and export with --table NAME";

enum class ColumnUse { kNumber, kCategory, kTextFilter, kDirectoryText };
using ColumnUses = std::set<std::pair<std::string, ColumnUse>>;

ColumnUses list_column_uses(const Policy& policy) {
  ColumnUses uses;
  for (const FilterCondition& condition : policy.settings.filter)
    uses.emplace(condition.column, condition.is_numeric ? ColumnUse::kNumber : ColumnUse::kTextFilter);
  if (policy.settings.treatment.strata) uses.emplace(*policy.settings.treatment.strata, ColumnUse::kCategory);
  for (const CutoffSettings& cutoff : policy.settings.cutoffs) uses.emplace(cutoff.score, ColumnUse::kNumber);
  if (const auto score = get_constraint_score(policy.settings)) uses.emplace(*score, ColumnUse::kNumber);
  for (const PolicyNode& node : policy.nodes) {
    if (node.split) uses.emplace(node.split->feature, node.split->category ? ColumnUse::kCategory : ColumnUse::kNumber);
  }
  return uses;
}

// Accepts the types that a use accepts, and keeps only the text of a partition directory.
class ProbeSink final : public ColumnSink {
 public:
  explicit ProbeSink(ColumnUse use) : use_(use) {}

  [[nodiscard]] const std::string& get_text() const { return text_; }

  [[nodiscard]] bool is_numeric() const override { return use_ == ColumnUse::kNumber; }
  [[nodiscard]] bool accepts_timestamps() const override { return use_ == ColumnUse::kTextFilter; }
  // This bypasses a declared type, which the query applies itself.
  [[nodiscard]] bool needs_stored_integers() const override { return use_ == ColumnUse::kDirectoryText; }
  void append_numbers(NumericBatch /*values*/) override {}
  void set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) override {
    if (texts.size() == 1) text_ = texts.front();
  }
  void append_indices(std::span<const uint32_t> /*indices*/) override {}

 private:
  ColumnUse use_;
  std::string text_;
};

TemporalKind get_temporal_kind(const parquet::ColumnDescriptor& column) {
  if (column.physical_type() == parquet::Type::INT96) return TemporalKind::kInt96;
  if (column.logical_type()->is_timestamp()) return TemporalKind::kTimestamp;
  return column.logical_type()->is_date() ? TemporalKind::kDate : TemporalKind::kNone;
}

struct InspectedFile {
  ScanLayout layout;
  ScannedFile file;
  std::set<std::string> omitted_columns;
};

class FileProbe {
 public:
  FileProbe(const Dataset& dataset, const ColumnUses& uses, const std::set<std::string>& used_columns, RowRange rows)
      : dataset_(dataset), uses_(uses), used_columns_(used_columns), rows_(rows) {}

  InspectedFile inspect_file() && {
    const std::vector<PartitionColumn> partitions = parse_partition_columns(result_.file.path);
    add_stored_columns();
    for (const auto& [name, use] : uses_) {
      // A job compares all cells of such a column with its directory.
      const bool is_partition = std::ranges::count(partitions, name, &PartitionColumn::name) > 0;
      // The query itself fails for an invalid cell, unless the filter removes its row.
      const RowPredicate is_ignored = [&](uint64_t /*offset*/) { return is_partition || stored_names_.contains(name); };
      ProbeSink sink(use);
      dataset_.read_cells(name, is_partition ? rows_ : RowRange{rows_.begin, rows_.begin + 1}, sink, is_ignored);
      check_truncation(name, use);
    }
    for (const PartitionColumn& partition : partitions) {
      check_name(partition.name);
      if (result_.layout.fields.contains(partition.name) && is_valid_utf8(partition.text)) {
        result_.file.stored_partitions.push_back(
            {partition.name, partition.text, parse_number(partition.text), parse_timestamp(partition.text)});
      }
      if (std::ranges::count(partitions, partition.name, &PartitionColumn::name) == 1) add_directory_column(partition);
    }
    return std::move(result_);
  }

 private:
  void check_name(const std::string& name) const {
    for (const std::string& used_name : used_columns_) {
      if (name.size() != used_name.size() || name == used_name) continue;
      if (convert_to_lower_case(name) != convert_to_lower_case(used_name)) continue;
      throw_refused(
          "cannot export SQL for file {}: the columns {} and {} differ only in case; rename one, or use apply",
          quote_text(result_.file.path), quote_text(used_name), quote_text(name));
    }
  }

  // Categories and missing values are tested for equality, which truncated times cannot prove.
  void check_truncation(const std::string& name, ColumnUse use) const {
    const auto field = result_.layout.fields.find(name);
    if (field == result_.layout.fields.end() || !field->second.is_truncated) return;
    const CellRules rules = dataset_.get_cell_rules(name);
    const auto is_time = [&](const std::string& text) {
      return parse_declared_date(text, rules.type) || parse_sortable_timestamp(text);
    };
    if (use == ColumnUse::kTextFilter && std::ranges::none_of(rules.missing_texts, is_time)) return;
    throw_refused(
        "cannot export SQL for file {}: column {} may have nanoseconds, which DuckDB discards, but is a category or "
        "has missing_values; use apply, or store it in microseconds",
        quote_text(result_.file.path), quote_text(name));
  }

  [[nodiscard]] std::optional<int64_t> find_calendar_start(TemporalKind kind) const {
    constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;
    constexpr int64_t kGregorianStart = -141'427 * kMicrosecondsPerDay;
    constexpr int64_t kYear1900 = -25'567 * kMicrosecondsPerDay;
    if (calendar_.has_dates && kind == TemporalKind::kDate) return kGregorianStart;
    const bool is_legacy = (calendar_.has_timestamps && kind == TemporalKind::kTimestamp) ||
                           (calendar_.has_int96 && kind == TemporalKind::kInt96);
    return is_legacy ? std::optional(kYear1900) : std::nullopt;
  }

  void add_stored_columns() {
    parquet::ReaderProperties properties;
    properties.set_thrift_container_size_limit(INT32_MAX);
    properties.set_thrift_string_size_limit(INT32_MAX);
    const auto metadata = parquet::ParquetFileReader::OpenFile(result_.file.path, false, properties)->metadata();
    if (const auto& pairs = metadata->key_value_metadata()) {
      for (int64_t index = 0; index < pairs->size(); ++index)
        calendar_.add_metadata(pairs->key(index), pairs->value(index));
    }
    const parquet::SchemaDescriptor& schema = *metadata->schema();
    for (int index = 0; index < schema.num_columns(); ++index) {
      const std::string& name = schema.GetColumnRoot(index)->name();
      if (stored_names_.insert(name).second) check_name(name);
      add_stored_column(name, *schema.Column(index));
    }
  }

  void add_stored_column(const std::string& name, const parquet::ColumnDescriptor& column) {
    const parquet::LogicalType& type = *column.logical_type();
    const bool is_misread = type.is_decimal() && column.type_precision() > kMaxSqlDecimalPrecision;
    if (!used_columns_.contains(name)) {
      if (is_misread) result_.omitted_columns.insert(name);
      return;
    }
    if (is_misread) {
      throw_refused(
          "cannot export SQL for file {}: column {} is a decimal with precision={}, and DuckDB misreads those over {}; "
          "use apply, or store the column as strings",
          quote_text(result_.file.path), quote_text(name), column.type_precision(), kMaxSqlDecimalPrecision);
    }
    const auto* timestamp = dynamic_cast<const parquet::TimestampLogicalType*>(&type);
    const bool has_zoned_nanoseconds = timestamp != nullptr && timestamp->is_adjusted_to_utc() &&
                                       timestamp->time_unit() == parquet::LogicalType::TimeUnit::NANOS;
    const TemporalKind kind = get_temporal_kind(column);
    result_.layout.fields[name] = {parquet::TypeToString(column.physical_type()), type.ToString(), kind,
                                   has_zoned_nanoseconds || kind == TemporalKind::kInt96, find_calendar_start(kind)};
  }

  void add_directory_column(const PartitionColumn& partition) {
    const std::string& name = partition.name;
    if (stored_names_.contains(name) || !is_valid_utf8(name) || name.find('\0') != std::string::npos) return;
    ProbeSink sink(ColumnUse::kDirectoryText);
    dataset_.read_cells(name, {rows_.begin, rows_.begin + 1}, sink);
    const bool is_used = used_columns_.contains(name);
    // Nothing has ruled out that an unused 1.10 is a version, so it keeps its spelling.
    const std::string& text = is_used || sink.get_text().empty() ? sink.get_text() : partition.text;
    if (!is_valid_utf8(text)) {
      if (!is_used) return;
      throw_refused("cannot export SQL for file {}: the value of the partition {} is not UTF-8; rename the directory",
                    quote_text(result_.file.path), quote_text(name));
    }
    result_.layout.directory_columns.push_back(name);
    result_.file.directory_texts.push_back(text);
  }

  const Dataset& dataset_;
  const ColumnUses& uses_;
  const std::set<std::string>& used_columns_;
  RowRange rows_;
  InspectedFile result_{.file = {.path = dataset_.locate_row(rows_.begin).uri}};
  std::set<std::string> stored_names_;
  LegacyCalendar calendar_;
};

Inventory build_parquet_inventory(const JobInput& input, TaskRunner& task_runner) {
  Inventory inventory;
  try {
    inventory = build_inventory(input, {}, task_runner);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    throw_refused("{}\n--input takes plain Parquet files; for a table format, {}", error.what(), kTableRemedy);
  }
  for (const InputFile& file : inventory.files) {
    if (!file.csv || file.row_count == 0) continue;
    throw_refused(
        "cannot export SQL for file {}: it is CSV, expected Parquet; with read_csv(..., all_varchar=true), {}",
        quote_text(file.uri), kTableRemedy);
  }
  return inventory;
}

}  // namespace

ParquetScanPlan plan_parquet_scan(const Policy& policy, const Job& job) {
  ParquetScanPlan plan;
  for (const std::string& path : job.input.paths) {
    if (is_uri(path))
      throw_refused("cannot export SQL for --input {}: expected a file-system path; {}", quote_text(path),
                    kTableRemedy);
    if (find_table_format({}, path)) {
      throw_refused("cannot export SQL for --input {}: it is a table, whose files are not its rows; {}",
                    quote_text(path), kTableRemedy);
    }
  }
  // A file that is added between this and the inventory makes the query fail.
  watch_input_paths(job.input.paths, plan);
  IoTaskRunner task_runner;
  const auto inventory = std::make_shared<const Inventory>(build_parquet_inventory(job.input, task_runner));
  for (const InputFile& file : inventory->files) {
    if (file.row_count > 0) continue;
    plan.empty_paths.push_back(file.uri);
    plan.empty_size_bytes += file.size_bytes;
  }
  const ColumnUses uses = list_column_uses(policy);
  for (const std::string& name : std::views::keys(uses)) plan.used_columns.insert(name);
  Cache cache({.memory_bytes = kCacheBytes});
  JobCache job_cache(cache);
  TaskRunner serial_runner;
  const Dataset dataset(inventory, job, {}, job_cache, serial_runner, &policy.settings);
  for (const RowRange rows : dataset.list_file_rows()) {
    InspectedFile inspected = FileProbe(dataset, uses, plan.used_columns, rows).inspect_file();
    plan.omitted_columns.merge(inspected.omitted_columns);
    plan.scans[inspected.layout].push_back(std::move(inspected.file));
    if (plan.scans.size() > kMaxScanCount) {
      throw_refused(
          "cannot export SQL: the files store the policy's columns in more than {} combinations of types; use apply",
          kMaxScanCount);
    }
  }
  return plan;
}

}  // namespace exactsplit
