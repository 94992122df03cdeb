#include "input/inspection/file_inspection.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "common/reading_scope.h"
#include "input/cells/value_text.h"
#include "input/csv/csv_header.h"
#include "input/csv/csv_index.h"
#include "input/inspection/column_order.h"
#include "input/inspection/duplicate_files.h"
#include "input/inspection/named_table_files.h"
#include "input/inspection/pinned_csv_options.h"
#include "input/inspection/table_inventory.h"
#include "input/inspection/truncated_csv.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/csv_limits.h"
#include "input/inventory/inspection_reservation.h"
#include "input/inventory/partition_columns.h"
#include "input/io/file_memo.h"
#include "input/io/file_operation.h"
#include "input/listing/input_snapshot.h"
#include "input/listing/skipped_files.h"
#include "input/parquet/parquet_footer.h"
#include "input/paths/file_uri.h"
#include "input/synthetic/synthetic_table.h"
#include "model/reader_rules.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSidecarRemedy = "select the data files with a pattern such as DIRECTORY/**/*.parquet";

struct UnexpectedCsvError : std::exception {};

InputFile inspect_synthetic(const std::string& uri) {
  const SyntheticParameters parameters = parse_synthetic_uri(uri);
  InputFile file{.uri = uri, .version = "1", .row_count = parameters.row_count};
  if (file.row_count == 0) file.column_names = create_synthetic_table(parameters)->get_column_names();
  return file;
}

// Returns whether a new response has the first `size_bytes` that `reader` has cached of its S3 object.
bool matches_refetched_prefix(const InputStorage& storage, const FileReader& reader, uint64_t size_bytes) {
  Bytes prefix(std::min(size_bytes, reader.get_size()), '\0');
  const std::string etag = is_provisional_version(reader.get_version()) ? "" : reader.get_version();
  return storage.get_s3_client().read_range(parse_s3_uri(reader.get_uri()), etag, 0, prefix) &&
         prefix == reader.read_bytes(0, prefix.size());
}

// Without TLS, a corrupt header can pass for a title, or for one with an unnamed field. A job's restart keeps the
// pinned layout, so a second response must confirm it.
void confirm_csv_header(const InputStorage& storage, const CsvContent& content, const CsvOptions& options,
                        const CsvLayout& layout) {
  const FileReader& reader = content.reader;
  const bool is_plain = layout.header_offset == 0 && layout.dialect.unnamed_field == UnnamedField::kNone;
  if (is_plain || !reader.is_remote() || !get_configured_endpoint().starts_with("http://")) return;
  // A character has up to 4 encoded bytes, and depends on its whole compressed block.
  constexpr uint64_t kCompressedBlockBytes = 128 << 10;
  const uint64_t header_end = layout.header_offset + layout.header_size;
  if (matches_refetched_prefix(storage, reader,
                               content.decoded ? 4 * header_end + kCompressedBlockBytes : header_end)) {
    // The cache may not have kept the first response.
    const CsvLayout repeated = detect_csv_header(remove_footer(content, options.footer_line_count), options).layout;
    if (repeated.header_offset == layout.header_offset && repeated.dialect == layout.dialect) return;
  }
  invalidate_cached_content(reader.get_uri());
  throw_unavailable("cannot read file {}: two responses have different CSV headers", quote_text(reader.get_uri()));
}

// Writers put JSON files beside their data, such as a list of its parts.
void check_not_json(const FileReader& reader, uint32_t reader_version) {
  constexpr uint64_t kMaxParsedBytes = uint64_t{4} << 20;
  if (!reader_rules::kSkippedData.applies_to(reader_version) || has_data_extension(reader.get_uri()) ||
      reader.get_size() == 0 || reader.get_size() > kMaxParsedBytes)
    return;
  const Bytes first_byte = reader.read_bytes(0, 1);
  if ((first_byte != "{" && first_byte != "[") || !nlohmann::json::accept(reader.read_bytes(0, reader.get_size())))
    return;
  reader.throw_invalid(fmt::format("it is a JSON document, such as a writer's list of its parts; {}", kSidecarRemedy));
}

ParquetFooter read_footer_of_data_file(const FileReader& reader, uint32_t reader_version) {
  try {
    return read_parquet_footer(reader);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kInputContent || reader.get_uri().ends_with(".parquet")) throw;
    check_not_json(reader, reader_version);
    throw_invalid_input("{}; if it only accompanies the data, {}", error.what(), kSidecarRemedy);
  }
}

// `list_names` returns the columns that the file stores.
bool lacks_partition_columns(const InputFile& file, uint32_t reader_version,
                             const std::function<std::vector<std::string>()>& list_names) {
  if (!reader_rules::kPartitionPruning.applies_to(reader_version) || file.row_count == 0) return false;
  const std::vector<PartitionColumn> partitions = parse_partition_columns(file.uri);
  return !partitions.empty() && std::ranges::none_of(list_names(), [&](const std::string& name) {
    return std::ranges::count(partitions, name, &PartitionColumn::name) > 0;
  });
}

