#include "input/inspection/table_inventory.h"

#include <algorithm>
#include <filesystem>

#include "common/canonical_json.h"
#include "input/cells/value_text.h"
#include "input/inspection/table_resolution.h"
#include "input/paths/file_uri.h"
#include "input/tables/last_commit.h"
#include "input/tables/table_root.h"
#include "input/tables/table_storage.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

// An import derives a file's partition values from its statistics, which may be absent and ignore nulls. Removes those
// that the file stores, so that neither reads nor pruning use them. A file that the table's own writer has made has
// field ids, and is in `data_directory`.
void remove_imported_constants(const TableDescription& table, const std::string& data_directory,
                               const ParquetSchema& schema, InputFile& file) {
  if (!schema.field_ids.empty() && file.uri.starts_with(data_directory)) return;
  std::erase_if(file.constants, [&](const TableConstant& constant) {
    const TableColumn& column = table.columns[constant.column_index];
    if (!schema.field_ids.empty())
      return std::ranges::count(schema.field_ids, column.field_id, &ParquetFieldId::id) > 0;
    return std::ranges::any_of(column.stored_names,
                               [&](const std::string& name) { return !schema.names.find_all_indices(name).empty(); });
  });
}

InputFile pin_data_file(const InputStorage& storage, const std::string& table_uri, const TableDescription& table,
                        TableDataFile source) {
  if (!is_valid_utf8(source.uri))
    throw_invalid_table(table_uri, fmt::format("the name of its file {} is not valid UTF-8", quote_text(source.uri)));
  const std::optional<FileStatus> status = find_table_file_status(storage, source.uri);
  if (!status)
    throw_expired_snapshot(table_uri, table.snapshot, fmt::format("its file {} is absent", quote_text(source.uri)));
  if (is_provisional_version(status->version))
    throw_invalid_table(table_uri, fmt::format("the server sends no ETag for {}", quote_text(source.uri)));
  // No read would check the row count of a file without rows.
  const uint64_t deleted_count = source.deleted_rows.get_row_count();
  const uint64_t stored_count = source.stored_row_count > deleted_count
                                    ? *source.stored_row_count
                                    : read_footer(storage, source.uri, *status).first_rows.back();
  if (source.deleted_rows.get_end_index() > stored_count) {
    throw_invalid_table(table_uri,
                        fmt::format("it deletes row_index={} of the file {}, which has row_count={}",
                                    source.deleted_rows.get_end_index() - 1, quote_text(source.uri), stored_count));
  }
  std::ranges::sort(source.constants, {}, &TableConstant::column_index);
  return {.uri = std::move(source.uri),
          .version = status->version,
          .size_bytes = status->size_bytes,
          .row_count = stored_count - deleted_count,
          .constants = std::move(source.constants),
          .deleted_rows = std::move(source.deleted_rows)};
}

// Returns the columns in the order of the schema, which writers keep.
std::vector<std::string> list_column_order(const TableDescription& table) {
  std::vector<std::string> names;
  for (const TableColumn& column : table.columns) {
    if (!column.name.empty()) names.push_back(column.name);
  }
  return names;
}

void replace_name_mapping(const JobInput& input, TableDescription& table) {
  if (input.name_mapping.empty() || table.format != TableFormat::kIceberg) return;
  for (TableColumn& column : table.columns) {
    const auto names = input.name_mapping.find(column.name);
    column.stored_names = names == input.name_mapping.end() ? std::vector<std::string>() : names->second;
  }
}

// An import sets a name mapping.
bool may_have_imported_files(const TableDescription& table) {
  return table.format == TableFormat::kIceberg &&
         std::ranges::any_of(table.columns, [](const TableColumn& column) { return !column.stored_names.empty(); });
}

}  // namespace

bool may_select_current_s3_table(const JobInput& input) {
  return reader_rules::kTables.applies_to(input.reader_version) && !input.inventory && input.paths.size() == 1 &&
         input.paths.front().starts_with(kS3Scheme) && !is_iceberg_metadata_file(input.paths.front()) &&
         !input.snapshot.version && !input.snapshot.id;
}

