#include "input/dataset.h"

#include <fmt/compile.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>
#include <set>
#include <shared_mutex>
#include <unordered_map>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "input/cells/filtered_rows.h"
#include "input/cells/missing_numbers.h"
#include "input/cells/partition_check.h"
#include "input/cells/typed_sink.h"
#include "input/column_resolver.h"
#include "input/csv/csv_source.h"
#include "input/inspection/file_inspection.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/partition_columns.h"
#include "input/inventory/pinned_files.h"
#include "input/inventory/table_encoding.h"
#include "input/io/cache_generation.h"
#include "input/parquet/parquet_column.h"
#include "input/parquet/parquet_source.h"
#include "input/parquet/table_columns.h"
#include "input/paths/file_uri.h"
#include "input/stripe_map.h"
#include "input/synthetic/synthetic_source.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

// Bounds the memory of a worker with very many shards, which then hashes their files' identities again.
constexpr size_t kMaxIdentityCount = 4096;

// Begins every RowIdentity, and so is part of the key of all that outlives a worker: blocks, orders, anchors, column
// sums and the objects of `prepare --output`. Change it when an earlier release may have stored wrong data.
constexpr std::string_view kRowIdentityFormat = "rows 2\n";

// By name: the remedy if a file lacks a column whose missing cells are refused, so that it cannot be optional.
using ColumnRemedies = std::map<std::string, std::string_view>;

ColumnRemedies list_required_columns(const Settings& settings) {
  ColumnRemedies remedies;
  for (const auto& name :
       {std::optional(settings.label.column), settings.treatment.column, settings.treatment.subject_column,
        settings.sums ? settings.sums->propensity_column : std::nullopt,
        settings.constraints ? settings.constraints->rate_column : std::nullopt}) {
    if (name) remedies[*name] = "add the column, because every counted row needs its value";
  }
  if (settings.sums && settings.sums->weight_column)
    remedies[*settings.sums->weight_column] = "add this weight column, with 1 in the rows that were not sampled";
  return remedies;
}

[[noreturn]] void throw_missing_column(const Inventory& inventory, const InputFile& file,
                                       const std::string& column_name, const ColumnRemedies& remedies) {
  if (inventory.table) {
    throw_invalid_input(
        "cannot read file {}: column {} is missing from the schema of its table at {}; names are case-sensitive",
        quote_text(file.uri), quote_text(column_name), encode_snapshot_selector(inventory.table->snapshot).dump());
  }
  std::string detail;
  if (file.csv) {
    detail = fmt::format(" from the header at byte_offset={} with delimiter {}", file.csv->header_offset,
                         quote_text({&file.csv->dialect.delimiter, 1}));
    detail += " (see input.csv.header_line and input.csv.delimiter)";
  }
  const auto remedy = remedies.find(column_name);
  throw_invalid_input("cannot read file {}: column {} is missing{}; names are case-sensitive; {}", quote_text(file.uri),
                      quote_text(column_name), detail,
                      remedy != remedies.end()
                          ? remedy->second
                          : "to read it as missing in the files that lack it, add it to input.optional_columns");
}

bool is_each_ignored(const RowPredicate& is_ignored, Range offsets) {
  return is_ignored && std::ranges::all_of(std::views::iota(offsets.begin, offsets.end), std::cref(is_ignored));
}

// The directories of a table's files supply no columns.
const Inventory& select_partitioned_files(const std::shared_ptr<const Inventory>& inventory) {
  static const Inventory empty_inventory;
  return inventory->table ? empty_inventory : *inventory;
}

// Returns a digest of how the table's columns are read, which is equal in the snapshots that share them.
std::string compute_schema_digest(const Inventory& inventory) {
  if (!inventory.table) return "";
  nlohmann::json table = encode_table_description(*inventory.table);
  table.erase("snapshot");
  return compute_sha256(encode_canonical_json(table));
}

uint64_t compute_file_checksum(const InputFile& file) {
  return compute_checksum(file.uri, compute_checksum(file.version));
}

std::shared_ptr<const Inventory> remove_pruned_files(const std::shared_ptr<const Inventory>& inventory,
                                                     const std::vector<bool>& is_pruned) {
  if (is_pruned.empty()) return inventory;
  auto remainder = std::make_shared<Inventory>(Inventory{.digest = inventory->digest,
                                                         .reader_version = inventory->reader_version,
                                                         .column_order = inventory->column_order,
                                                         .selection = inventory->selection,
                                                         .table = inventory->table});
  for (size_t index = 0; index < is_pruned.size(); ++index) {
    if (!is_pruned[index]) remainder->row_count += remainder->files.emplace_back(inventory->files.at(index)).row_count;
  }
  return remainder;
}

