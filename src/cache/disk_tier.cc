#include "cache/disk_tier.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxQueueBytes = uint64_t{128} << 20;
constexpr size_t kIoThreadCount = 4;
constexpr uint64_t kMaxTransferBytes = uint64_t{4} << 20;
constexpr size_t kMaxTransferBufferCount = 256;
constexpr std::chrono::seconds kPrefetchTimeout{1};

uint64_t compute_buffer_checksum(const Buffer& buffer) {
  return compute_checksum({buffer.get_span<char>().data(), buffer.size()});
}

iovec describe_pages(const Buffer& buffer) { return {const_cast<std::byte*>(buffer.data()), buffer.capacity()}; }

}  // namespace

// One extent of the file. Its checksum stays in memory, so it also detects a lost write that left older content.
class DiskTier::SpilledBuffer {
 public:
  SpilledBuffer(SpillFile& file, Range extent, const SharedBuffer& content)
      : file_(file),
        extent_(extent),
        size_(content->size()),
        checksum_(compute_buffer_checksum(*content)),
        content_(content) {}
  SpilledBuffer(const SpilledBuffer&) = delete;
  SpilledBuffer& operator=(const SpilledBuffer&) = delete;
  ~SpilledBuffer() { file_.free_extent(extent_); }

  void mark_written() { is_written_ = true; }
  [[nodiscard]] bool is_written() const { return is_written_; }
  [[nodiscard]] SharedBuffer find_in_memory() const { return content_.lock(); }
  [[nodiscard]] bool has_content(const Buffer& buffer) const { return compute_buffer_checksum(buffer) == checksum_; }

  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] Range get_extent() const { return extent_; }

  std::optional<std::list<Prefetch>::iterator> prefetch;  // Requires the tier's mutex_.

 private:
  SpillFile& file_;
  const Range extent_;
  const size_t size_;
  const uint64_t checksum_;
  const std::weak_ptr<const Buffer> content_;  // The write queue keeps it alive until it is written.
  std::atomic<bool> is_written_ = false;
};

// Buffers with adjacent extents.
struct DiskTier::Transfer {
  Range extent;
  std::vector<SharedBuffer> buffers;
  std::vector<iovec> parts;
  std::vector<std::shared_ptr<SpilledBuffer>> written_entries;
  std::promise<bool> read_result;
  std::shared_future<bool> is_read = read_result.get_future();
};

DiskTier::DiskTier(const CacheOptions& options, PagePool& page_pool)
    : max_disk_bytes_(options.disk_bytes),
      max_queue_bytes_(std::min(options.memory_bytes / 32, kMaxQueueBytes)),
      page_pool_(page_pool),
      file_(options.directory),
      io_threads_(kIoThreadCount) {}

DiskTier::~DiskTier() { file_.start_closing(); }

bool DiskTier::can_make_room(const SpaceRequest& request) {
  if (!update_capacity()) return false;
  if (table_.can_make_room(request)) return true;
  const uint64_t evictable_bytes = sharer_ != nullptr ? sharer_->sum_evictable_bytes(request.size_bytes) : 0;
  return evictable_bytes >= request.size_bytes ||
         (evictable_bytes != 0 && table_.can_make_room({request.job_number, request.size_bytes - evictable_bytes}));
}

std::shared_ptr<DiskTier::SpilledBuffer> DiskTier::insert_entry(uint64_t job_number, const std::string& key,
                                                                const SharedBuffer& buffer) {
  const SpaceRequest request{job_number, buffer->capacity()};
  if (table_.find_entry(job_number, key) || !can_make_room(request)) return nullptr;
  if (sharer_ != nullptr && !table_.can_make_room(request)) {
    sharer_->evict_bytes(request.size_bytes);
    update_capacity();
  }
  const auto extent = file_.allocate_extent(request.size_bytes);
  if (!extent) return nullptr;
  const auto spilled = std::make_shared<SpilledBuffer>(file_, *extent, buffer);
  return table_.insert_entry(request, key, spilled) == spilled ? spilled : nullptr;
}

void DiskTier::write_buffer(uint64_t job_number, const std::string& key, const SharedBuffer& buffer) {
  const auto spilled = insert_entry(job_number, key, buffer);
  if (spilled && file_.write_extent(spilled->get_extent(), std::array{describe_pages(*buffer)}))
    spilled->mark_written();
}

