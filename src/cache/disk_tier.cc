#include "cache/disk_tier.h"

#include <algorithm>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxQueueBytes = uint64_t{128} << 20;
constexpr size_t kIoThreadCount = 4;
constexpr std::chrono::seconds kPrefetchTimeout{1};

uint64_t compute_buffer_checksum(const Buffer& buffer) {
  return compute_checksum({buffer.get_span<char>().data(), buffer.size()});
}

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

  void write_content(const Buffer& content) { is_written_ = file_.write_extent(extent_, content.data()); }

  [[nodiscard]] SharedBuffer read_content(PagePool& page_pool) const {
    if (SharedBuffer content = content_.lock()) return content;
    if (!is_written_) return nullptr;
    auto content = std::make_shared<Buffer>(page_pool, size_);
    const bool is_valid = file_.read_extent(extent_, content->data()) && compute_buffer_checksum(*content) == checksum_;
    return is_valid ? content : nullptr;
  }

  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] Range get_extent() const { return extent_; }

 private:
  SpillFile& file_;
  const Range extent_;
  const size_t size_;
  const uint64_t checksum_;
  const std::weak_ptr<const Buffer> content_;  // The write queue keeps it alive until it is written.
  std::atomic<bool> is_written_ = false;
};

DiskTier::DiskTier(const CacheOptions& options, PagePool& page_pool)
    : max_disk_bytes_(options.disk_bytes),
      max_queue_bytes_(std::min(options.memory_bytes / 32, kMaxQueueBytes)),
      page_pool_(page_pool),
      file_(options.directory),
      io_threads_(kIoThreadCount) {}

DiskTier::~DiskTier() = default;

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
  if (const auto spilled = insert_entry(job_number, key, buffer)) spilled->write_content(*buffer);
}

void DiskTier::queue_write(uint64_t job_number, const std::string& key, const SharedBuffer& buffer) {
  std::shared_ptr<SpilledBuffer> spilled = insert_entry(job_number, key, buffer);
  if (!spilled) return;
  std::unique_lock lock(mutex_);
  write_finished_.wait(
      lock, [&] { return queued_write_bytes_ == 0 || queued_write_bytes_ + buffer->capacity() <= max_queue_bytes_; });
  // An entry that is never written is a miss.
  const bool is_queued = io_threads_.try_submit_task([this, spilled = std::move(spilled), buffer] {
    spilled->write_content(*buffer);
    const std::lock_guard completion_lock(mutex_);
    queued_write_bytes_ -= buffer->capacity();
    write_finished_.notify_all();
  });
  if (is_queued) queued_write_bytes_ += buffer->capacity();
}

SharedBuffer DiskTier::read_buffer(uint64_t job_number, const std::string& key) {
  const auto spilled = std::static_pointer_cast<SpilledBuffer>(table_.find_entry(job_number, key));
  if (!spilled) return nullptr;
  std::future<SharedBuffer> prefetch = take_prefetch(spilled);
  SharedBuffer content = prefetch.valid() ? prefetch.get() : spilled->read_content(page_pool_);
  if (!content) table_.erase_entry(key);
  return content;
}

void DiskTier::prefetch_buffer(uint64_t job_number, const std::string& key) {
  const auto spilled = std::static_pointer_cast<SpilledBuffer>(table_.find_entry(job_number, key));
  if (!spilled) return;
  const std::lock_guard lock(mutex_);
  if (find_prefetch(spilled) != prefetches_.end()) return;

  uint64_t queued_bytes = spilled->get_size();
  for (const Prefetch& prefetch : prefetches_) queued_bytes += prefetch.size_bytes;
  while (queued_bytes > max_queue_bytes_ && !prefetches_.empty()) {
    // A recent prefetch is about to be used. Replacing it would read its buffer twice.
    if (std::chrono::steady_clock::now() < prefetches_.back().expiry_time) return;
    queued_bytes -= prefetches_.back().size_bytes;
    prefetches_.pop_back();
  }

  const std::weak_ptr<SpilledBuffer> source = spilled;
  const auto task = std::make_shared<std::packaged_task<SharedBuffer()>>([this, source] {
    const auto locked_source = source.lock();
    return locked_source ? locked_source->read_content(page_pool_) : nullptr;
  });
  std::future<SharedBuffer> content = task->get_future();
  if (!io_threads_.try_submit_task([task] { (*task)(); })) return;
  prefetches_.push_front(
      {source, spilled->get_size(), std::chrono::steady_clock::now() + kPrefetchTimeout, std::move(content)});
}

bool DiskTier::update_capacity() {
  if (max_disk_bytes_ == 0) return false;
  const uint64_t shared_bytes = sharer_ != nullptr ? std::min(sharer_->get_used_bytes(), max_disk_bytes_) : 0;
  table_.set_capacity(
      std::min(max_disk_bytes_ - shared_bytes, table_.get_used_bytes() + file_.measure_available_bytes()));
  return true;
}

std::future<SharedBuffer> DiskTier::take_prefetch(const std::shared_ptr<SpilledBuffer>& source) {
  const std::lock_guard lock(mutex_);
  const auto found = find_prefetch(source);
  if (found == prefetches_.end()) return {};
  std::future<SharedBuffer> result = std::move(found->result);
  prefetches_.erase(found);
  return result;
}

std::list<DiskTier::Prefetch>::iterator DiskTier::find_prefetch(const std::shared_ptr<SpilledBuffer>& source) {
  return std::ranges::find_if(prefetches_, [&](const Prefetch& prefetch) { return prefetch.source.lock() == source; });
}

}  // namespace exactsplit
