#include "input/inspection/named_file_markers.h"

#include <filesystem>
#include <mutex>
#include <set>

#include "input/inspection/table_resolution.h"
#include "input/io/file_operation.h"
#include "input/io/input_path.h"
#include "input/listing/directory_walker.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/tables/commit_files.h"
#include "input/tables/directory_markers.h"
#include "input/tables/table_storage.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

// Looks for one subdirectory, or for all entries that begin with `name`. The rest of `directory` may be huge.
struct MarkerProbe {
  auto operator<=>(const MarkerProbe&) const = default;

  std::string_view directory;
  std::string_view name;
  bool is_prefix = false;
};

std::vector<MarkerProbe> list_probes(std::span<const NamedFile> files) {
  std::set<MarkerProbe> probes;
  for (const NamedFile& file : files) {
    const std::vector<std::string_view> ancestors = file.list_ancestors();
    if (ancestors.empty() || !probes.insert({ancestors.front(), kCommitPrefix, /*is_prefix=*/true}).second) continue;
    probes.insert({ancestors.front(), DirectoryMarkers::kStartPrefix, /*is_prefix=*/true});
    bool is_partition_root = true;
    for (const std::string_view directory : ancestors) {
      probes.insert({directory, DirectoryMarkers::kHudiDirectory});
      if (!is_partition_root) continue;
      probes.insert({directory, DirectoryMarkers::kStagingDirectory});
      probes.insert({directory, DirectoryMarkers::kStreamLogDirectory});
      for (const std::string_view prefix : DirectoryMarkers::kStagingPrefixes)
        probes.insert({directory, prefix, /*is_prefix=*/true});
      is_partition_root = is_partition_name(split_path(directory).back());
    }
  }
  return {probes.begin(), probes.end()};
}

std::vector<std::string> list_s3_markers(const InputStorage& storage, const MarkerProbe& probe) {
  const S3Location root = parse_s3_uri(std::string(probe.directory));
  const S3Location prefix{root.bucket, fmt::format("{}{}{}", root.key, probe.name, probe.is_prefix ? "" : "/")};
  // Each of Databricks' files counts. Any object makes a marker of a directory.
  const bool has_files = probe.name == kCommitPrefix || probe.name == DirectoryMarkers::kStartPrefix;
  std::vector<std::string> uris;
  try {
    for (const S3ObjectInfo& object : storage.get_s3_client().probe_prefix(
             prefix, root.key, has_files ? ProbeExtent::kAllChildren : ProbeExtent::kFirstObjects))
      uris.push_back(std::string(probe.directory) + object.key.substr(root.key.size()));
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kAccessDenied) throw;
  }
  return uris;
}

std::vector<std::string> list_plain_markers(const MarkerProbe& probe) {
  const fs::path directory = probe.directory;
  const FileOperationScope scope(directory.native());
  std::vector<std::string> paths;
  try {
    if (!probe.is_prefix) {
      if (fs::is_directory(directory / probe.name)) paths.push_back(directory / probe.name);
      return paths;
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      FileOperationScope::record_progress();
      if (entry.path().filename().native().starts_with(probe.name)) paths.push_back(entry.path());
    }
  } catch (const fs::filesystem_error& error) {
    if (const Error converted = convert_listing_error(error); converted.get_kind() == ErrorKind::kUnavailable)
      throw Error(converted);
  }
  return paths;
}

// A token's prefixes may name only the data files, and a refusal reveals no others. So the commit may also be in their
// directory, but no link may lead elsewhere.
std::optional<Bytes> read_commit(const InputStorage& storage, const std::string& uri) {
  try {
    return read_table_file(storage, uri);
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kForbidden) throw;
  }
  return read_table_file(confine_storage(storage, {uri.substr(0, uri.rfind('/') + 1)}), uri);
}

}  // namespace

void check_named_file_markers(const InputStorage& storage, std::span<const NamedFile> files, uint32_t reader_version) {
  const std::vector<MarkerProbe> probes = list_probes(files);
  if (probes.empty()) return;
  DirectoryMarkers markers;
  std::set<std::string> commit_uris;
  std::mutex mutex;
  create_task_runner(std::string(probes.back().directory)).run_parallel(probes.size(), [&](size_t index) {
    const MarkerProbe& probe = probes[index];
    const std::vector<std::string> uris =
        probe.directory.starts_with(kS3Scheme) ? list_s3_markers(storage, probe) : list_plain_markers(probe);
    const std::scoped_lock lock(mutex);
    for (const std::string& uri : uris) markers.add_entry(uri);
    if (probe.name == kCommitPrefix) commit_uris.insert(uris.begin(), uris.end());
  });
  std::set<std::string_view> locations;
  for (const NamedFile& file : files) {
    markers.add_data_file(file.location, reader_version);
    markers.check_ancestors(file.location, file.file->uri);
    if (!commit_uris.empty()) locations.insert(file.location);
  }
  check_no_removed_files(commit_uris, locations, [&](const std::string& uri) { return read_commit(storage, uri); });
}

}  // namespace exactsplit
