#include "input/tables/iceberg/iceberg_snapshot.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <ranges>
#include <utility>
#include <vector>

#include "common/canonical_json.h"
#include "input/tables/iceberg/iceberg_deletes.h"
#include "input/tables/iceberg/iceberg_files.h"
#include "input/tables/iceberg/iceberg_manifests.h"
#include "input/tables/iceberg/metadata_search.h"

namespace exactsplit {
namespace {

constexpr uint64_t kManifestTaskBytes = uint64_t{3} << 20;
constexpr uint64_t kMaxEstimateBytes = uint64_t{1} << 40;

struct LiveEntries {
  std::vector<IcebergEntry> data_files;  // Sorted by path.
  std::vector<IcebergEntry> delete_files;
  uint64_t size_bytes = 0;
};

uint64_t estimate_entry_memory(const IcebergEntry& entry) {
  if (entry.content == IcebergContent::kData) return estimate_any_file_memory(entry.path);
  return 2 * sizeof(entry) + entry.path.size() + entry.referenced_path.size();
}

// Frees the metadata, which may be far larger than both results.
std::pair<IcebergScan, IcebergFiles> select_scan(const InputStorage& storage, const std::string& uri,
                                                 const SnapshotRequest& request, FileListMemory& memory) {
  const IcebergMetadata metadata = read_iceberg_metadata(storage, uri, request, memory);
  IcebergScan scan = metadata.select_scan(request.selector, request.reader_version);
  IcebergFiles files(storage, uri, scan.description.snapshot, metadata);
  return {std::move(scan), std::move(files)};
}

std::vector<IcebergManifest> list_manifests(const IcebergScan& scan, const IcebergFiles& files) {
  std::vector<IcebergManifest> manifests;
  if (scan.manifest_list_path) {
    files.read_file(*scan.manifest_list_path,
                    [&](const FileReader& reader) { manifests = read_manifest_list(reader); });
  }
  for (const std::string& path : scan.manifest_paths) manifests.push_back({.path = path});
  return manifests;
}

LiveEntries read_live_entries(const IcebergScan& scan, const IcebergFiles& files, FileListMemory& memory) {
  const std::vector<IcebergManifest> manifests = list_manifests(scan, files);
  double expected_count = 0;
  for (const IcebergManifest& manifest : manifests) expected_count += static_cast<double>(manifest.min_entry_count);
  LiveEntries entries;
  std::mutex mutex;
  const auto add_entry = [&](IcebergEntry entry) {
    const std::scoped_lock lock(mutex);
    const uint64_t size_bytes = entries.size_bytes += estimate_entry_memory(entry);
    if (!memory.try_reserve(size_bytes)) {
      const auto count = static_cast<double>(entries.data_files.size() + entries.delete_files.size() + 1);
      const double expected_bytes = static_cast<double>(size_bytes) * expected_count / count;
      memory.throw_shortage(size_bytes, static_cast<uint64_t>(std::min(expected_bytes, double{kMaxEstimateBytes})));
    }
    (entry.content == IcebergContent::kData ? entries.data_files : entries.delete_files).push_back(std::move(entry));
  };
  files.create_task_runner(kManifestTaskBytes).run_parallel(manifests.size(), [&](size_t index) {
    files.read_file(manifests[index].path, [&](const FileReader& reader) {
      read_manifest_entries(reader, manifests[index], scan, add_entry);
    });
  });
  std::ranges::sort(entries.data_files, {}, &IcebergEntry::path);
  return entries;
}

}  // namespace

TableSnapshot resolve_iceberg_snapshot(const InputStorage& storage, const std::string& uri,
                                       const SnapshotRequest& request, FileListMemory& memory) {
  auto [scan, files] = select_scan(storage, uri, request, memory);
  auto [data_files, delete_files, entry_bytes] = read_live_entries(scan, files, memory);
  if (const auto file = std::ranges::adjacent_find(data_files, {}, &IcebergEntry::path); file != data_files.end()) {
    files.throw_invalid(fmt::format("{} lists the data file {} twice", describe_snapshot(scan.description.snapshot),
                                    quote_text(file->path)));
  }
  TableSnapshot snapshot{.description = std::move(scan.description),
                         .may_have_earlier_deletes = scan.may_have_had_delete_files || !delete_files.empty()};
  std::vector<DeletedRows> deleted_rows =
      read_deleted_rows(files, data_files, std::move(delete_files), memory, entry_bytes);
  snapshot.files.reserve(data_files.size());
  for (size_t index = 0; index < data_files.size(); ++index) {
    IcebergEntry entry = std::move(data_files[index]);
    snapshot.files.push_back({.uri = files.resolve_path(entry.path),
                              .size_bytes = entry.size_bytes,
                              .stored_row_count = entry.record_count,
                              .constants = std::move(entry.constants),
                              .deleted_rows = std::move(deleted_rows[index])});
  }
  return snapshot;
}

size_t count_coexisting_iceberg_files(const InputStorage& storage, const std::string& uri, const ListedFiles& listed,
                                      FileListMemory& memory) {
  const IcebergMetadata metadata = read_iceberg_metadata(storage, uri, {.accepts_newest_metadata = true}, memory);
  const std::vector<int64_t> ids = metadata.list_snapshot_ids();
  std::map<std::string, size_t> counts_by_manifest;
  size_t max_count = 0;
  for (const int64_t id : std::views::reverse(ids)) {
    const IcebergScan scan = metadata.select_scan({.id = id});
    const IcebergFiles files(storage, uri, scan.description.snapshot, metadata);
    size_t count = 0;
    for (const IcebergManifest& manifest : list_manifests(scan, files)) {
      const auto [entry, is_new] = counts_by_manifest.emplace(manifest.path, 0);
      size_t& manifest_count = entry->second;
      const auto count_file = [&](const IcebergEntry& file) {
        if (file.content == IcebergContent::kData && listed.find_index(files.resolve_path(file.path))) ++manifest_count;
      };
      if (is_new) {
        files.read_file(manifest.path,
                        [&](const FileReader& reader) { read_manifest_entries(reader, manifest, scan, count_file); });
      }
      count += manifest_count;
    }
    max_count = std::max(max_count, count);
    if (max_count >= listed.count) break;
  }
  return max_count;
}

bool has_expired_iceberg_snapshots(const InputStorage& storage, const std::string& uri, FileListMemory& memory) {
  return read_iceberg_metadata(storage, uri, {.accepts_newest_metadata = true}, memory).has_expired_snapshots();
}

}  // namespace exactsplit
