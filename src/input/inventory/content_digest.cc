#include "input/inventory/content_digest.h"

#include <fcntl.h>
#include <openssl/evp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <fstream>
#include <sstream>

#include "common/file.h"
#include "common/hash.h"
#include "input/inventory/block_checksums.h"
#include "input/inventory/record_directory.h"
#include "input/io/file_memo.h"
#include "input/io/file_operation.h"
#include "input/io/sequential_read.h"
#include "input/paths/file_uri.h"

namespace exactsplit {
namespace {

// Returns "inode=NUMBER" from the version of a file.
std::string_view find_inode(std::string_view version) {
  version.remove_prefix(std::min(version.size(), version.find("inode=")));
  return version.substr(0, version.find(','));
}

// Volumes that were filled alike have equal inode numbers. Returns false if the file system records no creation time.
bool is_created_before_version(const std::filesystem::path& path, const std::string& version) {
  constexpr std::string_view kPrefix = "ctime=";
  std::istringstream stream(version.substr(std::min(version.size(), version.find(kPrefix))));
  std::pair<int64_t, uint32_t> change_time;
  char separator = 0;
  struct statx status{};
  return stream.ignore(kPrefix.size()) >> change_time.first >> separator >> change_time.second &&
         ::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) == 0 && (status.stx_mask & STATX_BTIME) != 0 &&
         std::pair<int64_t, uint32_t>(status.stx_btime.tv_sec, status.stx_btime.tv_nsec) <= change_time;
}

std::string read_machine_name() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), HOST_NAME_MAX);
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  return fmt::format("{}\n{}", host_name.data(), machine_id);
}

// A record is the digest and a checksum that also covers the file's version, so a stale or torn one is a miss.
std::string load_or_hash_content(const FileReader& reader, const std::filesystem::path& path) {
  const std::filesystem::path directory =
      reader.get_size() < kMinRecordedFileBytes ? "" : prepare_record_directory("digests");
  if (directory.empty()) return hash_content(reader);
  const std::filesystem::path record_path = directory / compute_sha256(path.native());
  const auto encode_record = [&](const std::string& digest) {
    return digest + '\n' + compute_sha256(fmt::format("{}\n{}\n{}", digest, reader.get_version(), path.native()));
  };
  std::string digest;
  try {
    const Bytes record = read_file(record_path).value_or("");
    if (std::string stored = record.substr(0, record.find('\n')); record == encode_record(stored)) return stored;
  } catch (const Error&) {
    return hash_content(reader);
  }
  reader.run_with_version_check([&] { digest = hash_content(reader); });
  try {
    const FileOperationScope scope(reader.get_uri());
    if (try_sync_file(path)) replace_file(record_path, encode_record(digest), {.is_durable = false});
  } catch (const Error&) {
    return digest;  // A full disk costs only time.
  }
  return digest;
}

std::string load_content_digest(const std::string& uri, const FileStatus& status, const InputStorage& storage,
                                const std::shared_ptr<ReadCounters>& counters) {
  static FileMemo<std::string> memo;
  return memo.find_or_compute(
      uri, status, storage, "",
      [&](const FileReader& reader) {
        return reader.is_remote() ? hash_content(reader)
                                  : load_or_hash_content(reader, resolve_file_path(uri, storage.data_directory));
      },
      counters);
}

uint64_t load_sample_checksum(const std::string& uri, const FileStatus& status, const InputStorage& storage,
                              const std::shared_ptr<ReadCounters>& counters) {
  static FileMemo<uint64_t> memo;
  return memo.find_or_compute(
      uri, status, storage, "",
      [](const FileReader& reader) {
        const uint64_t size = std::min(reader.get_size(), uint64_t{64} << 10);
        const uint64_t last_offset = reader.get_size() - size;
        const uint64_t checksum = compute_checksum(reader.read_bytes(last_offset, size));
        return last_offset == 0 ? checksum : compute_checksum(reader.read_bytes(last_offset / 2, size), checksum);
      },
      counters);
}

std::string load_copy_version(const std::string& uri, const FileStatus& status, const InputStorage& storage,
                              const std::shared_ptr<ReadCounters>& counters) {
  return fmt::format("{},sample={:016x}", status.version, load_sample_checksum(uri, status, storage, counters));
}

RecordedDigestFinder& get_recorded_digest_finder() {
  static RecordedDigestFinder finder;
  return finder;
}

std::optional<std::string> find_recorded_digest(const std::string& uri, const std::string& pinned_version) {
  const RecordedDigestFinder& finder = get_recorded_digest_finder();
  return finder && has_holder_suffix(pinned_version) ? finder(uri, pinned_version) : std::nullopt;
}

void check_hash_status(int status) {
  if (status != 1) throw_internal("cannot compute a SHA-256: OpenSSL failed");
}

}  // namespace