std::string compute_numbering_digest(const Inventory& inventory, const std::vector<bool>& is_pruned) {
  if (is_pruned.empty()) return inventory.digest;
  return compute_sha256(inventory.digest + std::string(is_pruned.begin(), is_pruned.end()));
}

// In Iceberg a stored column precedes its partition value, which writers may round.
bool is_constant_exact(TableFormat format, ValueType type) {
  return format == TableFormat::kDelta || (type != ValueType::kFloat && type != ValueType::kDecimal);
}

}  // namespace

class Dataset::Implementation {
 public:
  Implementation(const std::shared_ptr<const Inventory>& inventory, const std::vector<bool>& is_pruned, const Job& job,
                 InputStorage storage, JobCache& cache, TaskRunner& task_runner, const Settings& settings)
      : inventory_(remove_pruned_files(inventory, is_pruned)),
        pruned_row_count_(inventory->row_count - inventory_->row_count),
        numbering_digest_(compute_numbering_digest(*inventory, is_pruned)),
        task_runner_(task_runner),
        csv_options_(job.input.csv),
        uses_offset_indices_(!job.input.is_unchecked_replay()),
        storage_(std::move(storage)),
        files_(*inventory_, storage_),
        pipeline_(cache),
        parquet_source_(files_, pipeline_, cache, task_runner, !job.input.is_unchecked_replay()),
        csv_source_(files_, pipeline_, job, settings, cache, task_runner),
        synthetic_source_(*inventory_, cache),
        partition_values_(select_partitioned_files(inventory), job.input.text_partitions, job.input.typed_partitions),
        column_order_(inventory_->column_order),
        input_columns_{.reader_version = inventory_->reader_version,
                       .number_format = csv_options_.syntax.number_format,
                       .optional_names = {job.input.optional_columns.begin(), job.input.optional_columns.end()},
                       .ambiguous_directory_texts = partition_values_.list_ambiguous_texts()},
        schema_digest_(compute_schema_digest(*inventory_)),
        ignores_uncounted_files_(reader_rules::kUncountedAbsentColumns.applies_to(inventory_->reader_version)) {
    csv_options_.reader_version = inventory_->reader_version;
    required_columns_ = list_required_columns(settings);
    for (const JobColumn& column : job.columns) {
      if (column.kind == ColumnKind::kCategorical) input_columns_.categorical_names.insert(column.name);
    }
    for (const FilterCondition& condition : job.settings.filter) input_columns_.filter_names.insert(condition.column);
    for (const TableColumn& column : inventory_->table ? inventory_->table->columns : std::span<const TableColumn>()) {
      if (get_nanoseconds_per_unit(column.type) > 0) input_columns_.timestamp_names.insert(column.name);
    }
    std::set<std::vector<std::string>> empty_schemas;
    std::string_view directory;
    first_rows_.reserve(inventory_->files.size() + 1);
    for (const InputFile& file : inventory_->files) {
      first_rows_.push_back(first_rows_.back() + file.row_count);
      stored_bytes_ += file.size_bytes;
      is_remote_ = is_remote_ || file.uri.starts_with(kS3Scheme);
      const bool is_new_directory = std::exchange(directory, get_directory(file.uri)) != get_directory(file.uri);
      if (is_new_directory && !job.input.is_unchecked_replay() && !inventory_->table) {
        for (PartitionColumn& partition : parse_partition_columns(file.uri))
          input_columns_.checked_partition_names.insert(std::move(partition.name));
      }
      if (!file.column_names.empty() && !ignores_uncounted_files_ &&
          (file.uri.find('=') != std::string::npos || empty_schemas.insert(file.column_names).second)) {
        empty_files_.emplace_back(&file, ColumnNames(file.column_names));
      }
    }
    shared_rules_digest_ = compute_shared_rules_digest();
    if (!is_pruned.empty()) map_pruned_stripes(*inventory, is_pruned);
  }

 private:
  friend class Dataset;

  // Returns null for Parquet.
  ColumnSource* select_source(const InputFile& file) {
    if (file.csv) return &csv_source_;
    return file.uri.starts_with(kSyntheticScheme) ? &synthetic_source_ : nullptr;
  }

