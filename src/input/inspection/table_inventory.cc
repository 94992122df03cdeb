#include "input/inspection/table_inventory.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>
#include <ranges>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/cells/value_text.h"
#include "input/inventory/path_index.h"
#include "input/io/input_path.h"
#include "input/parquet/parquet_footer.h"
#include "input/parquet/table_columns.h"
#include "input/paths/file_uri.h"
#include "input/tables/delta/delta_snapshot.h"
#include "input/tables/delta/log_segment.h"
#include "input/tables/directory_markers.h"
#include "input/tables/iceberg/iceberg_snapshot.h"
#include "input/tables/table_root.h"
#include "input/tables/table_storage.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

IoTaskRunner create_task_runner(const std::string& uri) {
  constexpr size_t kRequestCount = 64;
  return uri.starts_with(kS3Scheme) ? IoTaskRunner(kRequestCount, 0, /*is_remote=*/true) : IoTaskRunner();
}

TableSnapshot resolve_snapshot(const InputStorage& storage, const std::string& uri, TableFormat format,
                               const SnapshotSelector& selector, FileListMemory& memory) {
  return format == TableFormat::kDelta ? resolve_delta_snapshot(storage, uri, selector, memory)
                                       : resolve_iceberg_snapshot(storage, uri, selector, memory);
}

