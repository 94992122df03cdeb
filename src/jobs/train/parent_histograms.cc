#include "jobs/train/parent_histograms.h"

#include <algorithm>

namespace exactsplit {

bool ParentHistograms::try_insert(std::span<const Key> keys, ByteView histograms) {
  if (keys.empty()) return true;
  Buffer buffer = cache_.allocate_buffer(histograms.size());
  const std::span<char> content = buffer.get_span<char>();
  std::ranges::copy(histograms, content.begin());

  const std::scoped_lock lock(mutex_);
  if (histograms_.contains(keys.front())) return true;
  if (buffer.capacity() > available_bytes_) return false;
  std::optional<Reservation> reservation = cache_.try_charge_buffer(buffer);
  if (!reservation) return false;
  available_bytes_ -= buffer.capacity();
  allocations_.push_back({*std::move(reservation), std::move(buffer)});
  ByteReader reader({content.data(), content.size()});
  for (const Key key : keys) histograms_.emplace(key, reader.read_string());
  return true;
}

ByteView ParentHistograms::get_histogram(Key key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = histograms_.find(key);
  if (entry == histograms_.end()) {
    throw_internal("cannot subtract from the histogram of feature_index={}, node_id={}: this worker did not retain it",
                   key.feature_index, key.node_id);
  }
  return entry->second;
}

}  // namespace exactsplit
