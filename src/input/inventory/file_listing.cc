#include "input/inventory/file_listing.h"

#include <sys/stat.h>

#include <algorithm>
#include <unordered_map>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/io/file_uri.h"
#include "input/synthetic/synthetic_loans.h"
#include "input/value_text.h"
#include "model/job.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxListedEntryCount = 2'000'000;

std::string append_slash(const std::string& prefix) {
  return prefix.empty() || prefix.ends_with('/') ? prefix : prefix + '/';
}

[[noreturn]] void throw_listing_error(const fs::filesystem_error& error) {
  const int code = error.code().value();
  const bool is_permanent =
      code == ENOENT || code == ENOTDIR || code == EACCES || code == ELOOP || code == ENAMETOOLONG;
  throw Error(is_permanent ? ErrorKind::kRefused : ErrorKind::kUnavailable,
              fmt::format("cannot list input path {}: {}", quote_text(error.path1().string()), error.code().message()));
}

class FileLister {
 public:
  void add_path(const std::string& path, const fs::path& data_directory) {
    if (path.starts_with(kSyntheticScheme)) {
      const std::string uri = format_synthetic_uri(parse_synthetic_uri(path));
      add_file(uri, uri);
    } else if (path.starts_with(kS3Scheme)) {
      add_s3_objects(path);
    } else if (is_local_uri(path)) {
      const std::string uri = normalize_local_uri(path);
      if (data_directory.empty()) return;
      const fs::path resolved_path = resolve_file_path(uri, data_directory);
      if (fs::exists(resolved_path)) add_entry(uri, fs::directory_entry(fs::canonical(resolved_path)));
    } else if (is_uri(path)) {
      throw_refused("cannot list input path {}: unknown scheme; expected s3://, local:// or synthetic://",
                    quote_text(path));
    } else {
      const fs::path canonical_path = fs::canonical(resolve_file_path(path, data_directory));
      add_entry(normalize_path(path, canonical_path), fs::directory_entry(canonical_path));
    }
  }

  std::vector<std::string> list_uris() const {
    std::vector<std::string> uris;
    uris.reserve(uris_by_identity_.size());
    for (const auto& [identity, uri] : uris_by_identity_) uris.push_back(uri);
    std::ranges::sort(uris);
    return uris;
  }

 private:
  // Keeps the names of links, which select the format and the partition columns, unless ".." follows a link.
  static fs::path normalize_path(const fs::path& path, const fs::path& canonical_path) {
    const fs::path normalized = fs::absolute(path).lexically_normal();
    std::error_code error;
    return fs::equivalent(normalized, canonical_path, error) ? normalized : fs::absolute(path);
  }

  void add_file(const std::string& uri, const std::string& identity) {
    if (!is_valid_utf8(uri)) throw_refused("cannot list file {}: its name is not valid UTF-8", quote_text(uri));
    const auto [entry, is_new] = uris_by_identity_.emplace(identity, uri);
    if (!is_new) {
      throw_refused("cannot list input.paths: one file is reached twice, as {} and as {}", quote_text(entry->second),
                    quote_text(uri));
    }
  }

  // The path of `entry` is canonical.
  void add_entry(const std::string& uri, const fs::directory_entry& entry) {
    if (++entry_count_ > kMaxListedEntryCount) {
      throw_refused("cannot list input.paths: more than {} files and directories", kMaxListedEntryCount);
    }
    if (entry.is_directory()) {
      add_directory(uri, entry.path());
    } else if (entry.is_regular_file()) {
      add_file(uri, entry.path());
    } else {
      throw_refused("cannot list input path {}: not a regular file or a directory", quote_text(uri));
    }
  }

  void add_directory(const std::string& uri, const fs::path& canonical_path) {
    if (std::ranges::find(ancestors_, canonical_path) != ancestors_.end()) {
      throw_refused("cannot list input path {}: it is part of a link cycle", quote_text(uri));
    }
    ancestors_.push_back(canonical_path);
    for (const fs::directory_entry& child : fs::directory_iterator(canonical_path)) {
      const std::string name = child.path().filename();
      if (has_hidden_component(name)) continue;
      add_entry(append_slash(uri) + name, child.is_symlink() ? fs::directory_entry(fs::canonical(child)) : child);
    }
    ancestors_.pop_back();
  }

  void add_s3_objects(const std::string& path) {
    const S3Location location = parse_s3_uri(path);
    const std::string prefix = append_slash(location.key);
    if (prefix != location.key && get_s3_client().head_object(location)) {
      add_file(path, path);
      return;
    }
    const std::vector<S3ObjectInfo> objects = get_s3_client().list_objects({location.bucket, prefix});
    if (objects.empty()) throw_refused("cannot list input path {}: no such object or prefix", quote_text(path));
    for (const S3ObjectInfo& object : objects) {
      if (object.key.ends_with('/') || has_hidden_component(std::string_view(object.key).substr(prefix.size())))
        continue;
      const std::string uri = fmt::format("{}{}/{}", kS3Scheme, location.bucket, object.key);
      add_file(uri, uri);
    }
  }

  std::unordered_map<std::string, std::string> uris_by_identity_;
  std::vector<fs::path> ancestors_;
  size_t entry_count_ = 0;
};

}  // namespace

std::vector<std::string> list_input_files(const std::vector<std::string>& paths, const fs::path& data_directory) {
  FileLister lister;
  try {
    for (const std::string& path : paths) lister.add_path(path, data_directory);
  } catch (const fs::filesystem_error& error) {
    throw_listing_error(error);
  }
  return lister.list_uris();
}

}  // namespace exactsplit
