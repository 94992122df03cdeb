#include "input/inspection/table_resolution.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "input/inventory/path_index.h"
#include "input/io/input_path.h"
#include "input/paths/file_uri.h"
#include "input/tables/delta/delta_snapshot.h"
#include "input/tables/directory_markers.h"
#include "input/tables/iceberg/iceberg_snapshot.h"
#include "input/tables/table_root.h"
#include "input/tables/table_storage.h"

namespace exactsplit {
namespace {

bool have_same_rows(const TableSnapshot& first, const TableSnapshot& second) {
  const auto index_files = [](const TableSnapshot& snapshot) {
    std::map<std::string, DeletedRows> deleted_rows_by_file;
    for (const TableDataFile& file : snapshot.files) deleted_rows_by_file[identify_file(file.uri)] = file.deleted_rows;
    return deleted_rows_by_file;
  };
  return std::ranges::equal(first.description.columns, second.description.columns, {}, &TableColumn::name,
                            &TableColumn::name) &&
         index_files(first) == index_files(second);
}

}  // namespace

IoTaskRunner create_task_runner(const std::string& uri) {
  constexpr size_t kRequestCount = 64;
  return uri.starts_with(kS3Scheme) ? IoTaskRunner(kRequestCount, 0, /*is_remote=*/true) : IoTaskRunner();
}

std::optional<TableFormat> find_visible_table_format(const InputStorage& storage, const std::string& path) {
  try {
    return find_table_format(storage, path);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kAccessDenied) throw;
    return std::nullopt;
  }
}

bool has_commits(const InputStorage& storage, const std::string& root, TableFormat format) {
  const std::vector<DirectoryEntry> entries =
      list_table_directory(confine_storage(storage, {}), get_commit_directory(root, format));
  return format == TableFormat::kDelta ? !entries.empty()
                                       : std::ranges::any_of(entries, is_iceberg_metadata_name, &DirectoryEntry::name);
}

TableSnapshot resolve_snapshot(const InputStorage& storage, const std::string& uri, TableFormat format,
                               const SnapshotRequest& request, FileListMemory& memory) {
  const bool has_two_formats =
      format == TableFormat::kDelta && !request.selector.version && has_commits(storage, uri, TableFormat::kIceberg);
  if (format == TableFormat::kIceberg || (has_two_formats && request.selector.id))
    return resolve_iceberg_snapshot(storage, uri, request, memory);
  TableSnapshot snapshot = resolve_delta_snapshot(storage, uri, request, memory);
  if (!has_two_formats || snapshot.publishes_iceberg_metadata || !request.compares_formats) return snapshot;
  FileListMemory iceberg_memory(memory, 2 * estimate_snapshot_memory(snapshot));
  const SnapshotRequest iceberg_request{.selector = request.selector, .accepts_newest_metadata = true};
  if (have_same_rows(snapshot, resolve_iceberg_snapshot(storage, uri, iceberg_request, iceberg_memory)))
    return snapshot;
  throw_invalid_table(
      uri, fmt::format("it is both a Delta Lake and an Iceberg table, whose rows differ, as after a migration; for "
                       "Iceberg, put the metadata file that its catalog names in input.paths, and for Delta Lake, set "
                       "input.snapshot to {{\"version\": {}}}",
                       snapshot.description.snapshot.version.value_or(0)));
}

uint64_t estimate_snapshot_memory(const TableSnapshot& snapshot) {
  uint64_t size_bytes = 0;
  for (const TableDataFile& file : snapshot.files)
    size_bytes += 2 * (sizeof(file) + file.uri.size()) + file.deleted_rows.get_memory_bytes();
  return size_bytes;
}

std::string identify_file(const std::string& uri) {
  std::error_code error;
  return normalize_spelling(uri.starts_with('/') ? std::filesystem::weakly_canonical(uri, error).native() : uri);
}

ParquetFooter read_footer(const InputStorage& storage, const std::string& uri, const FileStatus& status) {
  const std::unique_ptr<FileReader> reader = open_file(uri, status, storage);
  ParquetFooter footer;
  reader->run_with_version_check([&] { footer = read_parquet_footer(*reader); });
  return footer;
}

}  // namespace exactsplit
