#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Returns whether `uri` is the file with which `apply` claims its output directory.
bool is_output_marker(std::string_view uri);

// Returns whether the name of the file `uri` has the extension of Parquet, CSV or TSV, with or without that of a
// compression.
bool has_data_extension(std::string_view uri);

// Returns whether `relative_path` passes through a directory in which a tool keeps unfinished or earlier versions of
// files. The path of a directory must end in "/".
bool is_in_tool_directory(std::string_view relative_path);

// Returns at least the first `max_size` bytes of a file or an S3 object, all of a shorter one, or none if it is absent.
using PrefixReader = std::function<Bytes(const std::string& identity, uint64_t max_size)>;

// A PrefixReader for an absolute path. A file that cannot be read is empty. Throws as PathScope does.
Bytes read_file_prefix(const std::string& path, uint64_t max_size, const InputStorage& storage);

// Finds the data among the files that a listing skips for a hidden name. A file counts as data if has_data_extension,
// or if it has the extension of a file that is read. Markers and summaries have no extension, so there the content
// decides. Not thread-safe.
class SkippedFiles {
 public:
  explicit SkippedFiles(uint32_t reader_version) : reader_version_(reader_version) {}

  void add_read_file(std::string_view uri);

  // `hidden_size` is the length of the prefix of `uri` that ends with its first hidden name. Returns whether the file
  // shows that its directory is not empty, which a marker or a summary does not.
  bool add_skipped_file(const std::string& uri, const std::string& identity, size_t hidden_size, uint64_t size_bytes);

  // Throws kRefused, naming a hidden directory or file with data, unless `is_read` holds for that file's identity.
  void check_files(const std::function<bool(const std::string& identity)>& is_read,
                   const PrefixReader& read_prefix) const;

 private:
  struct SkippedFile {
    std::string identity;
    size_t hidden_size = 0;
  };

  uint32_t reader_version_;
  std::set<std::string, std::less<>> read_extensions_;
  std::map<std::string, SkippedFile> files_by_uri_;
  std::set<std::string, std::less<>> output_directories_;  // Of `apply`.
};

}  // namespace exactsplit