InputFile inspect_content(const InputStorage& storage, const FileReader& reader, const CsvOptions& csv_options,
                          TaskRunner& task_runner, bool accepts_csv) {
  InputFile file{.uri = reader.get_uri(), .version = reader.get_version(), .size_bytes = reader.get_size()};
  if (!is_csv_file(reader)) {
    const ParquetFooter footer = read_footer_of_data_file(reader, csv_options.reader_version);
    file.row_count = footer.first_rows.back();
    file.partial_checksum = footer.checksum;
    if (file.row_count == 0) file.column_names = footer.schema->names.get_names();
    file.lacks_partition_columns =
        lacks_partition_columns(file, csv_options.reader_version, [&] { return footer.schema->names.get_names(); });
    return file;
  }
  if (!accepts_csv) throw UnexpectedCsvError();
  check_not_json(reader, csv_options.reader_version);
  const ReadingScope* scope = ReadingScope::get_current();
  const bool is_inventory_request = scope != nullptr && scope->get_crashing_versions() != nullptr;
  const InspectionReservation reservation(
      file.uri, is_inventory_request ? estimate_inspection_bytes(file.uri, file.size_bytes) : 0);
  const CsvContent content = open_csv_content(reader, csv_options.syntax.encoding);
  if (is_blank_content(content)) return file;
  const CsvOptions options = apply_pinned_csv_layout(content, csv_options);
  CsvIndex index = index_csv(content, options, task_runner);
  file.csv = std::move(index.layout);
  confirm_csv_header(storage, content, options, *file.csv);
  file.csv_ending = inspect_csv_ending(content, options);
  for (const CsvBlock& block : file.csv->blocks) file.row_count += block.row_count;
  if (file.row_count == 0) file.column_names = read_csv_names(content, *file.csv);
  if (has_text_checksum(file, csv_options.reader_version)) file.partial_checksum = index.text_checksum;
  file.lacks_partition_columns =
      lacks_partition_columns(file, csv_options.reader_version, [&] { return read_csv_names(content, *file.csv); });
  return file;
}

std::string create_options_key(const std::string& uri, const FileStatus& status, const CsvOptions& csv_options) {
  // Such a file is never read as CSV.
  if (uri.ends_with(".parquet") && !uri.ends_with("/.parquet")) return std::to_string(csv_options.reader_version);
  std::string key = fmt::format(
      "{}{}{},{},{},{},{},{}", csv_options.delimiter.value_or('\n'), encode_csv_syntax(csv_options.syntax).dump(),
      csv_options.header_line.value_or(0), csv_options.footer_line_count, fmt::underlying(csv_options.unnamed_field),
      csv_options.has_explicit_escape, csv_options.may_be_concatenated, csv_options.reader_version);
  for (const PinnedCsvLayout& layout : csv_options.find_pinned_layouts(status.size_bytes)) {
    key = compute_sha256(fmt::format("{};{},{},{}{}{}", key, layout.header_offset, layout.header_size,
                                     layout.footer_offset, layout.delimiter, layout.uri));
  }
  return key;
}

InputFile inspect_version(const std::string& uri, const FileStatus& status, const CsvOptions& csv_options,
                          const InputStorage& storage, TaskRunner& task_runner, bool accepts_csv = true) {
  const auto scope = continue_reading_scope(ReadingScope::get_current(), uri, status.version);
  static FileMemo<InputFile> memo;
  const std::string options_key = create_options_key(uri, status, csv_options);
  return memo.find_or_compute(uri, status, storage, options_key, [&](const FileReader& reader) {
    return inspect_content(storage, reader, csv_options, task_runner, accepts_csv);
  });
}

bool try_sync_input_file(const std::string& uri, const InputStorage& storage) {
  const FileOperationScope scope(uri);
  return try_sync_file(resolve_file_path(uri, storage.data_directory));
}

std::vector<ColumnDescription> describe_stored_columns(const std::string& uri, const CsvOptions& csv_options,
                                                       const FileReader* reader) {
  std::vector<ColumnDescription> columns;
  if (reader == nullptr) return create_synthetic_table(parse_synthetic_uri(uri))->describe_columns();
  if (is_csv_file(*reader)) return describe_csv_columns(*reader, csv_options);
  const ParquetFooter footer = read_parquet_footer(*reader);
  columns.reserve(footer.schema->types.size());
  for (size_t index = 0; index < footer.schema->types.size(); ++index) {
    const std::string& name = footer.schema->names.get_names()[index];
    const bool is_unsupported = reader_rules::kParquetWriterTypes.applies_to(csv_options.reader_version) &&
                                footer.unsupported_types.contains(name);
    columns.push_back({name, is_unsupported ? ValueType::kUnsupported : get_value_type(footer.schema->types[index])});
    columns.back().has_null_type = reader_rules::kParquetWriterTypes.applies_to(csv_options.reader_version) &&
                                   !is_unsupported && footer.schema->types[index].has_null_type;
  }
  return columns;
}

}  // namespace