ParquetFooter read_footer(const InputStorage& storage, const std::string& uri, const FileStatus& status) {
  const std::unique_ptr<FileReader> reader = open_file(uri, status, storage);
  ParquetFooter footer;
  reader->run_with_version_check([&] { footer = read_parquet_footer(*reader); });
  return footer;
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

// Returns a text that is equal for all paths to one file.
std::string identify_file(const std::string& uri) {
  std::error_code error;
  return normalize_spelling(uri.starts_with('/') ? std::filesystem::weakly_canonical(uri, error).native() : uri);
}

// Returns why reading the file by its own column names differs from reading it as a file of `table`.
std::optional<std::string> find_mapping_difference(const InputStorage& storage, const TableDescription& table,
                                                   const InputFile& file) {
  const ParquetFooter footer = read_footer(storage, file.uri, {file.version, file.size_bytes});
  const std::vector<std::string>& names = footer.schema->names.get_names();
  std::vector<bool> is_mapped(names.size());
  for (const TableColumn& column : table.columns) {
    const std::optional<size_t> index = find_stored_column(table, column, *footer.schema, file.uri);
    if (!index) continue;
    if (names[*index] != column.name)
      return fmt::format("reads its column {} as {}", quote_text(names[*index]), quote_text(column.name));
    is_mapped[*index] = true;
  }
  for (size_t index = 0; index < names.size(); ++index) {
    // Ids from this one on are reserved for metadata, such as row lineage.
    constexpr int32_t kFirstMetadataId = INT32_MAX - 200;
    const auto field = std::ranges::find(footer.schema->field_ids, index, &ParquetFieldId::column_index);
    if (!is_mapped[index] && (field == footer.schema->field_ids.end() || field->id < kFirstMetadataId))
      return fmt::format("has dropped its column {}", quote_text(names[index]));
  }
  return std::nullopt;
}

// A directory above the input, and above a token's prefixes, may only resemble a table.
bool has_commits(const InputStorage& storage, const std::string& root, TableFormat format) {
  if (format == TableFormat::kDelta) return !list_table_directory(storage, get_log_uri(root)).empty();
  return std::ranges::any_of(
      list_table_directory(storage, resolve_table_uri(root, DirectoryMarkers::kIcebergDirectory)),
      is_iceberg_metadata_name, &DirectoryEntry::name);
}

// A removed file and its replacement have the same rows. Files of which the table knows none only share its directory.
void check_coexistence(const InputStorage& storage, const std::string& root, const TableSnapshot& snapshot,
                       const std::vector<const InputFile*>& files, FileListMemory& memory) {
  std::unordered_map<std::string, size_t> indices;
  for (const InputFile* file : files) indices.emplace(identify_file(file->uri), indices.size());
  const auto find_index = [&](const std::string& uri) {
    const auto entry = indices.find(identify_file(uri));
    return entry == indices.end() ? std::nullopt : std::optional(entry->second);
  };
  const ListedFiles listed{indices.size(), find_index};
  std::set<size_t> live_indices;
  for (const TableDataFile& file : snapshot.files) {
    if (const std::optional<size_t> index = find_index(file.uri)) live_indices.insert(*index);
  }
  if (listed.count == 1 || live_indices.size() == listed.count) return;
  const size_t count =
      snapshot.description.format == TableFormat::kDelta
          ? count_coexisting_delta_files(storage, root, snapshot.description.snapshot.version.value_or(0),
                                         std::move(live_indices), listed, memory)
          : count_coexisting_iceberg_files(storage, root, listed, memory);
  if (count == 0 || count >= listed.count) return;
  throw_refused(
      "cannot read {} files of the table {} by themselves: no retained snapshot has more than {} of them, so they may "
      "repeat rows or have deleted ones; set input.paths to the table, and input.snapshot for an earlier snapshot",
      listed.count, quote_text(root), count);
}

uint64_t estimate_snapshot_memory(const TableSnapshot& snapshot) {
  uint64_t size_bytes = 0;
  for (const TableDataFile& file : snapshot.files)
    size_bytes += 2 * (sizeof(file) + file.uri.size()) + file.deleted_rows.get_memory_bytes();
  return size_bytes;
}

void check_listed_files(const InputStorage& storage, const std::string& root, TableFormat format,
                        const std::vector<const InputFile*>& files, FileListMemory& memory) {
  const TableSnapshot snapshot = resolve_snapshot(storage, root, format, {}, memory);
  std::unordered_map<std::string, const TableDataFile*> files_by_identity;
  for (const TableDataFile& file : snapshot.files) files_by_identity[identify_file(file.uri)] = &file;
  const bool has_mapping = std::ranges::any_of(snapshot.description.columns, [](const TableColumn& column) {
    return column.field_id || column.stored_names != std::vector{column.name};
  });
  create_task_runner(root).run_parallel(files.size(), [&](size_t index) {
    const InputFile& file = *files[index];
    const auto entry = files_by_identity.find(identify_file(file.uri));
    std::optional<std::string> difference;
    if (entry == files_by_identity.end() && snapshot.may_have_earlier_deletes) {
      difference = "no longer has it, and may have deleted some of its rows before";
    } else if (entry != files_by_identity.end() && !entry->second->deleted_rows.empty()) {
      difference = fmt::format("has deleted {} of its rows", entry->second->deleted_rows.get_row_count());
    } else if (has_mapping) {
      difference = find_mapping_difference(storage, snapshot.description, file);
    }
    if (!difference) return;
    throw_refused(
        "cannot read file {} by itself: its table {}; set input.paths to the table {}, and input.snapshot for an "
        "earlier snapshot",
        quote_text(file.uri), *difference, quote_text(root));
  });
  FileListMemory history_memory(memory, estimate_snapshot_memory(snapshot));
  check_coexistence(storage, root, snapshot, files, history_memory);
}

// Like weakly_canonical, but resolves the directory of consecutive files once.
class PathResolver {
 public:
  std::string resolve_path(const std::string& path) {
    std::error_code error;
    const size_t name_offset = path.rfind('/') + 1;
    if (std::string_view(path).substr(0, name_offset) != directory_) {
      directory_ = path.substr(0, name_offset);
      is_canonical_ = (std::filesystem::weakly_canonical(directory_, error) / "").native() == directory_;
    }
    struct stat status{};
    if (is_canonical_ && ::lstat(path.c_str(), &status) == 0 && !S_ISLNK(status.st_mode)) return path;
    return std::filesystem::weakly_canonical(path, error);
  }

 private:
  std::string directory_;
  bool is_canonical_ = false;
};

// Returns the Parquet files that `paths` name or that links reach, with their resolved URIs.
std::map<const InputFile*, std::string> list_named_files(std::span<const InputFile> files,
                                                         const std::unordered_set<std::string>& paths) {
  constexpr size_t kTaskFileCount = 1024;
  std::map<const InputFile*, std::string> uris_by_file;
  std::mutex mutex;
  IoTaskRunner().run_parallel((files.size() + kTaskFileCount - 1) / kTaskFileCount, [&](size_t task_index) {
    PathResolver path_resolver;
    for (const InputFile& file : files.subspan(task_index * kTaskFileCount) | std::views::take(kTaskFileCount)) {
      const bool is_remote = file.uri.starts_with(kS3Scheme);
      if (file.csv || file.row_count == 0 || !(is_remote || file.uri.starts_with('/'))) continue;
      std::string uri = is_remote ? file.uri : path_resolver.resolve_path(file.uri);
      if (uri == file.uri && !paths.contains(normalize_spelling(uri))) continue;
      const std::lock_guard lock(mutex);
      uris_by_file.emplace(&file, std::move(uri));
    }
  });
  return uris_by_file;
}

// An access policy need not cover the directories above the input.
std::optional<TableFormat> find_visible_table_format(const InputStorage& storage, const std::string& directory) {
  try {
    return find_table_format(storage, directory);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kAccessDenied) throw;
    return std::nullopt;
  }
}

}  // namespace