  [[nodiscard]] std::vector<FileSlice> split_rows(RowRange rows) const {
    if (rows.end > inventory_->row_count) {
      throw_internal("cannot read rows [{}, {}): row_count={}", rows.begin, rows.end, inventory_->row_count);
    }
    std::vector<FileSlice> slices;
    size_t index = std::ranges::upper_bound(first_rows_, rows.begin) - first_rows_.begin() - 1;
    for (; !rows.empty(); ++index) {
      const uint64_t end = std::min(rows.end, first_rows_[index + 1]);
      if (end > rows.begin) slices.push_back({index, {rows.begin - first_rows_[index], end - first_rows_[index]}});
      rows.begin = end;
    }
    return slices;
  }

  [[nodiscard]] RangeSet select_rows(const RangeSet& rows, bool (PinnedFiles::*is_selected)(size_t) const) const {
    RangeSet selected_rows;
    for (const RowRange range : rows.get_ranges()) {
      for (const auto& [file_index, file_rows] : split_rows(range)) {
        if ((files_.*is_selected)(file_index))
          selected_rows.insert(
              Range{first_rows_[file_index] + file_rows.begin, first_rows_[file_index] + file_rows.end});
      }
    }
    return selected_rows;
  }

  [[nodiscard]] RowLocation locate_row(uint64_t row) const {
    const FileSlice slice = split_rows({row, row + 1}).front();
    const InputFile& file = inventory_->files[slice.file_index];
    return {file.uri, file.deleted_rows.find_stored_index(slice.rows.begin)};
  }

  // Returns the text of a column that `file` lacks: that of a partition directory, or the empty one. `is_uncounted`
  // returns whether the job counts none of the rows.
  [[nodiscard]] std::string get_absent_text(const InputFile& file, const ColumnRules& rules,
                                            const std::function<bool()>& is_uncounted,
                                            bool keeps_spelling = false) const {
    if (!inventory_->table) {
      if (std::optional<std::string> text =
              partition_values_.find_text(file.uri, rules.name, keeps_spelling || rules.is_declared())) {
        if (keeps_spelling || rules.ambiguous_directory_text.empty()) return std::move(*text);
        throw_invalid_input(
            R"(cannot read partition column {}: its directories, such as {}, may be text or decimals; declare it in )"
            R"(types (--type) as "text" or "number")",
            quote_text(rules.name), quote_text(rules.ambiguous_directory_text));
      }
    }
    if (rules.is_optional || (ignores_uncounted_files_ && !inventory_->table && is_uncounted())) return "";
    throw_missing_column(*inventory_, file, rules.name, required_columns_);
  }

  // Covers the rules of all columns. Every read checks the columns of the files without rows, so they are among them.
  [[nodiscard]] std::string compute_shared_rules_digest() const {
    std::set<Bytes> empty_schemas;
    for (const auto& [file, names] : empty_files_) {
      ByteWriter schema;
      schema.write_varint(file->column_names.size());
      for (const std::string& name : file->column_names) schema.write_string(name);
      for (const PartitionColumn& partition : parse_partition_columns(file->uri)) schema.write_string(partition.name);
      empty_schemas.insert(schema.take_bytes());
    }
    ByteWriter writer;
    writer.write_varint(inventory_->reader_version);
    writer.write_fixed(uses_offset_indices_);
    // From reader version 4, the number format also applies to the texts of Parquet files and directories.
    write_number_format(input_columns_.number_format, writer);
    for (const Bytes& schema : empty_schemas) writer.write_string(schema);
    return compute_sha256(writer.take_bytes());
  }

  // Runs in the constructor, because the dataset does not keep the pruned files.
  void map_pruned_stripes(const Inventory& inventory, const std::vector<bool>& is_pruned) {
    PinnedFiles files(inventory, storage_);
    stripes_.emplace(inventory.files, is_pruned, [&](Range file_indices) {
      std::vector<FileSlice> slices;
      for (size_t index = file_indices.begin; index < file_indices.end; ++index) {
        if (const uint64_t row_count = inventory.files[index].row_count; row_count > 0)
          slices.push_back({index, {0, row_count}});
      }
      return compute_identity(files, slices).digest;
    });
    if (StripeMap regrouped(inventory_->files); stripes_->is_fragmented(regrouped)) stripes_ = std::move(regrouped);
  }

