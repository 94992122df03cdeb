#include "input/paths/confined_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "common/canonical_json.h"
#include "common/file.h"

namespace exactsplit {

namespace fs = std::filesystem;

ConfinedDirectory::PathDescriptor::PathDescriptor(int parent, const fs::path& path, int flags)
    : value(::openat(parent, path.c_str(), flags | O_PATH | O_CLOEXEC)), error_number(value < 0 ? errno : 0) {}

ConfinedDirectory::PathDescriptor::PathDescriptor(PathDescriptor&& other) noexcept
    : value(std::exchange(other.value, -1)), error_number(other.error_number) {}

ConfinedDirectory::PathDescriptor::~PathDescriptor() {
  if (value >= 0) ::close(value);
}

ConfinedDirectory::ConfinedDirectory(const PathScope& scope, std::string path, Creation creation)
    : scope_(scope),
      path_(path.ends_with('/') ? std::move(path) : path + '/'),
      descriptor_(open_directory(fs::path(path_).parent_path(), creation)) {
  if (descriptor_.error_number == 0) {
    scope_.check_opened_output(path_, descriptor_.value);
  } else {
    scope_.check_output(path_);  // The error number must not describe a path outside the prefixes.
  }
}

ConfinedDirectory::PathDescriptor ConfinedDirectory::open_directory(const fs::path& path, Creation creation) const {
  PathDescriptor directory(AT_FDCWD, path, O_DIRECTORY);
  if (directory.error_number != ENOENT || creation == Creation::kNever || !path.has_relative_path()) return directory;
  PathDescriptor parent = open_directory(path.parent_path(), creation);
  if (parent.error_number != 0) return parent;
  scope_.check_new_directory(path_, parent.value, path.filename());
  if (::mkdirat(parent.value, path.filename().c_str(), ACCESSPERMS) != 0 && errno != EEXIST)
    return PathDescriptor(errno);
  return {parent.value, path.filename(), O_DIRECTORY};
}

std::optional<Bytes> ConfinedDirectory::read_entry(const std::string& name) const {
  const PathDescriptor file(AT_FDCWD, get_path() + name, O_NOFOLLOW);
  if (file.error_number == ENOENT) return std::nullopt;
  if (file.error_number != 0) {
    throw_unavailable("cannot open {}: {}", quote_text(path_ + name),
                      std::generic_category().message(file.error_number));
  }
  if (struct stat status{}; ::fstat(file.value, &status) == 0 && !S_ISREG(status.st_mode))
    throw_refused("cannot read {}: it is not a regular file", quote_text(path_ + name));
  return read_file(get_descriptor_path(file.value));
}

Error ConfinedDirectory::translate_error(const Error& error) const {
  std::string message = error.what();
  const std::string descriptor_path = get_path();
  const std::string quoted_path = quote_text(path_);
  if (const size_t position = message.find(descriptor_path); position != std::string::npos)
    message.replace(position, descriptor_path.size(), quoted_path, 1, quoted_path.size() - 2);
  return {error.get_kind(), message, error.get_cause()};
}

}  // namespace exactsplit
