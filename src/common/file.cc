#include "common/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "common/hash.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void throw_file_error(std::string_view operation, const fs::path& path, int error_number = errno) {
  throw_unavailable("cannot {} \"{}\": {}", operation, path.string(), std::generic_category().message(error_number));
}

class OpenFile {
 public:
  OpenFile(const fs::path& path, int flags, mode_t mode = 0)
      : descriptor_(::open(path.c_str(), flags | O_CLOEXEC, mode)) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (is_open()) ::close(descriptor_);
  }

  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

// An owner may be no member of the file's group, which matters only if that has permissions.
bool copy_ownership(const struct stat& original, int descriptor) {
  return (::fchown(descriptor, original.st_uid, original.st_gid) == 0 ||
          ((original.st_mode & S_IRWXG) == 0 && original.st_uid == ::geteuid())) &&
         ::fchmod(descriptor, original.st_mode & ACCESSPERMS) == 0;
}

// A hidden file beside `destination`, removed on destruction.
class TemporaryFile {
 public:
  explicit TemporaryFile(const fs::path& destination)
      : destination_(destination),
        path_(destination.parent_path() / (kTemporaryFilePrefix + encode_hex(generate_random_bytes(8)))) {}
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile() { ::unlink(path_.c_str()); }

  // With `original`, the file gets that owner, group and mode.
  void write_content(ByteView bytes, const FileOptions& options, const struct stat* original = nullptr) const {
    const OpenFile file(path_, O_WRONLY | O_CREAT | O_EXCL, options.mode);
    if (!file.is_open()) throw_file_error("create", destination_);
    if (original != nullptr && !copy_ownership(*original, file.get_descriptor())) {
      throw_refused("cannot keep uid={} and gid={} of \"{}\": {}", original->st_uid, original->st_gid,
                    destination_.string(), std::generic_category().message(errno));
    }
    while (!bytes.empty()) {
      const ssize_t written_size = ::write(file.get_descriptor(), bytes.data(), bytes.size());
      if (written_size < 0 && errno != EINTR) throw_file_error("write", destination_);
      if (written_size > 0) bytes.remove_prefix(written_size);
    }
    if (options.is_durable && ::fsync(file.get_descriptor()) != 0) throw_file_error("sync", destination_);
  }

  void replace_destination(const FileOptions& options) const {
    if (::rename(path_.c_str(), destination_.c_str()) != 0) throw_file_error("replace", destination_);
    if (options.is_durable) sync_parent_directory(destination_);
  }

  [[nodiscard]] const fs::path& get_path() const { return path_; }

 private:
  fs::path destination_;
  fs::path path_;
};

// Returns 0, or the error number.
int try_sync_directory(const fs::path& directory) {
  const OpenFile file(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY);
  return file.is_open() && ::fsync(file.get_descriptor()) == 0 ? 0 : errno;
}

}  // namespace

bool link_if_absent(const fs::path& source, const fs::path& destination) {
  if (::link(source.c_str(), destination.c_str()) == 0) return true;
  if (errno != EEXIST) throw_file_error("link", destination);
  // NFS answers the retransmission of a successful link with EEXIST.
  std::error_code error;
  return fs::hard_link_count(source, error) == 2;
}

std::optional<Bytes> read_file(const fs::path& path) {
  const OpenFile file(path, O_RDONLY);
  if (!file.is_open() && errno == ENOENT) return std::nullopt;
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get_descriptor(), &status) != 0) throw_file_error("open", path);
  Bytes bytes(status.st_size + 1, '\0');
  for (size_t size = 0;;) {
    if (size == bytes.size()) bytes.resize(2 * size + 4096);  // A pipe reports no size.
    const ssize_t read_size = ::read(file.get_descriptor(), bytes.data() + size, bytes.size() - size);
    if (read_size < 0 && errno != EINTR) throw_file_error("read", path);
    if (read_size > 0) size += read_size;
    if (read_size == 0) {
      bytes.resize(size);
      return bytes;
    }
  }
}

void replace_file(const fs::path& path, ByteView bytes, const FileOptions& options) {
  const TemporaryFile file(path);
  file.write_content(bytes, options);
  file.replace_destination(options);
}

void replace_file_content(const fs::path& path, ByteView bytes) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) throw_file_error("replace", path);
  const TemporaryFile file(path);
  file.write_content(bytes, {.mode = S_IRUSR | S_IWUSR}, &status);
  file.replace_destination({});
}

bool create_file_if_absent(const fs::path& path, ByteView bytes, const FileOptions& options,
                           const std::function<void()>& check_precondition) {
  const TemporaryFile file(path);
  file.write_content(bytes, options);
  if (check_precondition) check_precondition();
  const bool is_created = link_if_absent(file.get_path(), path);
  if (options.is_durable) sync_parent_directory(path);
  return is_created;
}

void check_file_creation(const fs::path& directory) {
  const auto refuse_if_unsupported = [&](std::string_view operation, int error_number) {
    if (error_number != EPERM && error_number != EINVAL && error_number != ENOTSUP && error_number != ENOSYS) return;
    throw_refused("cannot write to \"{}\": its file system does not support {}: {}", directory.string(), operation,
                  std::generic_category().message(error_number));
  };
  const TemporaryFile source(directory / "");
  const TemporaryFile destination(directory / "");
  source.write_content("", {.is_durable = false});
  if (::link(source.get_path().c_str(), destination.get_path().c_str()) != 0)
    refuse_if_unsupported("hard links", errno);
  refuse_if_unsupported("fsync of a directory", try_sync_directory(directory));
}

void sync_parent_directory(const fs::path& path) {
  if (const int error_number = try_sync_directory(path.parent_path())) {
    throw_file_error("sync the directory of", path, error_number);
  }
}

void create_directories_durably(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  fs::path ancestor = error ? directory : fs::canonical(directory, error);
  if (error) throw_file_error("create directory", directory, error.value());
  while (ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    const int error_number = try_sync_directory(ancestor);
    // This user created no entry in an ancestor that is inaccessible, or whose file system is read-only.
    if (error_number != 0 && error_number != EACCES && error_number != EROFS && error_number != EINVAL) {
      throw_file_error("sync directory", ancestor, error_number);
    }
  }
}

}  // namespace exactsplit
