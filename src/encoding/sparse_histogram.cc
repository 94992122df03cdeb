#include "encoding/sparse_histogram.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "encoding/segment_encoding.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMinBinsPerRow = 2;
constexpr uint32_t kMaskWordBits = 64;

}  // namespace

bool SparseHistogram::try_decode(HistogramShape shape, std::span<const ByteView> inputs) {
  shape_ = shape;
  rows_.clear();
  for (const ByteView input : inputs) {
    ByteReader reader(input);
    for (uint32_t class_index = 0; class_index < shape.class_count; ++class_index) {
      const uint64_t row_count = reader.read_varint();
      if (!is_bin_list(row_count, shape.get_stride()) || rows_.size() + row_count > shape.bin_count / kMinBinsPerRow)
        return false;
      rows_.resize(rows_.size() + row_count);
      Row* row = rows_.data() + rows_.size() - row_count;
      visit_bin_list(reader, row_count, shape.bin_count,
                     [&](uint16_t bin) { *row++ = {static_cast<uint16_t>(class_index), bin}; });
    }
    check_histogram_end(reader);
  }
  return true;
}

template <typename Count>
HistogramView<Count> SparseHistogram::compact_bins(Count* counts) {
  kept_bin_mask_.assign(shape_.get_stride() / kMaskWordBits, 0);
  const auto keep_bin = [&](uint32_t bin) {
    kept_bin_mask_[bin / kMaskWordBits] |= uint64_t{1} << bin % kMaskWordBits;
  };
  for (const Row row : rows_) keep_bin(row.bin);
  keep_bin(shape_.get_missing_bin() - 1);
  keep_bin(shape_.get_missing_bin());

  kept_bins_.clear();
  compact_indices_.resize(shape_.bin_count);
  for (size_t index = 0; index < kept_bin_mask_.size(); ++index) {
    for (uint64_t word = kept_bin_mask_[index]; word != 0; word &= word - 1) {
      const uint16_t bin = index * kMaskWordBits + std::countr_zero(word);
      compact_indices_[bin] = kept_bins_.size();
      kept_bins_.push_back(bin);
    }
  }

  const HistogramShape shape{shape_.class_count, static_cast<uint32_t>(kept_bins_.size())};
  std::fill_n(counts, shape.get_cell_count(), 0);
  for (const Row row : rows_) ++counts[row.class_index * shape.get_stride() + compact_indices_[row.bin]];
  return {shape, counts};
}

ByteView SparseHistogram::get_encoded_rows() const {
  return {reinterpret_cast<const char*>(rows_.data()), std::span(rows_).size_bytes()};
}

template <typename Count>
void subtract_rows(ByteView encoded_rows, HistogramView<Count> histogram) {
  SparseHistogram::Row row{};
  for (size_t offset = 0; offset < encoded_rows.size(); offset += sizeof(row)) {
    std::memcpy(&row, &encoded_rows[offset], sizeof(row));
    --histogram.get_class_counts(row.class_index)[row.bin];
  }
}

template HistogramView<uint32_t> SparseHistogram::compact_bins(uint32_t*);
template HistogramView<uint64_t> SparseHistogram::compact_bins(uint64_t*);
template void subtract_rows(ByteView, HistogramView<uint32_t>);
template void subtract_rows(ByteView, HistogramView<uint64_t>);

}  // namespace exactsplit
