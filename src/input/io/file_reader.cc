#include "input/io/file_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/io/cache_generation.h"
#include "input/io/connection_share.h"
#include "input/io/direct_read.h"
#include "input/io/file_operation.h"
#include "input/io/input_path.h"
#include "input/io/object_chunk_cache.h"
#include "input/io/posix_status.h"
#include "input/paths/file_uri.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_unreachable(const std::string& uri, int error_number) {
  throw_unavailable("cannot read file {}: {}", quote_text(uri), std::generic_category().message(error_number));
}

constexpr std::string_view kUnknownInode = ",inode=0,";
constexpr std::string_view kProvisionalPrefix = "no-etag:";

// Returns the part of `version` from `prefix` through the next comma, or "".
std::string_view find_field(std::string_view version, std::string_view prefix) {
  const size_t begin = version.find(prefix);
  return begin == std::string_view::npos ? "" : version.substr(begin, version.find(',', begin + 1) + 1 - begin);
}

// Returns the part of `version` that has the form of kUnknownInode, or "".
std::string_view find_inode_field(std::string_view version) { return find_field(version, ",inode="); }

std::string erase_inode(std::string version) {
  const std::string_view field = find_inode_field(version);
  if (!field.empty()) version.replace(field.data() - version.data(), field.size(), kUnknownInode);
  return version;
}

// O_NONBLOCK prevents a hang if the file was replaced by a FIFO.
int open_descriptor(const std::string& uri, const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_unreachable(uri, errno);
  return descriptor;
}

FileStatus fetch_posix_status(const std::string& uri, const std::filesystem::path& path) {
  std::error_code error;
  const std::optional<PosixStatus> status = find_posix_status(path, error);
  if (!status) throw_unreachable(uri, error.value());
  return {status->format_version(), status->size_bytes, status->change_time.convert_to_time_point()};
}

[[noreturn]] void throw_absent_object(const InputStorage& storage, const std::string& uri, const S3Location& location) {
  // A server that has started without its volume lacks the bucket.
  try {
    storage.get_s3_client().check_bucket(location);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    throw_unavailable("cannot read file {}: {}", quote_text(uri), error.what());
  }
  if (storage.get_s3_client().head_object(location)) throw_unreachable(uri, EAGAIN);
  throw_refused("cannot read file {}: it was deleted after it was listed", quote_text(uri));
}

FileStatus fetch_object_status(const InputStorage& storage, const std::string& uri) {
  constexpr int kMaxRequestCount = 3;
  const S3Location location = parse_s3_uri(uri);
  const ConnectionPermit permit;
  for (int request_count = 1;; ++request_count) {
    const std::optional<S3ObjectInfo> object = storage.get_s3_client().head_object(location);
    if (!object) throw_absent_object(storage, uri, location);
    if (!object->etag.empty()) return {object->etag, object->size};
    if (request_count < kMaxRequestCount) continue;
    return {fmt::format("{}size={},mtime={},nonce={}", kProvisionalPrefix, object->size,
                        std::chrono::system_clock::to_time_t(object->modification_time),
                        encode_hex(generate_random_bytes(8))),
            object->size};
  }
}

class PosixFileReader final : public FileReader {
 public:
  PosixFileReader(const std::string& uri, const FileStatus& status, const std::filesystem::path& path)
      : FileReader(uri, status), descriptor_(open_descriptor(uri, path)) {}
  ~PosixFileReader() override {
    const FileOperationScope scope(get_uri());
    ::close(descriptor_);
  }