  [[nodiscard]] RowIdentity compute_identity(PinnedFiles& files, std::span<const FileSlice> slices) const {
    RowIdentity identity;
    identity.segments.reserve(slices.size());
    ContentHasher hasher;
    hasher.append_bytes(kRowIdentityFormat);
    FileEntryWriter entry_writer;
    std::optional<std::string_view> directory;
    Bytes columns = schema_digest_;
    Bytes entry;
    for (const FileSlice& slice : slices) {
      const InputFile& file = files.get_inventory().files[slice.file_index];
      identity.row_count += slice.rows.size();
      if (!inventory_->table && std::exchange(directory, get_directory(file.uri)) != get_directory(file.uri))
        columns = partition_values_.encode_texts(file.uri);
      identity.segments.push_back({.file_checksum = compute_file_checksum(file), .rows = slice.rows});
      entry.clear();
      files.append_identity(slice.file_index, entry_writer, entry);
      fmt::format_to(std::back_inserter(entry), FMT_COMPILE(",{},{},{}:"), slice.rows.begin, slice.rows.end,
                     columns.size());
      hasher.append_bytes(entry += columns);
    }
    identity.digest = hasher.finish_digest().substr(kDigestPrefix.size());
    return identity;
  }

  // Refuses a file that contradicts its directory, if the rules say so.
  void read_checked_column(const ColumnRules& rules, RowRange rows, ColumnSink& sink, const RowPredicate& is_ignored) {
    const std::vector<FileSlice> slices = read_column(rules, rows, sink, is_ignored);
    if (!rules.directory_check) return;
    for (const FileSlice& slice : slices) {
      const uint64_t first_row = first_rows_[slice.file_index];
      for (PartitionColumn& partition : parse_partition_columns(inventory_->files[slice.file_index].uri)) {
        if (partition.name != rules.name) continue;
        const bool accepts_float32 =
            !sink.is_numeric() || is_float32_equivalent(*rules.directory_check, partition.text);
        PartitionCheckSink check(std::move(partition.text), accepts_float32);
        read_column(rules, {first_row + slice.rows.begin, first_row + slice.rows.end}, check, {});
      }
    }
  }

  [[nodiscard]] const TableConstant* find_exact_constant(const InputFile& file, const std::string& column_name) const {
    const TableDescription& table = inventory_->table.value();
    const auto constant = std::ranges::find_if(file.constants, [&](const TableConstant& candidate) {
      const TableColumn& column = table.columns.at(candidate.column_index);
      return column.name == column_name && is_constant_exact(table.format, column.type);
    });
    return constant == file.constants.end() ? nullptr : &*constant;
  }

  void read_partition_value(const ColumnRules& rules, RowRange rows, ColumnSink& sink) const {
    const InputFile& file = inventory_->files[split_rows(rows).front().file_index];
    if (!inventory_->table) {
      return append_constant(get_absent_text(file, rules, [] { return false; }), ValueType::kText, rows.size(), sink);
    }
    const TableConstant& constant = *find_exact_constant(file, rules.name);
    const TableColumn& column = inventory_->table->columns[constant.column_index];
    check_sink_accepts(sink, column.type, rules.name, file.uri);
    check_constant(column, constant.value, file.uri);
    append_constant(constant.value, column.type, rows.size(), sink);
  }

  void check_empty_files(const ColumnRules& rules) const {
    for (const auto& [file, names] : empty_files_) {
      if (!names.find_index(rules.name, file->uri))
        std::ignore =
            get_absent_text(*file, {.name = rules.name, .is_optional = rules.is_optional}, [] { return true; });
    }
  }

