#pragma once

#include <span>
#include <string>
#include <vector>

#include "input/dataset.h"

namespace exactsplit {

// Maps the rows of one input column to ordered bins. The edges must outlive the binner. Thread-safe.
class ColumnBinner {
 public:
  using BinConsumer = std::function<void(uint64_t, std::span<const uint16_t>)>;

  // A text's bin is the number of edges that precede it in byte order. The last bin holds the missing values.
  ColumnBinner(std::string name, std::span<const std::string> edges);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] size_t get_bin_count() const { return bin_count_; }
  [[nodiscard]] uint16_t find_text_bin(const std::string& text) const;

  // Passes the bins of `rows` in batches, each with the offset of its first row. Throws as Dataset's reads do.
  void read_bins(const Dataset& dataset, RowRange rows, std::span<const uint8_t> classes,
                 const BinConsumer& consume) const;

 private:
  std::string name_;
  std::span<const std::string> text_edges_;
  size_t bin_count_;
};

}  // namespace exactsplit
