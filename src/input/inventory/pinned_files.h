#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <vector>

#include "common/lazy_array.h"
#include "input/inventory/file_entry.h"
#include "input/inventory/inventory.h"
#include "input/inventory/replica_reader.h"
#include "input/io/file_reader.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Opens the pinned versions of an inventory's files. Readers stay open until the object is destroyed, as long as all
// objects together are within DescriptorBudget::input_file_count. Thread-safe. Throws as FileReader does.
class PinnedFiles {
 public:
  // `inventory` must outlive the object.
  PinnedFiles(const Inventory& inventory, InputStorage storage);
  ~PinnedFiles();

  [[nodiscard]] const Inventory& get_inventory() const { return inventory_; }
  [[nodiscard]] const InputStorage& get_storage() const { return storage_; }
  [[nodiscard]] const ReadCounters& get_counters() const { return *counters_; }

  // Returns a digest for this process's cache keys, of compute_file_identity and the file's cache generation at the
  // first call.
  [[nodiscard]] const std::string& get_identity(size_t file_index);

  // Appends a text with the same purpose. Most files need neither memory nor a digest for it.
  void append_identity(size_t file_index, FileEntryWriter& writer, Bytes& bytes);

  // Throws unless the file's URI now refers to the pinned version.
  void check_version(size_t file_index);

  // Returns whether check_version is redundant: for an S3 object whose version a read or check_version has confirmed,
  // and for a file that a read has opened by its path, checked and closed since the previous call.
  [[nodiscard]] bool take_version_confirmation(size_t file_index);

  // Returns whether this worker held the only copy of the local:// file, and that has changed.
  [[nodiscard]] bool has_changed_copy(size_t file_index) const;

  // Returns whether the file is a local:// one whose read has just failed. Does not block.
  [[nodiscard]] bool has_recent_failure(size_t file_index) const;

  // Calls `read` with the file's reader, and then checks the version. The reads of a replica are verified, and it is
  // hashed after a refusal. A corrupt one is unavailable.
  void read_file(size_t file_index, const std::function<void(const FileReader&)>& read);

  // Returns a reader for background reads. Null if the file is in memory, or if the descriptor limit does not allow its
  // reader to stay open.
  std::shared_ptr<const FileReader> find_prefetch_reader(size_t file_index);

 private:
  struct ReaderSlot {
    std::mutex mutex;
    std::shared_ptr<const FileReader> reader;
    std::atomic<bool> is_version_confirmed = false;
    std::once_flag identity_flag;
    std::string identity;
    std::atomic<std::chrono::steady_clock::time_point> failure_time = std::chrono::steady_clock::time_point::min();
    std::shared_ptr<ReplicaVerifier> verifier;  // Only for a replica. Constant after the first call of get_reader.
  };

  [[nodiscard]] FileStatus fetch_checked_status(const InputFile& file) const;
  [[nodiscard]] std::unique_ptr<FileReader> open_counted_file(const InputFile& file) const;
  // Such a file needs no slot.
  [[nodiscard]] bool is_opened_for_each_read(size_t file_index) const;
  void read_verified_file(size_t file_index, const std::function<void(const FileReader&)>& read);
  std::shared_ptr<const FileReader> get_reader(size_t file_index);

  const Inventory& inventory_;
  InputStorage storage_;
  LazyArray<ReaderSlot> slots_;
  std::vector<std::atomic<bool>> was_reopened_;  // For each file: see take_version_confirmation.
  std::once_flag first_open_;
  std::shared_ptr<ReadCounters> counters_ = std::make_shared<ReadCounters>();
};

}  // namespace exactsplit