  // Returns the slices whose files store the column.
  std::vector<FileSlice> read_column(const ColumnRules& rules, RowRange rows, ColumnSink& sink,
                                     const RowPredicate& is_ignored) {
    const std::string& column_name = rules.name;
    const bool accepts_local_times = sink.accepts_timestamps() && !rules.refuses_local_times;
    check_empty_files(rules);
    const std::vector<FileSlice> slices = split_rows(rows);
    if (slices.empty()) return {};
    std::vector<FileSlice> stored_slices;
    csv_source_.prefetch_blocks(slices);
    const auto read = parquet_source_.start_read({column_name, rows}, slices);
    try {
      for (const FileSlice& slice : slices) {
        ColumnSource* source = select_source(inventory_->files[slice.file_index]);
        const uint64_t offset = first_rows_[slice.file_index] + slice.rows.begin - rows.begin;
        const auto* filtered_rows = is_ignored.target<FilteredRows>();
        const std::span<const uint8_t> classes = filtered_rows != nullptr && filtered_rows->skips_row_groups
                                                     ? filtered_rows->classes.subspan(offset, slice.rows.size())
                                                     : std::span<const uint8_t>();
        RangeSet skipped_rows;
        RangeSet* const ignored_offsets = filtered_rows != nullptr ? filtered_rows->ignored_offsets : nullptr;
        const bool has_column =
            source != nullptr ? source->read_column(slice, rules, sink)
                              : parquet_source_.read_column({slice, classes, read.get(), accepts_local_times,
                                                             ignored_offsets != nullptr ? &skipped_rows : nullptr},
                                                            column_name, sink);
        for (const Range range : skipped_rows.get_ranges())
          ignored_offsets->insert(
              Range{offset + range.begin - slice.rows.begin, offset + range.end - slice.rows.begin});
        if (has_column) {
          stored_slices.push_back(slice);
          continue;
        }
        const auto is_uncounted = [&] { return is_each_ignored(is_ignored, {offset, offset + slice.rows.size()}); };
        const bool keeps_spelling =
            sink.needs_directory_spelling() && reader_rules::kKeySpellings.applies_to(inventory_->reader_version);
        append_constant(get_absent_text(inventory_->files[slice.file_index], rules, is_uncounted, keeps_spelling),
                        ValueType::kText, slice.rows.size(), sink);
      }
    } catch (const InvalidValueError& error) {
      const RowLocation location = locate_row(rows.begin + error.get_row_offset());
      throw_invalid_input("cannot read column {} of file {}, row_index={}: {}", quote_text(column_name),
                          quote_text(location.uri), location.row_index, error.what());
    }
    return stored_slices;
  }

  std::shared_ptr<const Inventory> inventory_;  // Without the pruned files.
  uint64_t pruned_row_count_;
  std::string numbering_digest_;
  TaskRunner& task_runner_;
  CsvOptions csv_options_;
  bool uses_offset_indices_;
  InputStorage storage_;
  PinnedFiles files_;
  ReadPipeline pipeline_;
  ParquetSource parquet_source_;
  CsvSource csv_source_;
  SyntheticSource synthetic_source_;
  PartitionValues partition_values_;
  ColumnNames column_order_;
  InputColumns input_columns_;
  std::string schema_digest_;  // Empty unless the files are a table.
  std::string shared_rules_digest_;
  bool ignores_uncounted_files_;
  ColumnRemedies required_columns_;
  bool is_remote_ = false;
  uint64_t stored_bytes_ = 0;
  std::vector<uint64_t> first_rows_ = {0};  // For each file, and then the row count.
  // The files without rows. Of unpartitioned files with equal columns, only the first.
  std::vector<std::pair<const InputFile*, ColumnNames>> empty_files_;
  std::shared_mutex identity_mutex_;
  std::map<RowRange, std::shared_ptr<const RowIdentity>> identities_;
  std::once_flag stripes_flag_;
  std::optional<StripeMap> stripes_;
  std::once_flag file_indices_flag_;
  std::unordered_map<uint64_t, size_t> file_indices_;  // By compute_file_checksum.
};

Dataset::Dataset(const std::shared_ptr<const Inventory>& inventory, const Job& job, InputStorage storage,
                 JobCache& cache, TaskRunner& task_runner, const Settings* policy_settings,
                 const std::vector<bool>& is_pruned)
    : Dataset(policy_settings != nullptr ? add_job_types(*policy_settings, job.settings) : job.settings, inventory, job,
              std::move(storage), cache, task_runner, is_pruned) {}

Dataset::Dataset(Settings settings, const std::shared_ptr<const Inventory>& inventory, const Job& job,
                 InputStorage storage, JobCache& cache, TaskRunner& task_runner, const std::vector<bool>& is_pruned)
    : implementation_(std::make_shared<Implementation>(inventory, is_pruned, job, std::move(storage), cache,
                                                       task_runner, settings)),
      resolver_(std::make_shared<ColumnResolver>(std::move(settings), implementation_->input_columns_)) {}

Dataset::Dataset(const Dataset& source, const Settings& settings)
    : implementation_(source.implementation_),
      resolver_(std::make_shared<ColumnResolver>(settings, implementation_->input_columns_)) {}

Dataset::Dataset(const Dataset& source, PartitionView /*view*/)
    : implementation_(source.implementation_), resolver_(source.resolver_), is_partition_view_(true) {}

Dataset::~Dataset() = default;

const InputStorage& Dataset::get_storage() const { return implementation_->storage_; }