bool DiskTier::queue_transfer(TransferPointer& last_transfer, Range extent, const SharedBuffer& buffer,
                              void (DiskTier::*run_transfer)(Transfer&)) {
  if (!last_transfer || last_transfer->extent.end != extent.begin ||
      last_transfer->extent.size() + extent.size() > std::min(kMaxTransferBytes, max_queue_bytes_ / kIoThreadCount) ||
      last_transfer->buffers.size() == kMaxTransferBufferCount) {
    const auto transfer = std::make_shared<Transfer>(Range{extent.begin, extent.begin});
    const bool is_queued = io_threads_.try_submit_task([this, transfer, &last_transfer, run_transfer] {
      std::unique_lock lock(mutex_);
      if (last_transfer == transfer) last_transfer.reset();
      lock.unlock();
      (this->*run_transfer)(*transfer);
    });
    if (!is_queued) return false;
    last_transfer = transfer;
  }
  last_transfer->buffers.push_back(buffer);
  last_transfer->parts.push_back(describe_pages(*buffer));
  last_transfer->extent.end = extent.end;
  return true;
}

void DiskTier::run_write(Transfer& transfer) {
  if (file_.write_extent(transfer.extent, transfer.parts)) {
    for (const auto& spilled : transfer.written_entries) spilled->mark_written();
  }
  const std::lock_guard lock(mutex_);
  queued_write_bytes_ -= transfer.extent.size();
  write_finished_.notify_all();
}

void DiskTier::run_read(Transfer& transfer) {
  const bool is_read = file_.read_extent(transfer.extent, transfer.parts);
  transfer.buffers.clear();
  transfer.read_result.set_value(is_read);
}

void DiskTier::queue_write(uint64_t job_number, const std::string& key, const SharedBuffer& buffer) {
  std::shared_ptr<SpilledBuffer> spilled = insert_entry(job_number, key, buffer);
  if (!spilled) return;
  std::unique_lock lock(mutex_);
  write_finished_.wait(
      lock, [&] { return queued_write_bytes_ == 0 || queued_write_bytes_ + buffer->capacity() <= max_queue_bytes_; });
  // An entry that is never written is a miss.
  if (!queue_transfer(last_write_, spilled->get_extent(), buffer, &DiskTier::run_write)) return;
  queued_write_bytes_ += buffer->capacity();
  last_write_->written_entries.push_back(std::move(spilled));
}

SharedBuffer DiskTier::read_buffer(uint64_t job_number, const std::string& key) {
  const auto spilled = std::static_pointer_cast<SpilledBuffer>(table_.find_entry(job_number, key));
  if (!spilled) return nullptr;
  if (SharedBuffer content = spilled->find_in_memory()) return content;
  std::unique_lock lock(mutex_);
  Prefetch prefetch = spilled->prefetch ? take_prefetch(*spilled->prefetch) : Prefetch();
  lock.unlock();
  bool is_read = false;
  if (prefetch.content) {
    is_read = prefetch.is_read.get();
  } else if (spilled->is_written()) {
    prefetch.content = std::make_shared<Buffer>(page_pool_, spilled->get_size());
    is_read = file_.read_extent(spilled->get_extent(), std::array{describe_pages(*prefetch.content)});
  }
  // On this thread, the checksum also brings the content into the CPU cache that needs it.
  if (is_read && spilled->has_content(*prefetch.content)) return prefetch.content;
  table_.erase_entry(key);
  return nullptr;
}

void DiskTier::prefetch_buffer(uint64_t job_number, const std::string& key) {
  const auto spilled = std::static_pointer_cast<SpilledBuffer>(table_.find_entry(job_number, key));
  if (!spilled || !spilled->is_written() || spilled->find_in_memory()) return;
  const std::lock_guard lock(mutex_);
  if (spilled->prefetch) return;
  const auto now = std::chrono::steady_clock::now();
  while (prefetched_bytes_ + spilled->get_size() > max_queue_bytes_ && !prefetches_.empty()) {
    // A recent prefetch is about to be used. Replacing it would read its buffer twice.
    if (now < prefetches_.back().expiry_time) return;
    take_prefetch(std::prev(prefetches_.end()));
  }
  const SharedBuffer content = std::make_shared<Buffer>(page_pool_, spilled->get_size());
  if (!queue_transfer(last_read_, spilled->get_extent(), content, &DiskTier::run_read)) return;
  prefetches_.push_front({spilled, content, now + kPrefetchTimeout, last_read_->is_read});
  prefetched_bytes_ += content->size();
  spilled->prefetch = prefetches_.begin();
}

bool DiskTier::update_capacity() {
  if (max_disk_bytes_ == 0) return false;
  const uint64_t shared_bytes = sharer_ != nullptr ? std::min(sharer_->get_used_bytes(), max_disk_bytes_) : 0;
  table_.set_capacity(
      std::min(max_disk_bytes_ - shared_bytes, table_.get_used_bytes() + file_.measure_available_bytes()));
  return true;
}

DiskTier::Prefetch DiskTier::take_prefetch(std::list<Prefetch>::iterator position) {
  Prefetch prefetch = std::move(*position);
  prefetches_.erase(position);
  prefetched_bytes_ -= prefetch.content->size();
  if (const auto source = prefetch.source.lock()) source->prefetch.reset();
  return prefetch;
}

}  // namespace exactsplit
