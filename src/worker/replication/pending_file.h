#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"

namespace exactsplit {

// Returns the deepest existing ancestor of the local:// `uri`, whose volume would receive its PendingFile. Returns
// nothing unless `uri` is absent, and each ancestor below `data_directory` is a directory and no symbolic link.
std::optional<std::filesystem::path> find_receiving_directory(const std::string& uri,
                                                              const std::filesystem::path& data_directory);

// A new local:// file. It has no name and no new ancestors until it is published, so a crash leaves nothing. Follows no
// symbolic link below the data directory. Methods throw kUnavailable with the system's error. Not thread-safe.
class PendingFile {
 public:
  // Throws kRefused unless `uri` names a file below the data directory.
  PendingFile(std::string uri, const std::filesystem::path& data_directory);

  void append_bytes(ByteView bytes);

  // Makes the file durable and visible. Discards it if its path exists by now.
  void publish_file();

 private:
  using Descriptor = std::shared_ptr<const int>;

  void check_result(int64_t result, std::string_view operation) const;
  [[nodiscard]] Descriptor own_descriptor(int descriptor, std::string_view operation) const;
  // Moves `directory_` toward the file's parent, as far as the directories exist.
  void enter_directories(bool creates_directories);

  const std::string uri_;
  const std::vector<std::string> names_;
  size_t depth_ = 0;  // The number of `names_` that lead to `directory_`.
  Descriptor directory_;
  Descriptor file_;
};

}  // namespace exactsplit