uint64_t Dataset::get_pruned_row_count() const { return implementation_->pruned_row_count_; }

const std::string& Dataset::get_numbering_digest() const { return implementation_->numbering_digest_; }

std::optional<std::string> Dataset::find_partition_key(size_t file_index, const std::string& column_name) const {
  const InputFile& file = get_inventory().files[file_index];
  if (get_inventory().table) {
    const TableConstant* constant = implementation_->find_exact_constant(file, column_name);
    if (constant == nullptr) return std::nullopt;
    return encode_table_constants({*constant}).dump();
  }
  if (!file.lacks_partition_columns) return std::nullopt;
  return implementation_->partition_values_.find_text(file.uri, column_name, /*keeps_spelling=*/true);
}

void Dataset::record_filtered_rows(RowRange rows, std::span<const uint8_t> classes) const {
  for (const FileSlice& slice : implementation_->split_rows(rows)) {
    implementation_->parquet_source_.record_filtered_rows(slice, classes.first(slice.rows.size()));
    classes = classes.subspan(slice.rows.size());
  }
}

uint64_t Dataset::get_stored_bytes() const { return implementation_->stored_bytes_; }

uint64_t Dataset::get_row_count() const { return implementation_->inventory_->row_count; }

const Inventory& Dataset::get_inventory() const { return *implementation_->inventory_; }

const std::string& Dataset::get_inventory_digest() const { return implementation_->inventory_->digest; }

bool Dataset::is_remote() const { return implementation_->is_remote_; }

uint32_t Dataset::get_reader_version() const { return implementation_->inventory_->reader_version; }

CellRules Dataset::get_cell_rules(const std::string& column_name) const {
  return resolver_->resolve_rules(column_name).cells;
}

Bytes Dataset::encode_column_rules(const std::string& column_name, bool has_categories) const {
  ColumnRules rules = resolver_->resolve_rules(column_name);
  if (!has_categories) rules.cells.normalizes_categories = false;
  ByteWriter writer;
  writer.write_string(implementation_->shared_rules_digest_);
  write_column_rules(rules, writer);
  return writer.take_bytes();
}

const StripeMap& Dataset::get_stripes() const {
  std::call_once(implementation_->stripes_flag_, [this] {
    if (!implementation_->stripes_) implementation_->stripes_.emplace(get_inventory().files);
  });
  return *implementation_->stripes_;
}

uint32_t Dataset::get_column_group(const std::string& column_name) const {
  constexpr uint32_t kGroupColumnCount = 8;
  constexpr uint32_t kHashedGroupCount = 256;
  const std::span<const uint32_t> matches = implementation_->column_order_.find_all_indices(column_name);
  return matches.empty() ? compute_checksum(column_name) % kHashedGroupCount : matches.front() / kGroupColumnCount;
}

const NumberFormat& Dataset::get_number_format() const { return implementation_->input_columns_.number_format; }

RangeSet Dataset::find_readable_rows() const {
  const std::vector<InputFile>& files = implementation_->inventory_->files;
  std::vector<FileSlice> slices = implementation_->split_rows({0, get_row_count()});
  std::erase_if(slices, [&](const FileSlice& slice) { return !is_local_uri(files[slice.file_index].uri); });
  std::mutex mutex;
  RangeSet unreadable_rows;
  implementation_->task_runner_.run_parallel(slices.size(), [&](size_t slice_index) {
    const size_t index = slices[slice_index].file_index;
    try {
      implementation_->files_.check_version(index);
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) throw;
      const std::lock_guard lock(mutex);
      unreadable_rows.insert(Range{implementation_->first_rows_[index], implementation_->first_rows_[index + 1]});
    }
  });
  return RangeSet({0, get_row_count()}).compute_difference(unreadable_rows);
}

RangeSet Dataset::find_changed_rows(const RangeSet& rows) const {
  return implementation_->select_rows(rows, &PinnedFiles::has_changed_copy);
}

RangeSet Dataset::find_failed_rows(RowRange rows) const {
  return implementation_->select_rows(RangeSet(rows), &PinnedFiles::has_recent_failure);
}

std::shared_ptr<const RowIdentity> Dataset::identify_rows(RowRange rows) const {
  auto& identities = implementation_->identities_;
  if (const std::shared_lock lock(implementation_->identity_mutex_); identities.contains(rows))
    return identities.at(rows);
  const std::lock_guard lock(implementation_->identity_mutex_);
  if (identities.size() >= kMaxIdentityCount) identities.clear();
  if (!identities.contains(rows))
    identities.emplace(rows, std::make_shared<RowIdentity>(implementation_->compute_identity(
                                 implementation_->files_, implementation_->split_rows(rows))));
  return identities.at(rows);
}

