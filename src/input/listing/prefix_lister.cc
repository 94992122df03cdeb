#include "input/listing/prefix_lister.h"

#include <algorithm>
#include <mutex>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/io_task_runner.h"
#include "input/paths/file_uri.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

std::string get_bucket_uri(const std::string& bucket) { return fmt::format("{}{}/", kS3Scheme, bucket); }

}  // namespace

PrefixLister::PrefixLister(const InputStorage& storage, FileCollector& collector, const std::vector<std::string>& paths,
                           ListedStatuses* statuses)
    : storage_(storage), collector_(collector), statuses_(statuses) {
  std::vector<std::string> uris;
  std::ranges::copy_if(paths, std::back_inserter(uris), [](const auto& path) { return path.starts_with(kS3Scheme); });
  std::mutex mutex;
  IoTaskRunner().run_parallel(uris.size(), [&](size_t index) {
    const S3Location object = get_object(parse_s3_uri(uris[index]));
    // A policy that covers only KEY/* denies this request. MinIO rejects "//", and only its listing says why.
    if (append_slash(object.key) == object.key || object.key.find("//") != std::string::npos) return;
    const S3ObjectInfo status = storage_.get_s3_client().probe_object(object).value_or(S3ObjectInfo());
    if (status.size == 0) return;
    const std::scoped_lock lock(mutex);
    if (statuses_ != nullptr) (*statuses_)[get_bucket_uri(object.bucket) + object.key] = {status.etag, status.size};
    object_paths_.insert(uris[index]);
  });
}

void PrefixLister::add_path(const std::string& path) { collector_.finish_path(path, add_object_or_prefix(path)); }

PrefixLister::Probes PrefixLister::start_probes(const S3Location& root) {
  Probes probes;
  for (const std::string& candidate : collector_.list_marker_candidates(get_bucket_uri(root.bucket), root.key)) {
    // Any object makes a marker of the other directories.
    const bool needs_all_names = reader_rules::kAllIcebergNames.applies_to(collector_.get_reader_version()) &&
                                 split_path(candidate).back() == DirectoryMarkers::kIcebergDirectory;
    probes.push_back(std::async(std::launch::async, &S3Client::probe_prefix, &storage_.get_s3_client(),
                                S3Location{root.bucket, candidate}, root.key,
                                needs_all_names ? ProbeExtent::kAllChildren : ProbeExtent::kFirstObjects));
  }
  return probes;
}

void PrefixLister::finish_probes(const std::string& bucket, Probes probes) {
  for (auto& probe : probes) {
    for (const S3ObjectInfo& object : probe.get()) collector_.add_entry(get_bucket_uri(bucket) + object.key);
  }
}

S3Location PrefixLister::get_object(const S3Location& location) const {
  return reader_rules::kVerbatimS3Keys.applies_to(collector_.get_reader_version()) ? location : merge_slashes(location);
}

// A prefix may have many objects that are not selected, and each takes a fraction of a selected file's memory.
std::vector<S3ObjectInfo> PrefixLister::list_objects(const S3Location& prefix) {
  constexpr uint64_t kObjectsPerFile = 8;
  const std::string bucket_uri = get_bucket_uri(prefix.bucket);
  uint64_t size_bytes = 0;
  return storage_.get_s3_client().list_objects(prefix, [&](const S3ObjectInfo& object) {
    const uint64_t file_bytes = estimate_file_memory(bucket_uri + object.key);
    size_bytes += file_bytes / kObjectsPerFile;
    const bool is_dropped = !collector_.try_reserve_object(size_bytes, file_bytes);
    if (is_dropped) ++dropped_object_count_;
    return is_dropped;
  });
}

bool PrefixLister::add_object_or_prefix(const std::string& path) {
  const S3Location location = parse_s3_uri(path);
  std::string root = append_slash(location.key);
  const bool may_be_object = root != location.key;
  const S3Location object = get_object(location);
  const auto add_object = [&] {
    const std::string uri = get_bucket_uri(object.bucket) + object.key;
    collector_.add_file(uri, uri);
    return true;
  };
  if (may_be_object && object_paths_.contains(path)) return add_object();
  const uint64_t previous_dropped_count = dropped_object_count_;
  // The root of a pattern is known only after the listing.
  Probes probes = has_wildcard(root) ? Probes() : start_probes({location.bucket, root});
  std::vector<S3ObjectInfo> objects = list_objects({location.bucket, root});
  finish_probes(location.bucket, std::move(probes));
  std::string pattern;
  if (objects.empty() && dropped_object_count_ == previous_dropped_count && has_wildcard(root)) {
    root.resize(root.rfind('/', root.find_first_of(kWildcardCharacters)) + 1);
    pattern = location.key.substr(root.size());
    objects = list_objects({location.bucket, root});
  }
  if (!objects.empty()) {
    return add_objects({location.bucket, root}, PathPattern(pattern, collector_.get_reader_version(), /*root_size=*/0),
                       objects);
  }
  if (collector_.is_only_counting()) return true;
  if (may_be_object && storage_.get_s3_client().head_object(object)) return add_object();
  throw_refused("cannot list input path {}: no such object or prefix", quote_text(path));
}

bool PrefixLister::add_objects(const S3Location& root, const PathPattern& pattern,
                               const std::vector<S3ObjectInfo>& objects) {
  const std::string root_uri = get_bucket_uri(root.bucket) + root.key;
  finish_probes(root.bucket, start_probes(root));
  collector_.add_used_directory(root_uri);
  bool has_content = false;
  for (const S3ObjectInfo& object : objects) {
    const std::string relative_path = object.key.substr(root.key.size());
    const std::string uri = root_uri + relative_path;
    collector_.add_entry(uri);
    if (const auto parent = DirectoryMarkers::find_staging_parent(relative_path);
        parent && pattern.selects_descendant(*parent)) {
      collector_.add_used_directory(root_uri + std::string(*parent));
    }
    if (is_directory_placeholder(object, objects)) continue;
    if (!pattern.selects_entry(relative_path)) {
      if (collector_.may_hide_data(pattern, relative_path))
        collector_.add_skipped_file(root_uri, relative_path, uri, object.size);
      continue;
    }
    collector_.add_file(uri, uri);
    collector_.add_selected_entry(uri);
    if (statuses_ != nullptr && !collector_.is_only_counting()) (*statuses_)[uri] = {object.etag, object.size};
    has_content = has_content || may_hold_rows(uri, object.size);
  }
  return has_content;
}

}  // namespace exactsplit