LocalPin get_default_pin(const JobInput& input) {
  return reader_rules::kLocalCopyPins.applies_to(input.reader_version) ? LocalPin::kCopy : LocalPin::kContent;
}

InputFile inspect_file(const std::string& uri, const CsvOptions& csv_options, const InputStorage& storage,
                       TaskRunner& task_runner, LocalPin pin) {
  if (uri.starts_with(kSyntheticScheme)) return inspect_synthetic(uri);
  try {
    const FileStatus status = fetch_file_status(uri, storage);
    InputFile file = inspect_version(uri, status, csv_options, storage, task_runner);
    if (!is_local_uri(uri)) return file;
    const bool pins_copy = pin == LocalPin::kCopy && try_sync_input_file(uri, storage);
    file.version = (pins_copy ? compute_copy_version : compute_content_digest)(uri, status, storage);
    // Release 0.4.1 may store the version in its own inventory, and could not match the suffix.
    if (pins_copy && reader_rules::kHolderSuffix.applies_to(csv_options.reader_version))
      file.version += format_holder_suffix(storage);
    if (!has_text_checksum(file, csv_options.reader_version))
      file.partial_checksum = compute_sample_checksum(uri, status, storage);
    return file;
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kForbidden) check_read_permission(uri, storage);
    throw;
  }
}

std::optional<InputFile> try_inspect_parquet_object(const InputStorage& storage, const std::string& uri,
                                                    const CsvOptions& csv_options) {
  IoTaskRunner task_runner(1);
  try {
    return inspect_version(uri, fetch_file_status(uri, storage), csv_options, storage, task_runner,
                           /*accepts_csv=*/false);
  } catch (const UnexpectedCsvError&) {
    return std::nullopt;
  }
}

InputFile inspect_listed_file(const InputStorage& storage, const std::string& uri, const FileStatus& status,
                              const CsvOptions& csv_options, TaskRunner& task_runner) {
  if (!is_uri(uri)) {
    try {
      const FileStatus current_status = fetch_file_status(uri, storage);
      check_same_version(uri, current_status.version, status.version);
      return inspect_version(uri, current_status, csv_options, storage, task_runner);
    } catch (const Error&) {
      check_read_permission(uri, {});
      throw;
    }
  }
  // Reading a footer proves the listed ETag and size. CSV would also be valid with a wrong size.
  if (!uri.ends_with(".parquet") || status.version.empty()) return inspect_file(uri, csv_options, storage, task_runner);
  try {
    return inspect_version(uri, status, csv_options, storage, task_runner);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return inspect_file(uri, csv_options, storage, task_runner);
  }
}

std::vector<InputFile> inspect_files(const std::vector<std::string>& uris, const CsvOptions& csv_options,
                                     const InputStorage& storage, TaskRunner& task_runner, LocalPin pin) {
  std::vector<InputFile> files(uris.size());
  task_runner.run_parallel(uris.size(), [&](size_t index) {
    files[index] = inspect_file(uris[index], csv_options, storage, task_runner, pin);
  });
  return files;
}

Inventory build_inventory(const JobInput& input, const InputStorage& storage, TaskRunner& task_runner) {
  FileListMemory memory;
  if (std::optional<Inventory> inventory = find_table_inventory(storage, input, std::nullopt, memory))
    return std::move(*inventory);
  const auto pin_files = [&](const std::vector<std::string>& uris, const ListedStatuses& /*statuses*/) {
    return inspect_files(uris, input.csv, storage, task_runner, get_default_pin(input));
  };
  std::vector<InputFile> files = pin_input_snapshot(input.paths, storage, input.reader_version, pin_files);
  for (const size_t index : select_files_to_hash(storage, files, input.reader_version))
    files[index] = inspect_file(files[index].uri, input.csv, storage, task_runner, LocalPin::kContent);
  check_no_duplicates(storage, files, input.reader_version, task_runner);
  check_no_truncated_csv(files, input);
  check_table_file_list(storage, files, input, memory);
  std::vector<std::string> column_order = read_column_order(storage, files, input.reader_version);
  return assemble_inventory(std::move(files), input, std::move(column_order));
}

std::vector<ColumnDescription> describe_columns(const std::string& uri, const CsvOptions& csv_options,
                                                const FileReader* reader) {
  std::vector<ColumnDescription> columns = describe_stored_columns(uri, csv_options, reader);
  for (const PartitionColumn& partition : parse_partition_columns(uri)) {
    if (std::ranges::find(columns, partition.name, &ColumnDescription::name) != columns.end()) continue;
    columns.push_back({partition.name, parse_number(partition.text) ? ValueType::kNumericText : ValueType::kText});
  }
  return columns;
}

}  // namespace exactsplit