RangeSet Dataset::find_rows(const RowIdentity& identity) const {
  const std::vector<InputFile>& files = implementation_->inventory_->files;
  auto& file_indices = implementation_->file_indices_;
  std::call_once(implementation_->file_indices_flag_, [&] {
    for (size_t index = 0; index < files.size(); ++index) file_indices[compute_file_checksum(files[index])] = index;
  });
  RangeSet rows;
  for (const FileSegment& segment : identity.segments) {
    const auto entry = file_indices.find(segment.file_checksum);
    // Other CSV options can give the same file fewer rows.
    if (entry == file_indices.end() || segment.rows.end > files[entry->second].row_count) continue;
    const uint64_t first_row = implementation_->first_rows_[entry->second];
    rows.insert(Range{first_row + segment.rows.begin, first_row + segment.rows.end});
  }
  return rows;
}

RowLocation Dataset::locate_row(uint64_t row) const { return implementation_->locate_row(row); }

std::vector<std::string> Dataset::list_files(RowRange rows) const {
  std::vector<std::string> uris;
  for (const FileSlice& slice : implementation_->split_rows(rows)) {
    uris.push_back(implementation_->inventory_->files[slice.file_index].uri);
  }
  return uris;
}

std::vector<RowRange> Dataset::list_file_rows() const {
  const std::vector<uint64_t>& first_rows = implementation_->first_rows_;
  std::vector<RowRange> ranges;
  for (const FileSlice& slice : implementation_->split_rows({0, get_row_count()})) {
    ranges.push_back({first_rows[slice.file_index], first_rows[slice.file_index + 1]});
  }
  return ranges;
}

std::vector<ColumnDescription> Dataset::describe_file(uint64_t row) const {
  std::vector<ColumnDescription> columns;
  if (const std::optional<TableDescription>& table = get_inventory().table) {
    for (const TableColumn& column : table->columns) columns.push_back({column.name, column.type});
    return columns;
  }
  const size_t file_index = implementation_->split_rows({row, row + 1}).front().file_index;
  const std::string& uri = implementation_->inventory_->files[file_index].uri;
  if (uri.starts_with(kSyntheticScheme)) return describe_columns(uri, implementation_->csv_options_, nullptr);
  implementation_->files_.read_file(file_index, [&](const FileReader& reader) {
    columns = describe_columns(uri, implementation_->csv_options_, &reader);
  });
  return columns;
}

StoredType Dataset::find_stored_type(const std::string& column_name, uint64_t row) const {
  const size_t file_index = implementation_->split_rows({row, row + 1}).front().file_index;
  StoredType stored{.end_row = implementation_->first_rows_[file_index + 1]};
  if (implementation_->inventory_->files[file_index].csv || (is_partition_view_ && !get_inventory().table))
    return stored;
  for (const ColumnDescription& column : describe_file(row)) {
    if (column.name == column_name && column.type != ValueType::kNumericText) stored.type = column.type;
  }
  // The result is cached under the pinned version.
  if (!is_partition_view_) implementation_->files_.check_version(file_index);
  return stored;
}

void Dataset::check_versions(RowRange rows) const {
  std::vector<FileSlice> slices = implementation_->split_rows(rows);
  PinnedFiles& files = implementation_->files_;
  std::erase_if(slices, [&](const FileSlice& slice) { return files.take_version_confirmation(slice.file_index); });
  const auto check_version = [&](size_t index) { files.check_version(slices[index].file_index); };
  if (is_remote()) {
    const InputWaitScope scope;
    IoTaskRunner().run_parallel(slices.size(), check_version);
  } else {
    implementation_->task_runner_.run_parallel(slices.size(), check_version);
  }
}

void Dataset::invalidate_cached_objects() const {
  for (const InputFile& file : implementation_->inventory_->files) invalidate_cached_content(file.uri);
}

std::vector<uint32_t> Dataset::sort_by_storage_order(std::span<const std::string> column_names) const {
  std::vector<uint32_t> positions;
  for (const std::string& name : column_names) {
    const std::span<const uint32_t> matches = implementation_->column_order_.find_all_indices(name);
    positions.push_back(matches.empty() ? UINT32_MAX : matches.front());
  }
  std::vector<uint32_t> indices(column_names.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, [&](uint32_t index) { return positions[index]; });
  return indices;
}