  [[nodiscard]] size_t get_efficient_read_size() const override { return has_read_directly_ ? size_t{1} << 20 : 0; }
  // On a virtual machine, each request costs exits to the host (journal/first-pass.md).
  [[nodiscard]] size_t get_merged_read_size() const override { return size_t{4} << 20; }
  [[nodiscard]] bool is_in_memory() const override {
    if (const auto now = std::chrono::steady_clock::now(); now >= next_sample_time_.load()) {
      const FileOperationScope scope(get_uri());
      is_in_memory_ = is_sample_cached(descriptor_, get_size());
      next_sample_time_ = now + std::chrono::seconds(2);
    }
    return is_in_memory_;
  }

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    const FileOperationScope scope(get_uri());
    read_descriptor(offset, destination);
    count_request(destination.size());
  }

  void read_descriptor(uint64_t offset, std::span<char> destination) const {
    if (should_bypass_page_cache(get_size(), get_counted_bytes()) && !is_in_memory() &&
        read_if_uncached(descriptor_, offset, destination)) {
      has_read_directly_ = true;
      return;
    }
    while (!destination.empty()) {
      const ssize_t size = ::pread(descriptor_, destination.data(), destination.size(), static_cast<off_t>(offset));
      if (size < 0 && errno == EINTR) continue;
      if (size <= 0) throw_unreachable(get_uri(), size < 0 ? errno : ENODATA);
      offset += size;
      destination = destination.subspan(size);
    }
  }

  void check_version() const override {
    const FileOperationScope scope(get_uri());
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) throw_unreachable(get_uri(), errno);
    if (convert_posix_status(status, /*has_inode=*/true).format_version() == get_version()) return;
    check_same_version(get_uri(), convert_posix_status(status, has_stable_inodes(descriptor_, status)).format_version(),
                       get_version());
  }

  int descriptor_;
  mutable std::atomic<bool> has_read_directly_ = false;
  mutable std::atomic<bool> is_in_memory_ = false;
  mutable std::atomic<std::chrono::steady_clock::time_point> next_sample_time_;
};

class S3ObjectReader final : public FileReader {
 public:
  S3ObjectReader(const std::string& uri, const FileStatus& status, InputStorage storage)
      : FileReader(uri, status), storage_(std::move(storage)), location_(parse_s3_uri(uri)) {}

  [[nodiscard]] size_t get_efficient_read_size() const override { return size_t{4} << 20; }
  // Larger requests touch more memory, so they are faster only if S3 limits their rate.
  [[nodiscard]] size_t get_merged_read_size() const override {
    constexpr double kTargetBytesPerSecond = 1 << 30;
    const double size = kTargetBytesPerSecond / storage_.get_s3_client().get_rate_limit(location_.bucket);
    return std::clamp(static_cast<size_t>(size), get_efficient_read_size(), size_t{64} << 20);
  }
  [[nodiscard]] bool is_remote() const override { return true; }
  [[nodiscard]] bool has_confirmed_version() const override { return has_confirmed_version_; }
  void keep_fetched_bytes() const override { keeps_fetched_bytes_ = true; }

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    const InputWaitScope scope;
    ObjectChunkCache::read_range(*this, offset, destination, keeps_fetched_bytes_,
                                 std::bind_front(&S3ObjectReader::fetch_range, this));
  }

  [[nodiscard]] bool try_request_range(uint64_t offset, std::span<char> destination) const {
    const std::string etag = is_provisional_version(get_version()) ? "" : get_version();
    const ConnectionPermit permit;
    return storage_.get_s3_client().read_range(location_, etag, offset, destination,
                                               [&] { count_request(destination.size()); });
  }

  void fetch_range(uint64_t offset, std::span<char> destination) const {
    if (!try_request_range(offset, destination)) {
      check_same_version(get_uri(), fetch_file_status(get_uri(), storage_).version, get_version());
      throw_unreachable(get_uri(), EAGAIN);
    }
    has_confirmed_version_ = true;
  }

  InputStorage storage_;
  S3Location location_;
  mutable std::atomic<bool> has_confirmed_version_ = false;
  mutable std::atomic<bool> keeps_fetched_bytes_ = false;
};

}  // namespace

void FileReader::read_into(uint64_t offset, std::span<char> destination) const {
  if (offset > get_size() || destination.size() > get_size() - offset) {
    throw_invalid(fmt::format("it is truncated: expected {} bytes at offset={}, but size_bytes={}", destination.size(),
                              offset, get_size()));
  }
  if (!destination.empty()) read_range(offset, destination);
}

