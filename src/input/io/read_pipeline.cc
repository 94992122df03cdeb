#include "input/io/read_pipeline.h"

#include <algorithm>

#include "cache/memory_limit.h"

namespace exactsplit {
namespace {

struct StorageProfile {
  uint64_t min_prefetch_distance;
  uint64_t max_merge_distance;
  uint64_t max_gap_bytes;
};

// Merging needs twice its distance in memory, whose first touch would cost more than further small reads of a disk.
constexpr StorageProfile kFileProfile{24 * kMebibyte, 128 * kMebibyte, uint64_t{16} << 10};
constexpr StorageProfile kS3Profile{64 * kMebibyte, 4096 * kMebibyte, UINT64_MAX};

// Each extent adds this to its size in the order, so that bookkeeping stays a small fraction of the buffers' memory.
constexpr uint64_t kExtentOverheadBytes = 2048;
// One connection's speed is limited, also if requests are large.
constexpr uint64_t kConcurrentRequestCount = 8;
constexpr size_t kMaxExtentCount = size_t{1} << 18;
// A thread's scratch memory has room for these requests of its current read, even if nothing can be reserved.
constexpr uint64_t kScratchBytes = 2 * kMebibyte;
constexpr uint64_t kReservationStepBytes = 2 * kMebibyte;

const StorageProfile& get_profile(const FileReader& reader) { return reader.is_remote() ? kS3Profile : kFileProfile; }

}  // namespace

// Reservations are kept when buffers are freed, or else cached bins would fill each gap and be evicted again.
struct ReadPipeline::MemoryAccount {
  std::vector<Reservation> reservations;
  uint64_t reserved_bytes = 0;
  std::atomic<uint64_t> held_bytes = 0;
};

std::unique_ptr<ReadPipeline::Read> ReadPipeline::plan_read(std::vector<FileExtent> extents) {
  auto read = std::make_unique<Read>(*this);
  read->extents_.reserve(extents.size());
  const std::lock_guard lock(mutex_);
  if (!account_) account_ = std::make_shared<MemoryAccount>();
  read->positions_.begin = end_position_;
  const uint64_t concurrent_bytes = kConcurrentRequestCount * extents.front().reader->get_merged_read_size();
  for (FileExtent& extent : extents) {
    const uint64_t min_distance =
        std::min(std::max(get_profile(*extent.reader).min_prefetch_distance, concurrent_bytes), max_held_bytes_ / 3);
    prefetch_distance_ = std::max(prefetch_distance_, min_distance);
    planning_distance_ = std::max(planning_distance_, 2 * get_merge_distance(*extent.reader));
    const FileOffset key{extent.reader.get(), extent.bytes.begin};
    PlannedExtent planned{std::move(extent), end_position_};
    end_position_ += planned.bytes.size() + kExtentOverheadBytes;
    const auto next = extents_.upper_bound(key);
    for (const auto neighbor : {next, next == extents_.begin() ? next : std::prev(next)}) {
      if (neighbor == extents_.end() || neighbor->first.first != key.first) continue;
      const std::shared_ptr<ReadRequest>& request = neighbor->second.request;
      if (request && request->contains(planned.bytes)) planned.request = request;
    }
    read->extents_.push_back(extents_.emplace_hint(next, key, std::move(planned)));
  }
  read->positions_.end = end_position_;
  reads_by_end_position_.emplace(end_position_, read.get());
  return read;
}

uint64_t ReadPipeline::get_end_position() const {
  const std::lock_guard lock(mutex_);
  return end_position_;
}

bool ReadPipeline::needs_more_reads(uint64_t position) const {
  const std::lock_guard lock(mutex_);
  return end_position_ <= position + planning_distance_ && extents_.size() < kMaxExtentCount;
}

void ReadPipeline::prefetch_from(uint64_t position) {
  const std::lock_guard lock(mutex_);
  for (auto entry = reads_by_end_position_.upper_bound(position); entry != reads_by_end_position_.end(); ++entry) {
    Read& read = *entry->second;
    if (read.positions_.begin > position + prefetch_distance_) return;
    for (; read.started_count_ < read.extents_.size(); ++read.started_count_) {
      const auto extent = read.extents_[read.started_count_];
      if (extent->second.request) continue;
      if (extent->second.position > position + prefetch_distance_) return;
      if (!try_start_merged_request(extent, read.positions_.size())) return;
    }
  }
}

bool ReadPipeline::try_start_merged_request(ExtentMap::iterator extent, uint64_t read_size_bytes) {
  const PlannedExtent& origin = extent->second;
  const uint64_t merge_distance = get_merge_distance(*origin.reader);
  const uint64_t max_merged_bytes = origin.reader->get_merged_read_size();
  // Reading these costs less than another request.
  const uint64_t max_gap_bytes = std::min(max_merged_bytes / 64, get_profile(*origin.reader).max_gap_bytes);
  Range bytes = origin.bytes;
  uint64_t last_position = origin.position;
  const auto try_merge = [&](const PlannedExtent& other) {
    if (other.reader != origin.reader) return false;
    const Range merged{std::min(bytes.begin, other.bytes.begin), std::max(bytes.end, other.bytes.end)};
    const uint64_t separate_size = bytes.size() + other.bytes.size();
    const bool overlaps = merged.size() < separate_size;
    if (!overlaps && merged.size() > std::min(max_merged_bytes, separate_size + max_gap_bytes)) {
      return false;
    }
    const uint64_t distance = std::max(other.position, origin.position) - std::min(other.position, origin.position);
    if (other.request || distance > merge_distance) return true;  // It may be part of a gap.
    bytes = merged;
    last_position = std::max(last_position, other.position);
    return true;
  };
  auto first = extent;
  auto end = std::next(extent);
  while (end != extents_.end() && try_merge(end->second)) ++end;
  while (first != extents_.begin() && try_merge(std::prev(first)->second)) --first;
  if (!try_reserve(bytes.size())) return false;
  start_request(first, end, bytes);
  // All row groups need their next request at about the same time, so those start when the use of these begins.
  prefetch_distance_ =
      std::max(prefetch_distance_, std::min(merge_distance, last_position - origin.position + read_size_bytes));
  return true;
}

void ReadPipeline::start_request(ExtentMap::iterator first, ExtentMap::iterator end, Range bytes) {
  account_->held_bytes += bytes.size();
  std::shared_ptr<void> charge(nullptr, [account = account_, bytes](void*) { account->held_bytes -= bytes.size(); });
  const auto request = ReadRequest::start_request(first->second.reader, bytes, cache_, std::move(charge));
  for (; first != end; ++first) {
    if (!first->second.request && request->contains(first->second.bytes)) first->second.request = request;
  }
}

bool ReadPipeline::try_reserve(uint64_t size_bytes) {
  const uint64_t needed_bytes = account_->held_bytes + size_bytes;
  if (needed_bytes <= account_->reserved_bytes) return true;
  if (needed_bytes > max_held_bytes_) return false;
  const uint64_t new_total_bytes = std::min(max_held_bytes_, needed_bytes + kReservationStepBytes);
  std::optional<Reservation> reservation = cache_.try_reserve(new_total_bytes - account_->reserved_bytes);
  if (!reservation) return false;
  account_->reservations.push_back(std::move(*reservation));
  account_->reserved_bytes = new_total_bytes;
  return true;
}

// A merged request is held from its start, one distance before its first use, until its last use.
uint64_t ReadPipeline::get_merge_distance(const FileReader& reader) const {
  return std::min(get_profile(reader).max_merge_distance, max_held_bytes_ / 3);
}

std::shared_ptr<ReadAhead> ReadPipeline::create_read_ahead(std::vector<std::string> column_names) {
  return std::make_shared<ReadAhead>(read_ahead_state_, std::move(column_names));
}

std::shared_ptr<ReadAhead> ReadPipeline::select_read_ahead(std::vector<std::string> column_names) {
  const std::lock_guard lock(mutex_);
  if (std::shared_ptr<ReadAhead> shared = shared_read_ahead_.lock()) return shared;
  return create_read_ahead(std::move(column_names));
}

std::shared_ptr<ReadAhead> ReadPipeline::share_read_ahead(std::vector<std::string> column_names) {
  std::shared_ptr<ReadAhead> read_ahead = create_read_ahead(std::move(column_names));
  const std::lock_guard lock(mutex_);
  shared_read_ahead_ = read_ahead;
  return read_ahead;
}

ReadPipeline::Read::~Read() {
  const std::lock_guard lock(pipeline_.mutex_);
  for (; taken_count_ < extents_.size(); ++taken_count_) pipeline_.extents_.erase(extents_[taken_count_]);
  pipeline_.reads_by_end_position_.erase(positions_.end);
  if (!pipeline_.reads_by_end_position_.empty()) return;
  pipeline_.account_.reset();
  pipeline_.prefetch_distance_ = 0;
}

ByteView ReadPipeline::Read::take_extent(const FileReader& reader, uint64_t offset) {
  current_request_.reset();
  if (taken_count_ == extents_.size()) return {};
  const ExtentMap::iterator extent = extents_[taken_count_];
  const Range bytes = extent->second.bytes;
  // A file is opened again after an error, and then the planned reader's descriptor may be stale.
  const FileReader& planned_reader = *extent->second.reader;
  const bool is_same_file =
      reader.is_remote() ? planned_reader.get_uri() == reader.get_uri() : &planned_reader == &reader;
  if (bytes.begin != offset || !is_same_file) return {};
  pipeline_.prefetch_from(extent->second.position);
  {
    const std::lock_guard lock(pipeline_.mutex_);
    start_next_extents();
    current_request_ = std::move(extent->second.request);
    pipeline_.extents_.erase(extent);
    started_count_ = std::max(started_count_, ++taken_count_);
  }
  return current_request_ ? current_request_->wait_for_bytes(bytes) : ByteView();
}

// Keeps several requests in flight even if other reads hold all the memory that can be reserved.
void ReadPipeline::Read::start_next_extents() {
  const uint64_t end_position = extents_[taken_count_]->second.position + kScratchBytes;
  for (size_t index = started_count_; index < extents_.size(); ++index) {
    PlannedExtent& extent = extents_[index]->second;
    if (extent.position + extent.bytes.size() > end_position) return;
    if (!extent.request)
      extent.request = ReadRequest::start_request(extent.reader, extent.bytes, pipeline_.cache_, nullptr);
  }
}

}  // namespace exactsplit