std::optional<TableCommit> fetch_last_commit(const InputStorage& storage, const std::string& uri, TableFormat format) {
  const std::string directory = get_commit_directory(uri, format);
  std::vector<DirectoryEntry> entries = list_table_directory(storage, directory);
  std::string hint;
  // An access policy may deny the request for an absent object.
  if (std::ranges::count(entries, kVersionHintName, &DirectoryEntry::name) > 0) {
    hint = read_table_file(storage, resolve_table_uri(directory, kVersionHintName)).value_or("");
    entries = list_table_directory(storage, directory);  // The hint may name a later commit.
  }
  LastCommitFinder finder(std::move(hint));
  for (const DirectoryEntry& entry : entries) finder.add_name(entry.name);
  if (finder.get_last_name().empty())
    return format == TableFormat::kDelta ? std::optional(TableCommit()) : std::nullopt;
  const auto entry = std::ranges::find(entries, finder.get_last_name(), &DirectoryEntry::name);
  return TableCommit{entry->name, entry->modification_time_ms};
}

std::optional<Inventory> find_table_inventory(const InputStorage& storage, const JobInput& input,
                                              const std::optional<TableCommit>& last_commit, FileListMemory& memory) {
  std::vector<std::optional<TableFormat>> formats(input.paths.size());
  if (reader_rules::kTables.applies_to(input.reader_version)) {
    create_task_runner(input.paths.front()).run_parallel(formats.size(), [&](size_t index) {
      // A long list names files, each of which would cost two requests.
      if (formats.size() == 1 || !input.paths[index].ends_with(".parquet"))
        formats[index] = find_visible_table_format(storage, input.paths[index]);
    });
  }
  const auto format = std::ranges::find_if(formats, [](const auto& entry) { return entry.has_value(); });
  if (format == formats.end()) {
    if (!input.snapshot.is_set()) return std::nullopt;
    throw_refused("invalid job at $.input.snapshot: input.paths names no Delta or Iceberg table, only {}{}",
                  quote_text(input.paths.front()), formats.size() > 1 ? " and others" : "");
  }
  const std::string& path = input.paths[format - formats.begin()];
  if (formats.size() > 1) {
    throw_invalid_table(path, fmt::format("input.paths has {} entries, but a table must be the only one; use "
                                          "input.filter to select rows",
                                          formats.size()));
  }
  std::string uri = path.starts_with('/') ? std::filesystem::weakly_canonical(path).native() : path;
  // Later commits may delete a metadata file, and an id names the same snapshot in all that retain it.
  if (input.snapshot.id && is_iceberg_metadata_file(uri) && !find_table_file_status(storage, uri))
    uri = get_table_directory(uri);
  const SnapshotRequest request{.selector = input.snapshot,
                                .reader_version = input.reader_version,
                                .last_commit = input.snapshot.version || input.snapshot.id ? std::nullopt : last_commit,
                                .accepts_newest_metadata = input.is_replay_before_release_07(),
                                .compares_formats = !input.is_replay_before_release_07()};
  TableSnapshot snapshot = resolve_snapshot(storage, uri, **format, request, memory);
  replace_name_mapping(input, snapshot.description);
  const bool checks_constants = reader_rules::kImportedStoredColumns.applies_to(input.reader_version) &&
                                may_have_imported_files(snapshot.description);
  const std::string data_directory = (std::filesystem::path(get_table_directory(uri)) / "data/").native();
  uint64_t size_bytes = 0;
  for (const TableDataFile& file : snapshot.files)
    size_bytes += estimate_table_file_memory(file.uri, file.deleted_rows);
  memory.reserve_bytes(size_bytes);
  std::vector<InputFile> files(snapshot.files.size());
  create_task_runner(uri).run_parallel(files.size(), [&](size_t index) {
    InputFile& file = files[index];
    file = pin_data_file(storage, path, snapshot.description, std::move(snapshot.files[index]));
    if (!checks_constants || file.constants.empty() || file.row_count == 0) return;
    const ParquetFooter footer = read_footer(storage, file.uri, {file.version, file.size_bytes});
    remove_imported_constants(snapshot.description, data_directory, *footer.schema, file);
  });
  std::erase_if(files, [](const InputFile& file) { return file.row_count == 0; });
  if (files.empty()) throw_invalid_table(path, describe_snapshot(snapshot.description.snapshot) + " has no rows");
  std::vector<std::string> column_order = list_column_order(snapshot.description);
  return assemble_inventory(std::move(files), input, std::move(column_order), std::move(snapshot.description));
}

}  // namespace exactsplit
