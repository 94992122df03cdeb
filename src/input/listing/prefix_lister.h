#pragma once

#include <future>
#include <string>
#include <unordered_set>
#include <vector>

#include "input/listing/file_collector.h"
#include "input/listing/file_listing.h"
#include "store/s3_client.h"

namespace exactsplit {

// Passes the objects of s3:// paths to a FileCollector. Throws as that and S3Client do. Not thread-safe.
class PrefixLister {
 public:
  // Requests those of `paths` that may name an object, in parallel, because they may be all files of a table.
  // `statuses` may be null.
  PrefixLister(const InputStorage& storage, FileCollector& collector, const std::vector<std::string>& paths,
               ListedStatuses* statuses);

  // Lists and finishes one of the paths.
  void add_path(const std::string& path);

 private:
  using Probes = std::vector<std::future<std::vector<S3ObjectInfo>>>;

  // Lists the directories that would mark an ancestor of `root`, except those that an earlier call listed.
  Probes start_probes(const S3Location& root);
  void finish_probes(const std::string& bucket, Probes probes);
  [[nodiscard]] S3Location get_object(const S3Location& location) const;
  std::vector<S3ObjectInfo> list_objects(const S3Location& prefix);
  // These return whether the path names an object, or selects one that is not empty.
  bool add_object_or_prefix(const std::string& path);
  // `objects` are all objects under `root`.
  bool add_objects(const S3Location& root, const PathPattern& pattern, const std::vector<S3ObjectInfo>& objects);

  const InputStorage& storage_;
  FileCollector& collector_;
  ListedStatuses* statuses_;
  std::unordered_set<std::string> object_paths_;  // The paths that name an object with content.
  uint64_t dropped_object_count_ = 0;             // For lack of memory.
};

}  // namespace exactsplit
