#pragma once

#include <filesystem>

#include "common/hash.h"

namespace exactsplit {

// A new directory that is removed, with its content, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directory(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("exactsplit-test-" + encode_hex(generate_random_bytes(8)));
};

}  // namespace exactsplit
