#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "encoding/histogram_view.h"

namespace exactsplit {

// A histogram with far fewer rows than bins, as a list of its rows. Its operations take time for each row, where those
// of a dense histogram take time for each cell. Not thread-safe.
class SparseHistogram {
 public:
  // Replaces the content with the sum of the encoded `inputs` (histogram_encoding.h). Returns false, and leaves the
  // content unspecified, unless the sum is sparse and consists of bin lists. Malformed input throws kInternal.
  bool try_decode(HistogramShape shape, std::span<const ByteView> inputs);

  // Writes the histogram without its empty bins to `counts`, which has room for the full shape. The last two bins are
  // always kept, because they have special meanings.
  template <typename Count>
  HistogramView<Count> compact_bins(Count* counts);
  // Returns the original bin of each bin of the last result of compact_bins.
  [[nodiscard]] std::span<const uint16_t> get_kept_bins() const { return kept_bins_; }

  // Returns the rows as bytes for subtract_rows. Those of histograms with equal shapes may be concatenated.
  [[nodiscard]] ByteView get_encoded_rows() const;

 private:
  struct Row {
    uint16_t class_index;
    uint16_t bin;
  };

  template <typename Count>
  friend void subtract_rows(ByteView encoded_rows, HistogramView<Count> histogram);

  HistogramShape shape_;
  std::vector<Row> rows_;
  std::vector<uint64_t> kept_bin_mask_;
  std::vector<uint16_t> kept_bins_;
  std::vector<uint16_t> compact_indices_;  // By original bin. Valid only for kept bins.
};

// Removes rows that `histogram` contains.
template <typename Count>
void subtract_rows(ByteView encoded_rows, HistogramView<Count> histogram);

}  // namespace exactsplit