void FileReader::count_request(size_t size_bytes) const {
  if (!counters_) return;
  counters_->byte_count += size_bytes;
  ++counters_->request_count;
}

Bytes FileReader::read_bytes(uint64_t offset, size_t size) const {
  Bytes bytes(size, '\0');
  read_into(offset, bytes);
  return bytes;
}

void FileReader::run_with_version_check(const std::function<void()>& read) const {
  try {
    read();
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kRefused) invalidate_cached_content(uri_);
    check_version();
    throw;
  }
  check_version();
}

void FileReader::throw_invalid(std::string_view reason) const {
  throw_invalid_input("cannot read file {}: {}", quote_text(uri_), reason);
}

bool is_provisional_version(std::string_view version) { return version.starts_with(kProvisionalPrefix); }

bool is_same_version(const std::string& version, const std::string& expected_version) {
  if (is_provisional_version(version)) {
    // Releases up to 0.4.1 pinned the empty ETag.
    return expected_version.empty() || expected_version.starts_with(version.substr(0, version.rfind('=') + 1));
  }
  return version == expected_version || erase_inode(version) == expected_version ||
         version == erase_inode(expected_version);
}

bool has_unknown_inode(std::string_view version) { return find_inode_field(version) == kUnknownInode; }

bool may_have_same_inode(std::string_view version, std::string_view other_version) {
  return find_inode_field(version) == find_inode_field(other_version) || has_unknown_inode(version) ||
         has_unknown_inode(other_version);
}

bool is_superseded(std::string_view version, std::string_view other_version) {
  if (may_have_same_inode(version, other_version)) return true;
  // The fraction has a fixed width, so the longer text is the later time, unless it precedes 1970.
  const std::string_view time = find_field(version, ",mtime=");
  const std::string_view other_time = find_field(other_version, ",mtime=");
  return std::pair(other_time.size(), other_time) > std::pair(time.size(), time);
}

void check_same_version(const std::string& uri, const std::string& version, const std::string& expected_version) {
  if (is_same_version(version, expected_version)) return;
  if (is_provisional_version(version) && !is_provisional_version(expected_version))
    throw_unavailable("cannot read file {}: the server sends no ETag", quote_text(uri));
  const std::string message =
      fmt::format("cannot read file {}: it changed after it was pinned: version {}, expected {}", quote_text(uri),
                  quote_text(version), quote_text(expected_version));
  if (uri.starts_with('/') && !is_superseded(expected_version, version)) {
    throw_unavailable("cannot read file {}: this worker has another file at that path: version {}, expected {}",
                      quote_text(uri), quote_text(version), quote_text(expected_version));
  }
  throw Error(is_local_uri(uri) ? ErrorKind::kUnavailable : ErrorKind::kRefused, message);
}

void check_read_permission(const std::string& uri, const InputStorage& storage) {
  if (uri.starts_with(kS3Scheme)) return;
  const std::filesystem::path path = resolve_file_path(uri, storage.data_directory);
  const FileOperationScope scope(uri);
  if (::access(path.c_str(), R_OK) != 0 && errno == EACCES) {
    throw Error(ErrorKind::kRefused, fmt::format("cannot read file {}: Permission denied", quote_text(uri)),
                ErrorCause::kAccessDenied);
  }
}

FileStatus fetch_file_status(const std::string& uri, const InputStorage& storage) {
  if (uri.starts_with(kS3Scheme)) {
    check_input_scope(uri, storage);
    return fetch_object_status(storage, uri);
  }
  const FileOperationScope scope(uri);
  return fetch_posix_status(uri, InputPath(uri, storage).get_path());
}

std::unique_ptr<FileReader> open_file(const std::string& uri, const FileStatus& status, const InputStorage& storage) {
  if (uri.starts_with(kS3Scheme)) {
    check_input_scope(uri, storage);
    return std::make_unique<S3ObjectReader>(uri, status, storage);
  }
  const FileOperationScope scope(uri);
  return std::make_unique<PosixFileReader>(uri, status, InputPath(uri, storage).get_path());
}

}  // namespace exactsplit
