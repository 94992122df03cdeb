#include "input/inventory/pinned_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>

#include "common/canonical_json.h"
#include "common/descriptor_budget.h"
#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/io/cache_generation.h"
#include "input/paths/file_uri.h"
#include "input/paths/synthetic_uri.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

// Returns the number of further readers that the process may keep open.
std::atomic<int64_t>& get_descriptor_budget() {
  static std::atomic<int64_t> budget = compute_descriptor_budget().input_file_count;
  return budget;
}

bool try_reserve_descriptor() {
  std::atomic<int64_t>& budget = get_descriptor_budget();
  int64_t remaining = budget;
  while (remaining > 0 && !budget.compare_exchange_weak(remaining, remaining - 1)) {
  }
  return remaining > 0;
}

void release_reader(std::shared_ptr<const FileReader>& reader) {
  if (reader && !reader->is_remote()) ++get_descriptor_budget();
  reader.reset();
}

// Each doubling of the kernel's descriptor table blocks every open for an RCU grace period, so it is grown in one step.
void grow_descriptor_table(size_t file_count) {
  const int64_t descriptor_count = std::min<int64_t>(file_count, get_descriptor_budget());
  const int descriptor = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(descriptor_count));
  if (descriptor >= 0) ::close(descriptor);
}

}  // namespace

PinnedFiles::PinnedFiles(const Inventory& inventory, InputStorage storage)
    : inventory_(inventory),
      storage_(std::move(storage)),
      slots_(inventory.files.size()),
      was_reopened_(inventory.files.size()) {}

PinnedFiles::~PinnedFiles() {
  for (size_t index = 0; index < was_reopened_.size(); ++index) {
    if (ReaderSlot* slot = slots_.find_element(index)) release_reader(slot->reader);
  }
}

const std::string& PinnedFiles::get_identity(size_t file_index) {
  ReaderSlot& slot = slots_[file_index];
  std::call_once(slot.identity_flag, [&] {
    const InputFile& file = inventory_.files[file_index];
    slot.identity = compute_file_identity(file);
    if (const uint32_t generation = get_cache_generation(file.uri); generation > 0)
      slot.identity = compute_sha256(slot.identity + std::to_string(generation));
  });
  return slot.identity;
}

void PinnedFiles::append_identity(size_t file_index, FileEntryWriter& writer, Bytes& bytes) {
  const InputFile& file = inventory_.files[file_index];
  if (file.csv || !file.deleted_rows.empty() || file.uri.starts_with(kS3Scheme)) {
    bytes += get_identity(file_index);
  } else {
    writer.append_entry(file, bytes);
  }
}

void PinnedFiles::check_version(size_t file_index) {
  const InputFile& file = inventory_.files[file_index];
  if (!file.uri.starts_with(kSyntheticScheme)) std::ignore = fetch_checked_status(file);
  if (!file.uri.starts_with(kS3Scheme)) return;
  slots_[file_index].is_version_confirmed = true;
  counters_->request_count += storage_.get_s3_client().get_requests_per_read();
}

bool PinnedFiles::take_version_confirmation(size_t file_index) {
  if (!inventory_.files[file_index].uri.starts_with(kS3Scheme)) return was_reopened_[file_index].exchange(false);
  ReaderSlot& slot = slots_[file_index];
  const std::lock_guard lock(slot.mutex);
  return slot.is_version_confirmed || (slot.reader && slot.reader->has_confirmed_version());
}

bool PinnedFiles::has_changed_copy(size_t file_index) const {
  const InputFile& file = inventory_.files[file_index];
  try {
    return is_local_uri(file.uri) &&
           is_changed_copy(file.version, file.uri, fetch_file_status(file.uri, storage_), storage_);
  } catch (const Error&) {
    return false;  // An absent file may return with its mount.
  }
}

bool PinnedFiles::has_recent_failure(size_t file_index) const {
  constexpr std::chrono::seconds kMaxAge{2};
  const std::string& uri = inventory_.files[file_index].uri;
  const ReaderSlot* slot = slots_.find_element(file_index);
  return slot != nullptr && (is_local_uri(uri) || !is_uri(uri)) &&
         std::chrono::steady_clock::now() - kMaxAge < slot->failure_time.load();
}

