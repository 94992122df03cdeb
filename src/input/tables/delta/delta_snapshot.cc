#include "input/tables/delta/delta_snapshot.h"

#include <strings.h>

#include <algorithm>
#include <atomic>
#include <climits>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/tables/deletion_vector.h"
#include "input/tables/delta/delta_schema.h"
#include "input/tables/delta/log_actions.h"
#include "input/tables/delta/log_segment.h"
#include "input/tables/delta/log_state.h"
#include "input/tables/table_storage.h"

namespace exactsplit {
namespace {

// A file that the snapshot needs has been removed.
struct AbsentFileError : std::exception {
  explicit AbsentFileError(std::string file_uri) : uri(std::move(file_uri)) {}
  std::string uri;
};

// Commits are fetched concurrently, up to this size each.
constexpr uint64_t kCommitPrefixBytes = uint64_t{128} << 10;

// The file list that follows a replay needs several times its memory, so a refusal names that.
void reserve_state(FileListMemory& memory, uint64_t size_bytes, uint64_t file_count, uint64_t max_added_bytes = 0) {
  memory.reserve_bytes(size_bytes, size_bytes + max_added_bytes + file_count * estimate_file_memory(""));
}

void apply_checkpoint_file(const InputStorage& storage, const std::string& uri, LogState& state,
                           FileListMemory& memory) {
  const std::unique_ptr<FileReader> reader = open_table_file(storage, uri);
  if (!reader) throw AbsentFileError(uri);
  uint64_t buffer_bytes = 0;
  uint64_t max_buffer_bytes = 0;
  const auto reserve_bytes = [&](uint64_t size_bytes) {
    buffer_bytes = size_bytes;
    reserve_state(memory, state.file_bytes + buffer_bytes, state.files.size(), max_buffer_bytes);
  };
  const auto apply_action = [&](const nlohmann::json& action) {
    if (!action.contains("remove")) state.apply_action(action, uri);
    reserve_bytes(buffer_bytes);
  };
  if (uri.ends_with(".json")) return read_json_actions(*reader, {}, reserve_bytes, apply_action);
  const auto resize_charge = [&](uint64_t /*old_bytes*/, uint64_t new_bytes, uint64_t max_bytes) {
    max_buffer_bytes = max_bytes;
    if (new_bytes > std::exchange(buffer_bytes, new_bytes)) reserve_bytes(new_bytes);
  };
  read_parquet_actions(*reader, resize_charge, apply_action);
}

struct OpenCommit {
  std::unique_ptr<FileReader> reader;  // Null if the commit is absent.
  Bytes prefix;
};

// `held_bytes` is the memory of the prefixes of the commits that are open with it.
void apply_commit(OpenCommit commit, uint64_t held_bytes, LogState& state, FileListMemory& memory) {
  const std::string& uri = commit.reader->get_uri();
  if (commit.prefix.empty()) throw_refused("the commit {} is empty", quote_text(uri));
  // A commit's actions have no order, and one may add the file that it removes.
  LogState additions{.table_uri = state.table_uri};
  uint64_t buffer_bytes = 0;
  const auto reserve_bytes = [&](uint64_t size_bytes) {
    buffer_bytes = size_bytes;
    reserve_state(memory, held_bytes + buffer_bytes + state.file_bytes + additions.file_bytes,
                  state.files.size() + additions.files.size());
  };
  read_json_actions(*commit.reader, std::move(commit.prefix), reserve_bytes, [&](const nlohmann::json& action) {
    (action.contains("add") ? additions : state).apply_action(action, uri);
    reserve_bytes(buffer_bytes);
  });
  state.merge_files(std::move(additions));
}

void apply_commits(const InputStorage& storage, Range versions, LogState& state, FileListMemory& memory) {
  IoTaskRunner task_runner;
  for (uint64_t first = versions.begin; first < versions.end; first += task_runner.get_thread_count()) {
    std::vector<OpenCommit> commits(std::min<uint64_t>(task_runner.get_thread_count(), versions.end - first));
    std::atomic<uint64_t> held_bytes = 0;
    task_runner.run_parallel(commits.size(), [&](size_t index) {
      auto& [reader, prefix] = commits[index];
      reader = open_table_file(storage, get_commit_uri(state.table_uri, first + index));
      if (!reader) return;
      const uint64_t size_bytes = std::min(kCommitPrefixBytes, reader->get_size());
      reserve_state(memory, state.file_bytes + (held_bytes += size_bytes), state.files.size());
      if (size_bytes > 0) prefix = reader->read_bytes(0, size_bytes);
    });
    for (size_t index = 0; index < commits.size(); ++index) {
      if (!commits[index].reader) throw AbsentFileError(get_commit_uri(state.table_uri, first + index));
      apply_commit(std::move(commits[index]), held_bytes, state, memory);
    }
  }
}

TableDataFile convert_file(const InputStorage& storage, const std::string& table_uri, const DeltaSchema& schema,
                           const std::string& uri, const AddedFile& added, TableMemory& memory) {
  TableDataFile file{.uri = uri, .stored_row_count = added.stored_row_count};
  for (const DeltaPartitionColumn& column : schema.partition_columns) {
    const auto value = std::ranges::find_if(added.partition_values, [&](const auto& entry) {
      return ::strcasecmp(entry.first.c_str(), column.physical_name.c_str()) == 0;
    });
    file.constants.push_back({column.column_index, value == added.partition_values.end()
                                                       ? TableValue()
                                                       : parse_partition_value(schema, column, value->second)});
  }
  if (!added.deletion_vector) return file;
  std::optional<DeletedRows> deleted_rows = read_deleted_rows(storage, table_uri, *added.deletion_vector, memory);
  if (!deleted_rows) throw AbsentFileError(added.deletion_vector->find_uri(table_uri).value_or(""));
  file.deleted_rows = std::move(*deleted_rows);
  return file;
}

TableSnapshot replay_log(const InputStorage& storage, const std::string& table_uri, const LogSegment& segment,
                         FileListMemory& memory) {
  LogState state{.table_uri = table_uri};
  for (const std::string& uri : segment.checkpoint_uris) apply_checkpoint_file(storage, uri, state, memory);
  for (const std::string& uri : std::exchange(state.sidecar_uris, {}))
    apply_checkpoint_file(storage, uri, state, memory);
  apply_commits(storage, segment.commit_versions, state, memory);
  if (state.protocol.is_null() || state.metadata.is_null()) throw_refused("its log has no protocol or no metaData");
  DeltaSchema schema = parse_delta_schema(state.protocol, state.metadata);
  std::vector<std::pair<const std::string*, const AddedFile*>> added_files;
  uint64_t max_added_bytes = 0;
  for (const auto& [key, file] : state.files) {
    max_added_bytes += estimate_any_file_memory(key.first);
    if (const auto& vector = file.deletion_vector)
      max_added_bytes += estimate_max_deleted_memory(vector->row_count, CHAR_BIT * vector->size_bytes);
    if (!added_files.empty() && *added_files.back().first == key.first)
      throw_refused("its log adds the file {} with two deletion vectors", quote_text(key.first));
    added_files.emplace_back(&key.first, &file);
  }
  std::vector<TableDataFile> files(added_files.size());
  TableMemory table_memory(memory, state.file_bytes, max_added_bytes);
  IoTaskRunner().run_parallel(files.size(), [&](size_t index) {
    files[index] =
        convert_file(storage, table_uri, schema, *added_files[index].first, *added_files[index].second, table_memory);
  });
  return {{TableFormat::kDelta, {.version = segment.version}, std::move(schema.columns)},
          std::move(files),
          schema.allows_deletion_vectors,
          schema.publishes_iceberg_metadata};
}

}  // namespace

TableSnapshot resolve_delta_snapshot(const InputStorage& storage, const std::string& uri,
                                     const SnapshotRequest& request, FileListMemory& memory) {
  for (LogSegment segment = select_log_segment(storage, uri, request, memory);;) {
    try {
      return replay_log(storage, uri, segment, memory);
    } catch (const AbsentFileError& error) {
      // A writer removes old commits after it has written a checkpoint, which may follow the listing.
      LogSegment new_segment = select_log_segment(storage, uri, request, memory);
      if (new_segment.commit_versions.begin <= segment.commit_versions.begin) {
        throw_expired_snapshot(uri, {.version = segment.version},
                               fmt::format("its file {} is absent", quote_text(error.uri)));
      }
      segment = std::move(new_segment);
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kRefused || error.get_cause() == ErrorCause::kAccessDenied ||
          error.get_cause() == ErrorCause::kMemoryLimit || error.get_cause() == ErrorCause::kForbidden)
        throw;
      throw_invalid_table(uri, error.what());
    }
  }
}

