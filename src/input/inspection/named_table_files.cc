#include "input/inspection/named_table_files.h"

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
#include "input/inspection/table_resolution.h"
#include "input/inventory/path_index.h"
#include "input/io/file_operation.h"
#include "input/parquet/table_columns.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/paths/synthetic_uri.h"
#include "input/tables/delta/delta_snapshot.h"
#include "input/tables/directory_markers.h"
#include "input/tables/iceberg/iceberg_snapshot.h"
#include "model/reader_rules.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

struct NamedFile {
  const InputFile* file;
  std::string location;  // Its canonical path, or its s3:// URI.
};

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

// A removed file and its replacement have the same rows. Both may remain after their snapshots have expired.
void check_coexistence(const InputStorage& storage, const std::string& root, const TableSnapshot& snapshot,
                       const std::vector<const NamedFile*>& files, FileListMemory& memory) {
  std::unordered_map<std::string, size_t> indices;
  for (const NamedFile* file : files) indices.emplace(identify_file(file->location), indices.size());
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
  if (count >= listed.count) return;
  throw_refused(
      "cannot read {} files of the table {} by themselves: no retained snapshot has more than {} of them, so they may "
      "repeat rows or have deleted ones; set input.paths to the table, and input.snapshot for an earlier snapshot, or "
      "move the files out of its directory",
      listed.count, quote_text(root), count);
}

void check_listed_files(const InputStorage& storage, const std::string& root, TableFormat format,
                        const std::vector<const NamedFile*>& files, FileListMemory& memory) {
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

// Returns the files that `paths` name or that links reach, in the order of `files`. The listing of a directory or a
// pattern has checked the others.
std::vector<NamedFile> list_named_files(const InputStorage& storage, std::span<const InputFile> files,
                                        const std::vector<std::string>& paths) {
  constexpr size_t kTaskFileCount = 1024;
  std::unordered_set<std::string> spellings;
  for (const std::string& path : paths) spellings.insert(normalize_spelling(path));
  std::error_code error;
  const std::filesystem::path data_directory = std::filesystem::weakly_canonical(storage.data_directory, error);
  std::vector<NamedFile> named_files;
  std::mutex mutex;
  IoTaskRunner().run_parallel((files.size() + kTaskFileCount - 1) / kTaskFileCount, [&](size_t task_index) {
    PathResolver path_resolver;
    for (const InputFile& file : files.subspan(task_index * kTaskFileCount) | std::views::take(kTaskFileCount)) {
      if (file.row_count == 0 || file.uri.starts_with(kSyntheticScheme)) continue;
      const std::string path = is_local_uri(file.uri) ? resolve_file_path(file.uri, data_directory).native() : file.uri;
      std::string location = path.starts_with(kS3Scheme) ? path : path_resolver.resolve_path(path);
      if (location == path && !spellings.contains(normalize_spelling(file.uri))) continue;
      const std::lock_guard lock(mutex);
      named_files.push_back({&file, std::move(location)});
    }
  });
  std::ranges::sort(named_files, {}, &NamedFile::file);
  return named_files;
}

// `root` ends in "/". A marker that access rules hide counts as absent.
bool has_marker(const InputStorage& storage, const std::string& root, std::string_view name) {
  if (!root.starts_with(kS3Scheme)) {
    const FileOperationScope scope(root);
    std::error_code error;
    return std::filesystem::is_directory(root + std::string(name), error);
  }
  const S3Location prefix = parse_s3_uri(root);
  try {
    return !storage.get_s3_client()
                .probe_prefix({prefix.bucket, fmt::format("{}{}/", prefix.key, name)}, prefix.key)
                .empty();
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kAccessDenied) throw;
    return false;
  }
}

// A directory above named files, and what it is.
struct Ancestor {
  std::vector<const NamedFile*> parquet_files;
  bool is_partition_root = false;  // Only partition directories lead from it to one of the files.
  std::optional<TableFormat> format;
  bool is_hudi_table = false;
  bool is_stream_output = false;
};

std::map<std::string, Ancestor> probe_ancestors(const InputStorage& storage, const std::vector<NamedFile>& files,
                                                bool finds_unreadable_tables) {
  std::map<std::string, Ancestor> ancestors;
  for (const NamedFile& file : files) {
    const std::string& uri = file.location;
    const size_t root_size = uri.starts_with(kS3Scheme) ? kS3Scheme.size() : 0;
    bool is_partition_root = true;
    for (size_t end = uri.rfind('/'); end > root_size;) {
      Ancestor& ancestor = ancestors[uri.substr(0, end)];
      if (!file.file->csv) ancestor.parquet_files.push_back(&file);
      ancestor.is_partition_root = ancestor.is_partition_root || is_partition_root;
      const size_t parent_end = uri.rfind('/', end - 1);
      is_partition_root = is_partition_root && is_partition_name(uri.substr(parent_end + 1, end - parent_end - 1));
      end = parent_end;
    }
  }
  std::vector<std::function<void()>> probes;
  for (auto& [directory, ancestor] : ancestors) {
    if (!ancestor.parquet_files.empty())
      probes.emplace_back([&] { ancestor.format = find_visible_table_format(storage, directory + '/'); });
    if (!finds_unreadable_tables) continue;
    if (!ancestor.parquet_files.empty()) {
      probes.emplace_back(
          [&] { ancestor.is_hudi_table = has_marker(storage, directory + '/', DirectoryMarkers::kHudiDirectory); });
    }
    if (!ancestor.is_partition_root) continue;
    probes.emplace_back([&] {
      ancestor.is_stream_output = has_marker(storage, directory + '/', DirectoryMarkers::kStreamLogDirectory);
    });
  }
  if (!probes.empty())
    create_task_runner(ancestors.rbegin()->first).run_parallel(probes.size(), [&](size_t index) { probes[index](); });
  return ancestors;
}

void check_unreadable_tables(const std::vector<NamedFile>& files, const std::map<std::string, Ancestor>& ancestors,
                             uint32_t reader_version) {
  DirectoryMarkers markers;
  for (const auto& [directory, ancestor] : ancestors) {
    if (ancestor.is_hudi_table) markers.add_entry(fmt::format("{}/{}", directory, DirectoryMarkers::kHudiDirectory));
    if (ancestor.is_stream_output)
      markers.add_entry(fmt::format("{}/{}", directory, DirectoryMarkers::kStreamLogDirectory));
  }
  for (const NamedFile& file : files) {
    markers.add_data_file(file.location, reader_version);
    markers.check_ancestors(file.location, file.file->uri);
  }
}

}  // namespace

void check_table_file_list(const InputStorage& storage, std::span<const InputFile> files, const JobInput& input,
                           FileListMemory& memory) {
  if (!reader_rules::kTables.applies_to(input.reader_version) || input.is_replay) return;
  const bool finds_unreadable_tables = reader_rules::kTableFileChecks.applies_to(input.reader_version);
  const std::vector<NamedFile> named_files = list_named_files(storage, files, input.paths);
  const std::map<std::string, Ancestor> ancestors = probe_ancestors(storage, named_files, finds_unreadable_tables);
  if (finds_unreadable_tables) check_unreadable_tables(named_files, ancestors, input.reader_version);
  FileListMemory table_memory(memory, estimate_file_list_memory(files));
  for (const auto& [directory, ancestor] : ancestors) {
    if (ancestor.format && has_commits(storage, directory, *ancestor.format))
      check_listed_files(storage, directory, *ancestor.format, ancestor.parquet_files, table_memory);
  }
}

}  // namespace exactsplit