PlannedReads Dataset::prefetch_reads(const ColumnReads& reads) const {
  PlannedReads planned_reads = plan_reads(reads);
  get_read_pipeline().prefetch_from(planned_reads.positions.begin);
  return planned_reads;
}

PlannedReads Dataset::prefetch_chunks(std::span<const std::string> column_names,
                                      std::span<const RowRange> chunks) const {
  ColumnReads reads;
  for (const RowRange rows : chunks) {
    for (const std::string& name : column_names) reads.push_back({name, rows});
  }
  if (!is_remote() || column_names.size() < 2) return prefetch_reads(reads);
  ColumnPass pass{.column_names = {column_names.begin(), column_names.end()}};
  for (const RowRange rows : chunks) pass.interleaved_row_count = std::max(pass.interleaved_row_count, rows.size());
  const std::shared_ptr<ReadAhead> read_ahead =
      get_read_pipeline().create_read_ahead({column_names.begin(), column_names.end()});
  const ReadAhead::PassScope scope(*read_ahead, pass);
  PlannedReads planned_reads = prefetch_reads(reads);
  planned_reads.registrations.push_back(read_ahead);
  return planned_reads;
}

bool Dataset::needs_fetch(const ColumnReads& reads) const {
  RangeSet rows;
  for (const ColumnRead& read : reads) rows.insert(read.rows);
  // Visits every range, so that the footers of adjacent reads are fetched together.
  return std::ranges::count_if(rows.get_ranges(), [this](RowRange range) {
           return implementation_->parquet_source_.needs_fetch(implementation_->split_rows(range));
         }) > 0;
}

PlannedReads Dataset::plan_reads(const ColumnReads& reads) const {
  const bool is_needed = needs_fetch(reads);
  const uint64_t position = get_read_pipeline().get_end_position();
  PlannedReads result{.positions = {position, position}};
  if (!is_needed) return result;
  std::set<RowRange> row_ranges;
  std::vector<FileSlice> slices;
  for (const ColumnRead& read : reads) {
    if (row_ranges.insert(read.rows).second)
      std::ranges::copy(implementation_->split_rows(read.rows), std::back_inserter(slices));
  }
  implementation_->parquet_source_.prefetch_offset_indices(slices);
  for (const ColumnRead& read : reads) {
    auto registration = implementation_->parquet_source_.plan_read(read, implementation_->split_rows(read.rows));
    if (registration.use_count() > 0) result.registrations.push_back(std::move(registration));
  }
  result.positions.end = get_read_pipeline().get_end_position();
  return result;
}

ReadPipeline& Dataset::get_read_pipeline() const { return implementation_->pipeline_; }

const ReadCounters& Dataset::get_read_counters() const { return implementation_->files_.get_counters(); }

void Dataset::read_numbers(const std::string& column_name, RowRange rows, const NumericConsumer& consume,
                           const RowPredicate& is_ignored) const {
  NumberSink sink(consume, get_cell_rules(column_name), is_ignored);
  read_cells(column_name, rows, sink, is_ignored);
}

TextColumn Dataset::read_texts(const std::string& column_name, RowRange rows, const RowPredicate& is_ignored) const {
  TextSink sink(rows.size(), get_cell_rules(column_name), is_ignored);
  read_cells(column_name, rows, sink, is_ignored);
  return sink.take_column();
}

bool Dataset::is_column_unambiguous(const std::string& column_name) const {
  try {
    implementation_->check_empty_files(resolver_->resolve_rules(column_name));
    if (!implementation_->input_columns_.checked_partition_names.contains(column_name)) return true;
    for (const InputFile& file : implementation_->inventory_->files)
      std::ignore = implementation_->partition_values_.find_text(file.uri, column_name);
    return true;
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return false;
  }
}

void Dataset::read_cells(const std::string& column_name, RowRange rows, ColumnSink& sink,
                         const RowPredicate& is_ignored) const {
  const ColumnRules rules = resolver_->resolve_rules(column_name);
  const std::unique_ptr<ColumnSink> typed_sink =
      rules.is_declared() ? create_typed_sink(rules.cells, is_ignored, sink) : nullptr;
  if (is_partition_view_) return implementation_->read_partition_value(rules, rows, typed_sink ? *typed_sink : sink);
  implementation_->read_checked_column(rules, rows, typed_sink ? *typed_sink : sink, is_ignored);
}

}  // namespace exactsplit