std::optional<Inventory> find_table_inventory(const InputStorage& storage, const JobInput& input,
                                              FileListMemory& memory) {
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
  TableSnapshot snapshot = resolve_snapshot(storage, uri, **format, input.snapshot, memory);
  uint64_t size_bytes = 0;
  for (const TableDataFile& file : snapshot.files)
    size_bytes += estimate_table_file_memory(file.uri, file.deleted_rows);
  memory.reserve_bytes(size_bytes);
  std::vector<InputFile> files(snapshot.files.size());
  create_task_runner(uri).run_parallel(files.size(), [&](size_t index) {
    files[index] = pin_data_file(storage, path, snapshot.description, std::move(snapshot.files[index]));
  });
  std::erase_if(files, [](const InputFile& file) { return file.row_count == 0; });
  if (files.empty()) throw_invalid_table(path, describe_snapshot(snapshot.description.snapshot) + " has no rows");
  std::vector<std::string> column_order = list_column_order(snapshot.description);
  return assemble_inventory(std::move(files), input, std::move(column_order), std::move(snapshot.description));
}

void check_table_file_list(const InputStorage& storage, std::span<const InputFile> files, const JobInput& input,
                           FileListMemory& memory) {
  if (!reader_rules::kTables.applies_to(input.reader_version) || input.is_replay) return;
  // The listing of a directory or a pattern refuses one inside a table.
  std::unordered_set<std::string> paths;
  for (const std::string& path : input.paths) paths.insert(normalize_spelling(path));
  std::map<std::string, std::vector<const InputFile*>> files_by_ancestor;
  for (const auto& [file, uri] : list_named_files(files, paths)) {
    for (size_t end = uri.find('/', uri.starts_with(kS3Scheme) ? kS3Scheme.size() : 1); end != std::string::npos;
         end = uri.find('/', end + 1))
      files_by_ancestor[uri.substr(0, end)].push_back(file);
  }
  if (files_by_ancestor.empty()) return;
  std::vector<std::pair<std::string, std::optional<TableFormat>>> ancestors;
  ancestors.reserve(files_by_ancestor.size());
  for (const auto& [directory, ignored] : files_by_ancestor) ancestors.emplace_back(directory, std::nullopt);
  create_task_runner(ancestors.back().first).run_parallel(ancestors.size(), [&](size_t index) {
    ancestors[index].second = find_visible_table_format(storage, ancestors[index].first + '/');
  });
  FileListMemory table_memory(memory, estimate_file_list_memory(files));
  for (const auto& [directory, format] : ancestors) {
    if (format && has_commits(confine_storage(storage, {}), directory, *format))
      check_listed_files(storage, directory, *format, files_by_ancestor.at(directory), table_memory);
  }
}

}  // namespace exactsplit
