#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace exactsplit {

// Returns whether `path` is a directory, and no link, that only this user can change.
inline bool is_private_directory(const std::filesystem::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == ::geteuid() &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// Creates `path` with mode 0700, and its ancestors. Returns is_private_directory(path).
inline bool try_create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  ::mkdir(path.c_str(), S_IRWXU);
  return is_private_directory(path);
}

}  // namespace exactsplit
