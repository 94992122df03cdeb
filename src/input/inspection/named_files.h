#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "input/inventory/input_file.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// A file that no listing of its directory has checked.
struct NamedFile {
  // Returns the directories above the file, from its own to the root or the bucket. Each ends in "/".
  [[nodiscard]] std::vector<std::string_view> list_ancestors() const;

  const InputFile* file;
  std::string location;  // Its canonical path, or its s3:// URI.
};

// Returns the files with rows that `paths` name or that links reach, in the order of `files`. Thread-safe.
std::vector<NamedFile> list_named_files(const InputStorage& storage, std::span<const InputFile> files,
                                        const std::vector<std::string>& paths);

}  // namespace exactsplit
