#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "input/io/input_storage.h"

// Applies InputStorage::scope. Errors are those of PathScope.
namespace exactsplit {

// The path by which to open a plain or local:// file. With a scope, it leads to the file that was checked, even if a
// link has been replaced since.
class InputPath {
 public:
  // With a scope, throws kUnavailable if the file is inside it and absent.
  InputPath(const std::string& uri, const InputStorage& storage);

  // The result is valid while this object exists.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::shared_ptr<void> descriptor_guard_;
};

// Checks a file or directory of any scheme, which need not exist.
void check_input_scope(const std::string& uri, const InputStorage& storage);

// Returns `storage` with the scope of a token's prefixes, or with none if `input_prefixes` is empty.
InputStorage confine_storage(InputStorage storage, const std::vector<std::string>& input_prefixes,
                             const std::vector<std::string>& output_prefixes = {});

}  // namespace exactsplit