void set_recorded_digest_finder(RecordedDigestFinder finder) { get_recorded_digest_finder() = std::move(finder); }

ContentHasher::ContentHasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  check_hash_status(context_ ? EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) : 0);
}

void ContentHasher::append_bytes(ByteView bytes) {
  check_hash_status(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()));
}

std::string ContentHasher::finish_digest() {
  Bytes digest(32, '\0');
  check_hash_status(EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return std::string(kDigestPrefix) + encode_hex(digest);
}

std::string hash_content(const FileReader& reader, Bytes* block_checksums) {
  const bool is_local = is_local_uri(reader.get_uri());
  ContentHasher hasher;
  Bytes checksums;
  read_sequentially(reader, [&](ByteView part) {
    if (is_local) BlockChecksums::append_checksums(part, reader.get_size(), checksums);
    hasher.append_bytes(part);
  });
  std::string digest = hasher.finish_digest();
  if (block_checksums != nullptr) *block_checksums = checksums;
  if (is_local) BlockChecksums(digest, reader.get_size()).save_checksums(std::move(checksums));
  return digest;
}

std::string compute_content_digest(const std::string& uri, const FileStatus& status, const InputStorage& storage) {
  return load_content_digest(uri, status, storage, nullptr);
}

uint64_t compute_sample_checksum(const std::string& uri, const FileStatus& status, const InputStorage& storage) {
  return load_sample_checksum(uri, status, storage, nullptr);
}

std::string compute_copy_version(const std::string& uri, const FileStatus& status, const InputStorage& storage) {
  return load_copy_version(uri, status, storage, nullptr);
}

std::string compute_comparable_version(const std::string& pinned_version, const std::string& uri,
                                       const FileStatus& status, const InputStorage& storage,
                                       const std::shared_ptr<ReadCounters>& counters) {
  const auto load_version = is_content_digest(pinned_version) ? load_content_digest : load_copy_version;
  return load_version(uri, status, storage, counters);
}

bool has_pinned_content(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                        const InputStorage& storage, const std::shared_ptr<ReadCounters>& counters) {
  const std::string version = compute_comparable_version(pinned_version, uri, status, storage, counters);
  const std::string expected_version = remove_holder_suffix(pinned_version);
  if (is_same_version(version, expected_version)) return true;
  if (is_content_digest(version) || !expected_version.ends_with(version.substr(version.rfind(',')))) return false;
  // The samples are equal.
  const std::optional<std::string> digest = find_recorded_digest(uri, pinned_version);
  return digest && digest == load_content_digest(uri, status, storage, counters);
}

std::string find_pinned_digest(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                               const InputStorage& storage, const std::shared_ptr<ReadCounters>& counters) {
  if (is_content_digest(pinned_version)) return pinned_version;
  if (std::optional<std::string> digest = find_recorded_digest(uri, pinned_version)) return *std::move(digest);
  return load_content_digest(uri, status, storage, counters);
}

std::string format_holder_suffix(const InputStorage& storage) {
  static const std::string machine_name = read_machine_name();
  return fmt::format(
      "{}{:016x}", kHolderPrefix,
      compute_checksum(std::filesystem::absolute(storage.data_directory).native(), compute_checksum(machine_name)));
}

bool is_changed_copy(const std::string& pinned_version, const std::string& uri, const FileStatus& status,
                     const InputStorage& storage) {
  if (is_content_digest(pinned_version) ||
      is_same_version(status.version, pinned_version.substr(0, pinned_version.find(",sample="))))
    return false;
  if (has_holder_suffix(pinned_version)) {
    constexpr std::chrono::seconds kRestoreTimeout{10};
    if (!pinned_version.ends_with(format_holder_suffix(storage))) return false;
    if (!find_recorded_digest(uri, pinned_version)) return true;
    return std::chrono::abs(std::chrono::system_clock::now() - status.change_time) > kRestoreTimeout &&
           !has_pinned_content(pinned_version, uri, status, storage);
  }
  // Releases up to 0.4.1 named no holder.
  return find_inode(status.version) != "inode=0" && find_inode(status.version) == find_inode(pinned_version) &&
         is_created_before_version(resolve_file_path(uri, storage.data_directory), pinned_version);
}

bool try_sync_file(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return false;
  const bool is_synced = try_sync_descriptor(descriptor);
  ::close(descriptor);
  return is_synced;
}

bool try_sync_descriptor(int descriptor) {
  constexpr off_t kPartBytes = off_t{32} << 20;
  constexpr unsigned kFlags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return false;
  for (off_t offset = 0; offset + kPartBytes < status.st_size; offset += kPartBytes) {
    // A write error is reported once, so fsync would not repeat it.
    if (::sync_file_range(descriptor, offset, kPartBytes, kFlags) != 0 && errno != ENOSYS) return false;
    FileOperationScope::record_progress();
  }
  return ::fsync(descriptor) == 0;
}

}  // namespace exactsplit
