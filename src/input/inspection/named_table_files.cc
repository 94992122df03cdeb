#include "input/inspection/named_table_files.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <ranges>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "common/canonical_json.h"
#include "input/inspection/named_file_markers.h"
#include "input/inspection/table_resolution.h"
#include "input/inventory/path_index.h"
#include "input/parquet/table_columns.h"
#include "input/paths/file_uri.h"
#include "input/tables/delta/delta_snapshot.h"
#include "input/tables/iceberg/iceberg_snapshot.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

// Returns why reading the file by its own column names differs from reading it as a file of `table`.
std::optional<std::string> find_mapping_difference(const InputStorage& storage, const TableDescription& table,
                                                   const InputFile& file) {
  // The pinned version of a local:// file may be a digest.
  const ParquetFooter footer = read_footer(
      storage, file.uri,
      is_local_uri(file.uri) ? fetch_file_status(file.uri, storage) : FileStatus{file.version, file.size_bytes});
  const std::vector<std::string>& names = footer.schema->names.get_names();
  std::vector<bool> is_mapped(names.size());
  for (const TableColumn& column : table.columns) {
    const std::optional<size_t> index = find_stored_column(table, column, *footer.schema, file.uri);
    if (!index && !std::holds_alternative<std::monostate>(column.default_value))
      return fmt::format("has a default for the column {}, which the file lacks", quote_text(column.name));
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

// Returns the identities that the local:// and plain `paths` have on this worker, whether or not it has the files.
// Returns none without a local:// path, because one call then checks all files of the job.
std::set<std::string> list_path_identities(const InputStorage& storage, const std::vector<std::string>& paths) {
  std::set<std::string> identities;
  if (storage.data_directory.empty() || std::ranges::none_of(paths, is_local_uri)) return identities;
  const std::filesystem::path data_directory = std::filesystem::absolute(storage.data_directory);
  for (const std::string& path : paths) {
    // A plain path is not resolved, because its mount may block on this worker.
    identities.insert(is_local_uri(path) ? identify_file(resolve_file_path(normalize_local_uri(path), data_directory))
                                         : normalize_spelling(path));
  }
  return identities;
}

// A removed file and its replacement have the same rows. Both may remain after their snapshots have expired.
// Other workers may hold files of `path_identities`. Those count only if this table's history names them, because each
// worker may have a table of its own at `root`. Only a complete history shows that a file was never this table's.
void check_coexistence(const InputStorage& storage, const std::string& root, const TableSnapshot& snapshot,
                       const std::vector<const NamedFile*>& files, const std::set<std::string>& path_identities,
                       FileListMemory& memory) {
  std::unordered_map<std::string, size_t> indices;
  for (const NamedFile* file : files) indices.emplace(identify_file(file->location), indices.size());
  const size_t held_count = indices.size();
  const std::string prefix = identify_file(root);  // Ends in a slash.
  for (auto entry = path_identities.lower_bound(prefix); entry != path_identities.end() && entry->starts_with(prefix);
       ++entry)
    indices.emplace(*entry, indices.size());
  std::vector<std::atomic<bool>> is_in_history(indices.size());
  const auto find_index = [&](const std::string& uri) -> std::optional<size_t> {
    const auto entry = indices.find(identify_file(uri));
    if (entry == indices.end()) return std::nullopt;
    is_in_history[entry->second] = true;
    return entry->second;
  };
  const ListedFiles listed{indices.size(), find_index};
  std::set<size_t> live_indices;
  for (const TableDataFile& file : snapshot.files) {
    if (const std::optional<size_t> index = find_index(file.uri)) live_indices.insert(*index);
  }
  if (listed.count == 1 || live_indices.size() == listed.count) return;
  const bool is_delta = snapshot.description.format == TableFormat::kDelta;
  const uint64_t version = snapshot.description.snapshot.version.value_or(0);
  const size_t count =
      is_delta ? count_coexisting_delta_files(storage, root, version, std::move(live_indices), listed, memory)
               : count_coexisting_iceberg_files(storage, root, listed, memory);
  const size_t file_count = held_count + std::ranges::count(is_in_history | std::views::drop(held_count), true,
                                                            [](const auto& flag) { return flag.load(); });
  if (file_count < listed.count && (is_delta ? has_expired_delta_commits(storage, root, version)
                                             : has_expired_iceberg_snapshots(storage, root, memory))) {
    throw_refused(
        "cannot read {} files of the table {} by themselves: no retained snapshot of this worker's copy has {} of "
        "them, and its "
        "earlier ones have expired, so they may repeat rows; set input.paths to the table on shared storage, or move "
        "the files "
        "out of its directory",
        listed.count, quote_text(root), listed.count - file_count);
  }
  if (file_count == 1 || count >= file_count) return;
  throw_refused(
      "cannot read {} files of the table {} by themselves: no retained snapshot has more than {} of them, so they may "
      "repeat rows or have deleted ones; set input.paths to the table, and input.snapshot for an earlier snapshot, or "
      "move the files out of its directory",
      file_count, quote_text(root), count);
}

void check_listed_files(const InputStorage& storage, const std::string& root, TableFormat format,
                        const std::vector<const NamedFile*>& files, const std::set<std::string>& path_identities,
                        FileListMemory& memory) {
  const TableSnapshot snapshot = resolve_snapshot(storage, root, format, {.accepts_newest_metadata = true}, memory);
  std::unordered_map<std::string, const TableDataFile*> files_by_identity;
  for (const TableDataFile& file : snapshot.files) files_by_identity[identify_file(file.uri)] = &file;
  const bool has_mapping = std::ranges::any_of(snapshot.description.columns, [](const TableColumn& column) {
    return column.field_id || column.stored_names != std::vector{column.name};
  });
  create_task_runner(root).run_parallel(files.size(), [&](size_t index) {
    const InputFile& file = *files[index]->file;
    const auto entry = files_by_identity.find(identify_file(files[index]->location));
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
  check_coexistence(storage, root, snapshot, files, path_identities, history_memory);
}

// A directory above named Parquet files.
struct Ancestor {
  std::string directory;
  std::vector<const NamedFile*> files;
  std::optional<TableFormat> format;
};

std::vector<Ancestor> probe_ancestors(const InputStorage& storage, const std::vector<NamedFile>& files) {
  std::map<std::string_view, std::vector<const NamedFile*>> files_by_directory;
  for (const NamedFile& file : files) {
    if (file.file->csv) continue;
    for (const std::string_view directory : file.list_ancestors()) files_by_directory[directory].push_back(&file);
  }
  std::vector<Ancestor> ancestors;
  ancestors.reserve(files_by_directory.size());
  for (auto& [directory, directory_files] : files_by_directory)
    ancestors.push_back({std::string(directory.substr(0, directory.size() - 1)), std::move(directory_files)});
  if (ancestors.empty()) return ancestors;
  create_task_runner(ancestors.back().directory).run_parallel(ancestors.size(), [&](size_t index) {
    ancestors[index].format = find_visible_table_format(storage, ancestors[index].directory + '/');
  });
  return ancestors;
}

}  // namespace

void check_table_file_list(const InputStorage& storage, std::span<const InputFile> files, const JobInput& input,
                           FileListMemory& memory) {
  if (!reader_rules::kTables.applies_to(input.reader_version) || input.is_replay) return;
  std::vector<NamedFile> named_files = list_named_files(storage, files, input.paths);
  FileListMemory table_memory(memory, estimate_file_list_memory(files));
  std::unordered_set<const InputFile*> table_files;
  std::optional<std::set<std::string>> path_identities;
  for (const auto& [directory, directory_files, format] : probe_ancestors(storage, named_files)) {
    if (!format || !has_commits(storage, directory, *format)) continue;
    if (!path_identities) path_identities = list_path_identities(storage, input.paths);
    check_listed_files(storage, directory, *format, directory_files, *path_identities, table_memory);
    for (const NamedFile* file : directory_files) table_files.insert(file->file);
  }
  if (!reader_rules::kTableFileChecks.applies_to(input.reader_version)) return;
  std::erase_if(named_files, [&](const NamedFile& file) { return table_files.contains(file.file); });
  check_named_file_markers(storage, named_files, input.reader_version);
}

}  // namespace exactsplit
