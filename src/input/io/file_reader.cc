#include "input/io/file_reader.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "common/canonical_json.h"
#include "input/io/direct_read.h"
#include "input/io/file_uri.h"
#include "input/io/object_chunk_cache.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_unreachable(const std::string& uri, int error_number) {
  throw_unavailable("cannot read file {}: {}", quote_text(uri), std::generic_category().message(error_number));
}

constexpr std::string_view kUnknownInode = ",inode=0,";

// FUSE and SMB clients may number inodes themselves, differently on each machine and after each lookup.
bool has_stable_inodes(const std::filesystem::path& path) {
  constexpr std::array<uint32_t, 3> kFuseCifsAndSmb2 = {0x65735546, 0xFF534D42, 0xFE534D42};
  struct statfs status{};
  return ::statfs(path.c_str(), &status) != 0 ||
         std::ranges::count(kFuseCifsAndSmb2, static_cast<uint32_t>(status.f_type)) == 0;
}

std::string erase_inode(std::string version) {
  const size_t begin = version.find(",inode=");
  if (begin != std::string::npos) version.replace(begin, version.find(',', begin + 1) + 1 - begin, kUnknownInode);
  return version;
}

// A program cannot set ctime, so it reveals a rewrite that restores mtime. The device number is omitted because it
// differs between the clients of a shared file system.
FileStatus convert_status(const struct stat& status, bool has_inode) {
  return {
      fmt::format(FMT_COMPILE("size={},inode={},mtime={}.{:09},ctime={}.{:09}"), status.st_size,
                  has_inode ? status.st_ino : 0, status.st_mtim.tv_sec, status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
                  status.st_ctim.tv_nsec),
      static_cast<uint64_t>(status.st_size),
      std::chrono::system_clock::from_time_t(status.st_ctim.tv_sec) + std::chrono::nanoseconds(status.st_ctim.tv_nsec)};
}

class PosixFileReader final : public FileReader {
 public:
  // O_NONBLOCK prevents a hang if the file was replaced by a FIFO.
  PosixFileReader(const std::string& uri, const FileStatus& status, const std::filesystem::path& path)
      : FileReader(uri, status),
        has_inode_(has_stable_inodes(path)),
        descriptor_(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
    if (descriptor_ < 0) throw_unreachable(uri, errno);
  }
  ~PosixFileReader() override { ::close(descriptor_); }

  [[nodiscard]] size_t get_efficient_read_size() const override { return has_read_directly_ ? size_t{1} << 20 : 0; }
  [[nodiscard]] bool is_in_memory() const override {
    if (const auto now = std::chrono::steady_clock::now(); now >= next_sample_time_.load()) {
      is_in_memory_ = is_sample_cached(descriptor_, get_size());
      next_sample_time_ = now + std::chrono::seconds(2);
    }
    return is_in_memory_;
  }

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    read_descriptor(offset, destination);
    count_request(destination.size());
  }

  void read_descriptor(uint64_t offset, std::span<char> destination) const {
    // Smaller files are left to the page cache, which then serves the next job.
    constexpr uint64_t kMinDirectFileSize = uint64_t{256} << 20;
    if (get_size() >= kMinDirectFileSize && !is_in_memory() && read_if_uncached(descriptor_, offset, destination)) {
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
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) throw_unreachable(get_uri(), errno);
    check_same_version(get_uri(), convert_status(status, has_inode_).version, get_version());
  }

  bool has_inode_;
  int descriptor_;
  mutable std::atomic<bool> has_read_directly_ = false;
  mutable std::atomic<bool> is_in_memory_ = false;
  mutable std::atomic<std::chrono::steady_clock::time_point> next_sample_time_;
};

class S3ObjectReader final : public FileReader {
 public:
  S3ObjectReader(const std::string& uri, const FileStatus& status)
      : FileReader(uri, status), location_(parse_s3_uri(uri)) {}

  [[nodiscard]] size_t get_efficient_read_size() const override { return size_t{4} << 20; }
  // Larger requests touch more memory, so they are faster only if S3 limits their rate.
  [[nodiscard]] size_t get_merged_read_size() const override {
    constexpr double kTargetBytesPerSecond = 1 << 30;
    const double size = kTargetBytesPerSecond / get_s3_client().get_rate_limit(location_.bucket);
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

  void fetch_range(uint64_t offset, std::span<char> destination) const {
    if (!get_s3_client().read_range(location_, get_version(), offset, destination)) {
      check_same_version(get_uri(), fetch_file_status(get_uri(), {}).version, get_version());
      throw_unreachable(get_uri(), EAGAIN);
    }
    has_confirmed_version_ = true;
    count_request(destination.size());
  }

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
  } catch (const Error&) {
    check_version();
    throw;
  }
  check_version();
}

void FileReader::throw_invalid(std::string_view reason) const {
  throw_invalid_input("cannot read file {}: {}", quote_text(uri_), reason);
}

void check_same_version(const std::string& uri, const std::string& version, const std::string& expected_version) {
  if (version == expected_version || erase_inode(version) == expected_version ||
      version == erase_inode(expected_version))
    return;
  throw Error(is_local_uri(uri) ? ErrorKind::kUnavailable : ErrorKind::kRefused,
              fmt::format("cannot read file {}: it changed after it was pinned: version {}, expected {}",
                          quote_text(uri), quote_text(version), quote_text(expected_version)));
}

FileStatus fetch_file_status(const std::string& uri, const std::filesystem::path& data_directory) {
  if (uri.starts_with(kS3Scheme)) {
    const std::optional<S3ObjectInfo> object = get_s3_client().head_object(parse_s3_uri(uri));
    if (!object) throw_unreachable(uri, ENOENT);
    return {object->etag, object->size};
  }
  struct stat status{};
  const std::filesystem::path path = resolve_file_path(uri, data_directory);
  if (::stat(path.c_str(), &status) != 0) throw_unreachable(uri, errno);
  return convert_status(status, has_stable_inodes(path));
}

std::unique_ptr<FileReader> open_file(const std::string& uri, const FileStatus& status,
                                      const std::filesystem::path& data_directory) {
  if (uri.starts_with(kS3Scheme)) return std::make_unique<S3ObjectReader>(uri, status);
  return std::make_unique<PosixFileReader>(uri, status, resolve_file_path(uri, data_directory));
}

}  // namespace exactsplit
