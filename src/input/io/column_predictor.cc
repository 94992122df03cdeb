#include "input/io/column_predictor.h"

#include <algorithm>

namespace exactsplit {

void ColumnPredictor::record_read(const std::string& column_name, RowRange rows, const Prefetcher& try_prefetch) {
  const auto matches = std::ranges::equal_range(column_names_, column_name);
  if (matches.empty()) {
    try_prefetch(column_name);
    return;
  }
  const size_t column_index = matches.begin() - column_names_.begin();
  const std::lock_guard lock(mutex_);
  Scan& scan = get_scan(rows, column_index);
  const bool is_sequential = column_index > 0 && scan.read_columns.contains(column_index - 1);
  const size_t window_size = is_sequential ? std::max<size_t>(1, kWindowColumnCount / scans_.size()) : 0;
  for (size_t index = column_index; index <= column_index + window_size && index < column_names_.size(); ++index) {
    if (scan.requested_columns.contains(index)) continue;
    if (!try_prefetch(column_names_[index])) break;
    scan.requested_columns.insert(index);
  }
  scan.requested_columns.insert(column_index);
  scan.read_columns.insert(column_index);
}

ColumnPredictor::Scan& ColumnPredictor::get_scan(RowRange rows, size_t column_index) {
  constexpr std::chrono::seconds kScanTimeout{5};
  const auto now = std::chrono::steady_clock::now();
  if (!scans_.contains(rows)) std::erase_if(scans_, [&](const auto& entry) { return entry.second.expiry_time < now; });
  Scan& scan = scans_[rows];
  if (scan.read_columns.contains(column_index)) scan = {};
  scan.expiry_time = now + kScanTimeout;
  return scan;
}

}  // namespace exactsplit
