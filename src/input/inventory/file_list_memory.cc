#include "input/inventory/file_list_memory.h"

#include <algorithm>
#include <thread>

#include "cache/memory_limit.h"

namespace exactsplit {
namespace {

// While an inventory is built, each file has its entry, its listed status and encoded copies. In a job, it has its
// entry, the copy that pruning makes, and the state of its readers.
constexpr uint64_t kBytesPerFile = 1536;
constexpr uint64_t kTextCopyCount = 4;
// An unpartitioned Parquet file at a plain path has only its entry, its encoding and its part of a PathListing.
constexpr uint64_t kBytesPerCompactFile = 460;
constexpr uint64_t kCompactTextCopyCount = 2;
// The process's memory covers one list of this size, and each job's list of the second size.
constexpr uint64_t kAlwaysFittingBytes = 4 * kMebibyte;
constexpr uint64_t kUnreservedBytes = uint64_t{32} << 10;
constexpr std::chrono::milliseconds kRetryInterval{20};

}  // namespace

uint64_t estimate_file_memory(std::string_view uri) {
  const bool is_compact = uri.starts_with('/') && uri.ends_with(".parquet") && uri.find('=') == std::string_view::npos;
  return is_compact ? kBytesPerCompactFile + kCompactTextCopyCount * uri.size() : estimate_any_file_memory(uri);
}

uint64_t estimate_any_file_memory(std::string_view uri) { return kBytesPerFile + kTextCopyCount * uri.size(); }

uint64_t estimate_table_file_memory(std::string_view uri, const DeletedRows& deleted_rows) {
  return estimate_any_file_memory(uri) + kTextCopyCount * (deleted_rows.get_memory_bytes() / 3 * 4);
}

uint64_t estimate_file_list_memory(std::span<const InputFile> files) {
  uint64_t size_bytes = 0;
  for (const InputFile& file : files) {
    size_bytes += file.constants.empty() && file.deleted_rows.empty()
                      ? estimate_file_memory(file.uri)
                      : estimate_table_file_memory(file.uri, file.deleted_rows);
  }
  return size_bytes;
}

uint64_t estimate_encoded_file_list_memory(ByteView encoded_files) {
  constexpr std::string_view kUriPrefix = R"("uri":")";
  // Exceeds the size of a typical entry without its URI, so that a list that was built can also be decoded.
  constexpr uint64_t kEntryBytes = 256;
  uint64_t size_bytes = 0;
  uint64_t covered_bytes = 0;
  for (size_t offset = encoded_files.find(kUriPrefix); offset != ByteView::npos;
       offset = encoded_files.find(kUriPrefix, offset)) {
    offset += kUriPrefix.size();
    const std::string_view uri = encoded_files.substr(offset, encoded_files.find('"', offset) - offset);
    size_bytes += estimate_file_memory(uri);
    covered_bytes += kEntryBytes + uri.size();
  }
  return size_bytes + kTextCopyCount * (std::max<uint64_t>(encoded_files.size(), covered_bytes) - covered_bytes);
}

uint64_t compute_held_file_list_bytes(uint64_t peak_bytes) { return peak_bytes / 5 * 4; }

uint64_t compute_file_list_state_bytes(uint64_t peak_bytes) {
  return std::max(compute_held_file_list_bytes(peak_bytes), kAlwaysFittingBytes) - kAlwaysFittingBytes;
}

bool can_hold_file_list(uint64_t cache_bytes, uint64_t peak_bytes) {
  return peak_bytes <= kAlwaysFittingBytes ||
         compute_held_file_list_bytes(peak_bytes) <= compute_max_state_bytes(cache_bytes);
}

Error create_file_list_refusal(uint64_t peak_bytes, uint64_t state_bytes) {
  const uint64_t size_bytes =
      std::max(compute_held_file_list_bytes(peak_bytes), compute_file_list_state_bytes(peak_bytes) + state_bytes);
  return create_state_refusal(size_bytes, {}, "files", "merge files");
}

FileListBusyError::FileListBusyError(uint64_t size_bytes)
    : Error(ErrorKind::kUnavailable,
            fmt::format("cannot load the file list: jobs and other requests use the {} bytes of memory that it needs; "
                        "retry later",
                        size_bytes)) {}

FileListMemory::FileListMemory(uint64_t cache_bytes, Reserver reserver, std::function<uint64_t()> estimate_state_bytes,
                               uint64_t initial_bytes)
    : cache_bytes_(cache_bytes),
      reserver_(std::move(reserver)),
      estimate_state_bytes_(std::move(estimate_state_bytes)),
      awaited_bytes_(initial_bytes) {}

bool FileListMemory::try_reserve(uint64_t size_bytes) {
  if (parent_ != nullptr) return parent_->try_reserve(held_bytes_ + size_bytes);
  const std::lock_guard lock(mutex_);
  if (!reserver_ || size_bytes <= std::max(reserved_bytes_, kUnreservedBytes)) return true;
  if (!can_hold_file_list(cache_bytes_, size_bytes)) return false;
  // A listing calls this for each file.
  const uint64_t rounded_bytes = std::max(size_bytes, reserved_bytes_ + reserved_bytes_ / 4);
  const uint64_t previous_bytes = std::exchange(reserved_bytes_, 0);
  reservation_.reset();
  for (const uint64_t candidate_bytes : {rounded_bytes, size_bytes, previous_bytes}) {
    reservation_ = can_hold_file_list(cache_bytes_, candidate_bytes) ? reserver_(candidate_bytes) : nullptr;
    if (!reservation_) continue;
    reserved_bytes_ = candidate_bytes;
    break;
  }
  return reserved_bytes_ >= size_bytes;
}

void FileListMemory::throw_shortage(uint64_t size_bytes, uint64_t max_size_bytes) {
  if (parent_ != nullptr) parent_->throw_shortage(held_bytes_ + size_bytes, held_bytes_ + max_size_bytes);
  if (!can_hold_file_list(cache_bytes_, size_bytes))
    throw create_file_list_refusal(std::max(size_bytes, max_size_bytes), estimate_state_bytes_());
  const std::lock_guard lock(mutex_);
  awaited_bytes_ = std::max(awaited_bytes_, size_bytes);
  throw FileListBusyError(size_bytes);
}

void FileListMemory::reserve_bytes(uint64_t size_bytes, uint64_t max_size_bytes) {
  if (!try_reserve(size_bytes)) throw_shortage(size_bytes, max_size_bytes);
}

void FileListMemory::run_attempts(std::chrono::milliseconds timeout, const std::function<void()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    try {
      reserve_bytes(get_awaited_bytes());
      return attempt();
    } catch (const FileListBusyError&) {
      const std::lock_guard lock(mutex_);
      reservation_.reset();
      reserved_bytes_ = 0;
      if (std::chrono::steady_clock::now() >= deadline) throw;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

uint64_t FileListMemory::get_awaited_bytes() const {
  const std::lock_guard lock(mutex_);
  return awaited_bytes_;
}

}  // namespace exactsplit
