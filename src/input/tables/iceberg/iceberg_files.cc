#include "input/tables/iceberg/iceberg_files.h"

#include <utility>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/paths/file_uri.h"
#include "input/tables/table_snapshot.h"
#include "input/tables/table_storage.h"

namespace exactsplit {
namespace {

constexpr std::string_view kMetadataDirectory = "/metadata/";

std::string end_with_slash(const std::string& path) { return path.substr(0, path.find_last_not_of('/') + 1) + '/'; }

bool is_relative(std::string_view path) { return !path.starts_with('/') && path.find(":/") >= path.find('/'); }

// Gives the spellings of one supported location, such as file:/a and /a, the same text.
std::string normalize_location(std::string_view path) {
  if (path.starts_with("file:") || path.starts_with("s3a://") || path.starts_with("s3n://")) {
    return resolve_table_uri("/", path);
  }
  return std::string(path.substr(path.starts_with("./") ? 2 : 0));
}

}  // namespace

IcebergFiles::IcebergFiles(InputStorage storage, std::string table_uri, SnapshotSelector snapshot,
                           const IcebergMetadata& metadata)
    : storage_(std::move(storage)),
      table_uri_(std::move(table_uri)),
      snapshot_(std::move(snapshot)),
      location_(end_with_slash(normalize_location(metadata.get_location()))) {
  const std::string directory = metadata.get_uri().substr(0, metadata.get_uri().rfind('/') + 1);
  const std::string& metadata_location = metadata.get_metadata_location();
  const bool has_default_layout =
      metadata_location.empty() || end_with_slash(normalize_location(metadata_location)) == location_ + "metadata/";
  if (has_default_layout && directory.ends_with(kMetadataDirectory)) {
    root_ = directory.substr(0, directory.size() - kMetadataDirectory.size() + 1);
  }
}

std::string IcebergFiles::resolve_path(std::string_view recorded_path) const {
  const std::string path = normalize_location(recorded_path);
  if (!root_.empty() && path.starts_with(location_))
    return resolve_table_uri("/", root_ + path.substr(location_.size()));
  if (!is_relative(path)) return resolve_table_uri("/", path);
  // A relative path starts at the writer's working directory, as a relative location does.
  if (!is_relative(location_) || !root_.ends_with('/' + location_)) {
    throw_invalid(
        fmt::format("the relative path {} is outside its location {}", quote_text(path), quote_text(location_)));
  }
  return resolve_table_uri(root_.substr(0, root_.size() - location_.size()), path);
}

void IcebergFiles::read_file(std::string_view recorded_path, const std::function<void(const FileReader&)>& read) const {
  const std::string uri = resolve_path(recorded_path);
  const std::unique_ptr<FileReader> reader = open_table_file(storage_, uri);
  if (reader == nullptr) throw_expired_snapshot(table_uri_, snapshot_, fmt::format("{} is absent", quote_text(uri)));
  try {
    read(*reader);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused || error.get_cause() == ErrorCause::kMemoryLimit ||
        error.get_cause() == ErrorCause::kForbidden)
      throw;
    const std::string reason = error.what();
    throw_invalid(reason.find(uri) == std::string::npos ? fmt::format("in {}, {}", quote_text(uri), reason) : reason);
  }
}

IoTaskRunner IcebergFiles::create_task_runner(uint64_t task_bytes) const {
  return IoTaskRunner(IoTaskRunner::kDefaultThreadCount, task_bytes, table_uri_.starts_with(kS3Scheme));
}

void IcebergFiles::throw_invalid(std::string_view reason) const { throw_invalid_table(table_uri_, reason); }

}  // namespace exactsplit
