#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/bytes.h"
#include "common/error.h"
#include "common/range_set.h"
#include "input/io/input_storage.h"
#include "input/io/read_statistics.h"

namespace exactsplit {

struct FileStatus {
  std::string version;  // Size, inode (0 if unstable), mtime and ctime, also for local://. The ETag for s3://.
  uint64_t size_bytes = 0;
  std::chrono::system_clock::time_point change_time;  // ctime, if it is known.
};

// Random access to one version of a file or S3 object. Thread-safe. Methods throw kUnavailable for an I/O error, and as
// check_same_version does if the file has changed.
class FileReader {
 public:
  FileReader(std::string uri, FileStatus status) : uri_(std::move(uri)), status_(std::move(status)) {}
  FileReader(const FileReader&) = delete;
  FileReader& operator=(const FileReader&) = delete;
  virtual ~FileReader() = default;

  [[nodiscard]] const std::string& get_uri() const { return uri_; }
  [[nodiscard]] const std::string& get_version() const { return status_.version; }
  [[nodiscard]] uint64_t get_size() const { return status_.size_bytes; }

  // Returns the size below which the overhead of a read dominates its cost.
  [[nodiscard]] virtual size_t get_efficient_read_size() const { return 0; }

  // Returns the size up to which adjacent ranges should share a read, if memory allows. It may change at any time.
  [[nodiscard]] virtual size_t get_merged_read_size() const { return size_t{1} << 20; }

  // Returns whether each read is an HTTP request.
  [[nodiscard]] virtual bool is_remote() const { return false; }

  // Returns whether the page cache recently held a sample of the file.
  [[nodiscard]] virtual bool is_in_memory() const { return !is_remote(); }

  // Returns whether a request of this reader has found the remote object with its version.
  [[nodiscard]] virtual bool has_confirmed_version() const { return false; }

  // Returns null unless this reader repeats each request to detect corruption in transit. Otherwise returns a reader of
  // the same version that does not, so its bytes must be verified before use.
  [[nodiscard]] virtual std::shared_ptr<const FileReader> find_unconfirmed_reader() const { return nullptr; }

  // Declares that the file will be read again, possibly by another reader. A remote one then caches what it fetches.
  virtual void keep_fetched_bytes() const {}

  // Call it before the reader is shared.
  void set_counters(std::shared_ptr<ReadCounters> counters) { counters_ = std::move(counters); }

  // Throw kRefused if the range is not inside the file.
  void read_into(uint64_t offset, std::span<char> destination) const;
  [[nodiscard]] Bytes read_bytes(uint64_t offset, size_t size) const;

  // Calls `read`, and then checks that the file has not changed. That error replaces any Error from `read`, because a
  // file that is being rewritten also appears corrupt. A refusal invalidates the file's cached content.
  void run_with_version_check(const std::function<void()>& read) const;

  // Throws kRefused: "cannot read file URI: REASON".
  [[noreturn]] void throw_invalid(std::string_view reason) const;

 protected:
  void count_request(size_t size_bytes) const;
  // Returns what all readers with the same counters have read.
  [[nodiscard]] uint64_t get_counted_bytes() const { return counters_ ? counters_->byte_count.load() : 0; }

 private:
  virtual void read_range(uint64_t offset, std::span<char> destination) const = 0;
  // Needs no override if read_range itself checks the version.
  virtual void check_version() const {}

  std::string uri_;
  FileStatus status_;
  std::shared_ptr<ReadCounters> counters_;
};

// Returns whether `version` is that of an S3 object without an ETag. It has the size and the modification time, which
// do not identify the content, and a random suffix, so that it matches no cache key of another status.
bool is_provisional_version(std::string_view version);

bool is_same_version(const std::string& version, const std::string& expected_version);

bool has_unknown_inode(std::string_view version);

// Returns whether two versions of file-system paths have the same inode, or either has none.
bool may_have_same_inode(std::string_view version, std::string_view other_version);

// Returns whether `other_version`, which a machine has at the path of `version` instead, shows that the file has
// changed: it has the same inode, or was modified later. Otherwise it may be a stale copy in a mount point.
bool is_superseded(std::string_view version, std::string_view other_version);

// Throws if the versions differ. The kind is kUnavailable if another worker may still have the expected version: for
// local://, and for a path unless is_superseded. Otherwise it is kRefused.
void check_same_version(const std::string& uri, const std::string& version, const std::string& expected_version);

// Throws kRefused if the process may not read the file. Waiting for a permission would never end, so pinning refuses
// what a later read reports as unavailable.
void check_read_permission(const std::string& uri, const InputStorage& storage);

// Opens the file, or sends a HEAD request. Throws kUnavailable if the file is absent or unreachable, but kRefused for
// an S3 object that is absent from an existing bucket.
FileStatus fetch_file_status(const std::string& uri, const InputStorage& storage);

// Returns a reader of the version that `status` describes.
std::unique_ptr<FileReader> open_file(const std::string& uri, const FileStatus& status, const InputStorage& storage);

}  // namespace exactsplit
