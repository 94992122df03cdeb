#include "worker/replication/pending_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <ctime>
#include <system_error>
#include <utility>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/inventory/content_digest.h"
#include "input/io/file_operation.h"
#include "input/paths/file_uri.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

std::vector<std::string> split_local_uri(const std::string& uri) {
  std::vector<std::string> names;
  if (is_local_uri(uri) && uri.find('\0') == std::string::npos) {
    for (const fs::path& name : fs::path(normalize_local_uri(uri).substr(kLocalScheme.size()))) names.push_back(name);
  }
  if (names.empty()) throw_refused("cannot copy {}: expected the local:// URI of a file", quote_text(uri));
  return names;
}

}  // namespace

std::optional<fs::path> find_receiving_directory(const std::string& uri, const fs::path& data_directory) {
  const FileOperationScope scope(uri);
  fs::path path = data_directory;
  for (const std::string& name : split_local_uri(uri)) {
    std::error_code error;
    const fs::file_type type = fs::symlink_status(path / name, error).type();
    if (type == fs::file_type::not_found) return path;
    if (type != fs::file_type::directory) break;
    path /= name;
  }
  return std::nullopt;
}

PendingFile::PendingFile(std::string uri, const fs::path& data_directory)
    : uri_(std::move(uri)), names_(split_local_uri(uri_)) {
  const FileOperationScope scope(uri_);
  directory_ = own_descriptor(::open(data_directory.c_str(), kDirectoryFlags), "open the data directory for");
  enter_directories(/*creates_directories=*/false);
  file_ = own_descriptor(::openat(*directory_, ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0666), "create (O_TMPFILE)");
}

void PendingFile::check_result(int64_t result, std::string_view operation) const {
  if (result >= 0) return;
  const std::string reason = std::generic_category().message(errno);
  throw_unavailable("cannot {} {}: {}", operation, quote_text(uri_), reason);
}

PendingFile::Descriptor PendingFile::own_descriptor(int descriptor, std::string_view operation) const {
  check_result(descriptor, operation);
  return {new int(descriptor), [](const int* pointer) {
            ::close(*pointer);
            delete pointer;
          }};
}

void PendingFile::enter_directories(bool creates_directories) {
  for (; depth_ + 1 < names_.size(); ++depth_) {
    const char* name = names_[depth_].c_str();
    if (creates_directories && ::mkdirat(*directory_, name, 0777) != 0 && errno != EEXIST)
      check_result(-1, "create a directory of");
    const int descriptor = ::openat(*directory_, name, kDirectoryFlags | O_NOFOLLOW);
    if (descriptor < 0 && errno == ENOENT && !creates_directories) return;
    const Descriptor parent = std::exchange(directory_, own_descriptor(descriptor, "open a directory of"));
    // Another writer may have created the directory, and not synced it yet.
    check_result(::fsync(*parent), "sync a directory of");
  }
}

void PendingFile::append_bytes(ByteView bytes) {
  const FileOperationScope scope(uri_);
  while (!bytes.empty()) {
    const ssize_t size = ::write(*file_, bytes.data(), bytes.size());
    if (size < 0 && errno == EINTR) continue;
    check_result(size, "write");
    bytes.remove_prefix(size);
  }
}

void PendingFile::publish_file() {
  const FileOperationScope scope(uri_);
  // Equal statuses count as one copy, and cloned machines could give theirs equal inodes within one clock tick.
  std::array<timespec, 2> times{};
  for (timespec& time : times) ::clock_gettime(CLOCK_REALTIME, &time);
  check_result(::futimens(*file_, times.data()), "set the time of");
  check_result(try_sync_descriptor(*file_) ? 0 : -1, "sync");
  enter_directories(/*creates_directories=*/true);
  const std::string source = fmt::format("/proc/self/fd/{}", *file_);
  if (::linkat(AT_FDCWD, source.c_str(), *directory_, names_.back().c_str(), AT_SYMLINK_FOLLOW) != 0 && errno != EEXIST)
    check_result(-1, "link");
  check_result(::fsync(*file_), "sync");  // Its link count.
  check_result(::fsync(*directory_), "sync a directory of");
}

}  // namespace exactsplit
