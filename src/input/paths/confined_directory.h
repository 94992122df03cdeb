#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/error.h"
#include "input/paths/path_scope.h"

namespace exactsplit {

// An open directory below a scope's output prefixes. Its entries are reached through the descriptor, so a link that
// replaces a component of its path has no effect. Methods may block on the file system, and throw as PathScope does.
// Thread-safe.
class ConfinedDirectory {
 public:
  enum class Creation { kNever, kIfAbsent };

  // `scope` must outlive the object. `path` is absolute. An I/O error only sets get_error_number().
  ConfinedDirectory(const PathScope& scope, std::string path, Creation creation);

  // Returns 0 if the directory is open.
  [[nodiscard]] int get_error_number() const { return descriptor_.error_number; }

  // Returns a path to the directory, which ends in '/', and which does not exist unless the directory is open. Use it
  // only for operations that follow no link in the last component, such as an exclusive creation, link and rename.
  [[nodiscard]] std::string get_path() const { return get_descriptor_path(descriptor_.value) + '/'; }

  // Reads the entry `name` as read_file does. Throws kRefused for a link, and for any other file that is not regular.
  [[nodiscard]] std::optional<Bytes> read_entry(const std::string& name) const;

  // Returns `error` with the constructor's `path` instead of get_path() in its message.
  [[nodiscard]] Error translate_error(const Error& error) const;

 private:
  struct PathDescriptor {
    PathDescriptor(int parent, const std::filesystem::path& path, int flags);
    explicit PathDescriptor(int error) : error_number(error) {}
    PathDescriptor(PathDescriptor&& other) noexcept;
    ~PathDescriptor();

    int value = -1;
    int error_number = 0;
  };

  [[nodiscard]] PathDescriptor open_directory(const std::filesystem::path& path, Creation creation) const;

  const PathScope& scope_;
  const std::string path_;  // Ends in '/'.
  const PathDescriptor descriptor_;
};

}  // namespace exactsplit
