#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "input/cells/column_values.h"

namespace exactsplit {

struct LabelSettings;

struct SampledRow {
  uint32_t offset = 0;    // From the first row of the shard.
  uint64_t priority = 0;  // A hash of the row's index in the input.
  uint8_t label = 0;      // 0 or 1. Each further label of an amount has the next two, and its own sample.
};

// One column's cells in the kCapacity rows of each label that have the least priorities: a uniform sample that is
// independent of shards and merge order. Not thread-safe.
class LabelSample {
 public:
  static constexpr size_t kCapacity = 512;
  static constexpr size_t kMaxLabelValueCount = 8;
  static constexpr size_t kMaxEncodedBytes = kMaxLabelValueCount * (2 + kCapacity * 16);

  // Returns the rows of a shard that may be in the sample, by offset. Rows with an undeclared label are ignored.
  static std::vector<SampledRow> select_rows(const TextColumn& labels, const LabelSettings& settings,
                                             uint64_t first_row);

  // `number` is NaN for a missing cell.
  void add_number(SampledRow row, double number);
  void add_text(SampledRow row, uint64_t text_hash);

  void encode_sample(ByteWriter& writer) const;
  void add_encoded_sample(ByteReader& reader);

  // Returns the balanced accuracy with which one threshold, a table of the values or their presence predicts the
  // label, or the greatest of several labels. It is near 0.5 for an unrelated column. Returns nothing if all have
  // too few rows for an estimate.
  [[nodiscard]] std::optional<double> estimate_label_accuracy() const;

 private:
  struct Entry {
    uint64_t priority = 0;
    uint64_t cell = 0;  // The bits of a float64. A text is a NaN whose payload is its hash.

    auto operator<=>(const Entry&) const = default;
  };

  static std::optional<double> estimate_accuracy(std::span<const std::vector<Entry>> entries);

  std::array<std::vector<Entry>, kMaxLabelValueCount> entries_;  // By label.
};

}  // namespace exactsplit
