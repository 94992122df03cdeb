#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "input/inventory/file_list_memory.h"
#include "input/io/file_reader.h"
#include "input/io/input_storage.h"
#include "model/job.h"

namespace exactsplit {

// By URI, the status of a file when it was listed.
using ListedStatuses = std::unordered_map<std::string, FileStatus>;

// The optional outputs and limits of a listing. Each may be null.
struct ListingOptions {
  ListedStatuses* statuses = nullptr;  // Of S3 objects.
  // If it has no room for the files, the listing counts the rest without keeping them, and calls throw_shortage.
  FileListMemory* memory = nullptr;
  // If set, a path that gives EACCES is skipped, and its error message is stored here.
  std::string* denial_message = nullptr;
};

// Returns the sorted URIs of the files that `paths` (input.paths) reach, without reading them. Directories and S3
// prefixes are listed recursively, following links and skipping hidden names. A path that has wildcards and does not
// exist is a PathPattern. A local:// path yields this worker's files under `storage.data_directory`, which may be none.
// Errors:
//   kRefused: an unknown scheme, another path without files, a link cycle, a file that is reached twice, data under a
//     hidden name, or a directory that DirectoryMarkers recognizes.
//   kUnavailable: an I/O error or an S3 outage.
std::vector<std::string> list_input_files(const std::vector<std::string>& paths, const InputStorage& storage,
                                          uint32_t reader_version = kLatestReaderVersion,
                                          const ListingOptions& options = {});

// Throws kRefused unless `uri` is UTF-8, as an inventory requires.
void check_uri_encoding(const std::string& uri);

}  // namespace exactsplit