bool PinnedFiles::is_opened_for_each_read(size_t file_index) const {
  return get_descriptor_budget() <= 0 && slots_.find_element(file_index) == nullptr &&
         inventory_.files[file_index].uri.starts_with('/');
}

void PinnedFiles::read_verified_file(size_t file_index, const std::function<void(const FileReader&)>& read) {
  if (is_opened_for_each_read(file_index)) {
    const std::unique_ptr<FileReader> reader = open_counted_file(inventory_.files[file_index]);
    reader->run_with_version_check([&] { read(*reader); });
    was_reopened_[file_index] = true;
    return;
  }
  const std::shared_ptr<const FileReader> reader = get_reader(file_index);
  try {
    reader->run_with_version_check([&] { read(*reader); });
  } catch (const Error& error) {
    const std::shared_ptr<ReplicaVerifier>& verifier = slots_[file_index].verifier;
    if (!verifier || error.get_kind() == ErrorKind::kUnavailable) throw;
    verifier->verify_content(*open_counted_file(inventory_.files[file_index]));
    throw;
  }
}

void PinnedFiles::read_file(size_t file_index, const std::function<void(const FileReader&)>& read) {
  try {
    read_verified_file(file_index, read);
  } catch (const Error&) {
    was_reopened_[file_index] = false;
    slots_[file_index].failure_time = std::chrono::steady_clock::now();
    // A retry must open the file again: the descriptor may be stale, or the replica restored.
    const std::lock_guard lock(slots_[file_index].mutex);
    release_reader(slots_[file_index].reader);
    throw;
  }
}

std::shared_ptr<const FileReader> PinnedFiles::find_prefetch_reader(size_t file_index) {
  if (is_opened_for_each_read(file_index)) return nullptr;
  ReaderSlot& slot = slots_[file_index];
  std::unique_lock lock(slot.mutex);
  if (!slot.reader && (get_descriptor_budget() > 0 || inventory_.files[file_index].uri.starts_with(kS3Scheme))) {
    lock.unlock();
    get_reader(file_index);
    lock.lock();
  }
  return slot.reader && !slot.reader->is_in_memory() ? slot.reader : nullptr;
}

FileStatus PinnedFiles::fetch_checked_status(const InputFile& file) const {
  FileStatus status = fetch_file_status(file.uri, storage_);
  const bool may_be_copy = is_local_uri(file.uri) && status.size_bytes == file.size_bytes;
  if (may_be_copy && has_pinned_content(file.version, file.uri, status, storage_, counters_)) return status;
  check_same_version(
      file.uri,
      may_be_copy ? compute_comparable_version(file.version, file.uri, status, storage_, counters_) : status.version,
      is_local_uri(file.uri) ? remove_holder_suffix(file.version) : file.version);
  return status;
}

std::unique_ptr<FileReader> PinnedFiles::open_counted_file(const InputFile& file) const {
  const FileStatus status =
      is_local_uri(file.uri) ? fetch_checked_status(file) : FileStatus{file.version, file.size_bytes};
  std::unique_ptr<FileReader> reader = open_file(file.uri, status, storage_);
  reader->set_counters(counters_);
  return reader;
}

std::shared_ptr<const FileReader> PinnedFiles::get_reader(size_t file_index) {
  ReaderSlot& slot = slots_[file_index];
  const std::lock_guard lock(slot.mutex);
  if (slot.reader) return slot.reader;
  std::call_once(first_open_, grow_descriptor_table, inventory_.files.size());
  const InputFile& file = inventory_.files[file_index];
  std::unique_ptr<FileReader> source = open_counted_file(file);
  if (!slot.verifier && is_local_uri(file.uri) && is_content_digest(file.version))
    slot.verifier = std::make_shared<ReplicaVerifier>(file.version);
  const std::shared_ptr<const FileReader> reader =
      slot.verifier ? create_replica_reader(std::move(source), slot.verifier) : std::move(source);
  if (reader->is_remote() || try_reserve_descriptor()) slot.reader = reader;
  return reader;
}

}  // namespace exactsplit
