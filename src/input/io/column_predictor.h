#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "common/range_set.h"

namespace exactsplit {

// Detects that the columns of a row range are read in approximately ascending order, as tiles do, and selects the
// columns to read ahead. Thread-safe.
class ColumnPredictor {
 public:
  // The row ranges that are being scanned share this many columns of read-ahead. Each gets at least one.
  static constexpr size_t kWindowColumnCount = 8;

  // Returns false if the column should be offered again later. Must not call the predictor.
  using Prefetcher = std::function<bool(const std::string& column_name)>;

  // `column_names` is sorted.
  explicit ColumnPredictor(std::vector<std::string> column_names) : column_names_(std::move(column_names)) {}

  // Calls `try_prefetch` for `column_name` and, if its predecessor was read, for its successors. Omits the columns that
  // the current scan of `rows` has read or prefetched. Reading a column again starts a new scan.
  void record_read(const std::string& column_name, RowRange rows, const Prefetcher& try_prefetch);

 private:
  struct Scan {
    RangeSet read_columns;
    RangeSet requested_columns;  // Read or prefetched.
    std::chrono::steady_clock::time_point expiry_time;
  };

  Scan& get_scan(RowRange rows, size_t column_index);

  const std::vector<std::string> column_names_;
  std::mutex mutex_;
  std::map<RowRange, Scan> scans_;
};

}  // namespace exactsplit