size_t count_coexisting_delta_files(const InputStorage& storage, const std::string& uri, uint64_t version,
                                    std::set<size_t> live_indices, const ListedFiles& listed, FileListMemory& memory) {
  size_t max_count = live_indices.size();
  // Undoes one commit after the other.
  for (; version > 0 && max_count < listed.count; --version) {
    const std::unique_ptr<FileReader> reader = open_table_file(storage, get_commit_uri(uri, version));
    if (!reader) break;
    std::set<size_t> removed_indices;
    const auto undo_action = [&](const nlohmann::json& action) {
      const auto find_index = [&](std::string_view name) {
        const std::optional<std::string> file_uri = find_action_file(uri, action, name);
        return file_uri ? listed.find_index(*file_uri) : std::nullopt;
      };
      if (const std::optional<size_t> index = find_index("add")) live_indices.erase(*index);
      if (const std::optional<size_t> index = find_index("remove")) removed_indices.insert(*index);
    };
    read_json_actions(*reader, {}, [&](uint64_t size_bytes) { memory.reserve_bytes(size_bytes); }, undo_action);
    live_indices.merge(removed_indices);
    max_count = std::max(max_count, live_indices.size());
  }
  return max_count;
}

// A clean-up deletes the oldest commits first, and commit 0 removes no file.
bool has_expired_delta_commits(const InputStorage& storage, const std::string& uri, uint64_t version) {
  return version > 0 && !open_table_file(storage, get_commit_uri(uri, 1));
}

}  // namespace exactsplit
