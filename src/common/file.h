#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "common/bytes.h"

// Whole-file operations. All throw kUnavailable, naming the path and the system's error. Thread-safe.
namespace exactsplit {

// Begins the name of the file that a killed writer leaves beside its destination.
inline constexpr const char* kTemporaryFilePrefix = ".tmp-";

struct FileOptions {
  mode_t mode = 0666;      // Before the umask.
  bool is_durable = true;  // Whether to fsync the file and its directory.
};

// Returns nothing if `path` does not exist.
std::optional<Bytes> read_file(const std::filesystem::path& path);

// Creates or replaces `path` atomically. Its directory must exist.
void replace_file(const std::filesystem::path& path, ByteView bytes, const FileOptions& options = {});

// Replaces the existing file `path` atomically and durably with one of the same owner, group and mode. Throws kRefused
// if this process cannot set those.
void replace_file_content(const std::filesystem::path& path, ByteView bytes);

// Links `source`, which has no other name, unless `destination` exists. Returns whether it did. Syncs nothing.
bool link_if_absent(const std::filesystem::path& source, const std::filesystem::path& destination);

// Creates `path` atomically unless it exists, and returns whether it did. Its directory must exist, and is synced in
// both cases. `check_precondition` is called once the temporary file exists, and may throw. So whoever invalidates the
// precondition and then removes the temporary files stops every writer, however long that pauses.
bool create_file_if_absent(const std::filesystem::path& path, ByteView bytes, const FileOptions& options = {},
                           const std::function<void()>& check_precondition = {});

// Throws kRefused if the file system of `directory` lacks an operation that create_file_if_absent needs.
void check_file_creation(const std::filesystem::path& directory);

// Makes the directory entry of `path` durable.
void sync_parent_directory(const std::filesystem::path& path);

// Creates `directory` and its ancestors, and makes all their entries durable, whichever process created them.
void create_directories_durably(const std::filesystem::path& directory);

}  // namespace exactsplit
