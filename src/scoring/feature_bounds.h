#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "scoring/split.h"

namespace exactsplit {

// The features that may hold one node's winning split: those whose upper bound is positive and reaches the greatest
// lower bound. The state does not depend on the order or the repetition of additions. Not thread-safe.
class FeatureBounds {
 public:
  // Keeps the `capacity` features with the greatest upper bounds, so the encoded size is bounded.
  explicit FeatureBounds(size_t capacity) : capacity_(capacity) {}

  // `bounds` contain the greatest gain of the feature's valid candidates, or 0 if that is greater. They must be equal
  // in all calls with `feature_index`.
  void add_feature(uint32_t feature_index, GainBounds bounds);
  // Records that some valid candidate has at least this gain.
  void raise_lower_bound(double lower_bound);
  // Adds the result of another object's encode_bounds. Throws kInternal for malformed bytes.
  void add_encoded_bounds(ByteView encoded);

  [[nodiscard]] Bytes encode_bounds() const;

  // Returns the indices of the features that may win, or nothing if the capacity may have dropped one.
  [[nodiscard]] std::optional<std::vector<uint32_t>> list_features() const;

 private:
  struct Feature {
    double upper_bound = 0;
    uint32_t index = 0;

    auto operator<=>(const Feature&) const = default;
  };

  void insert_feature(Feature feature);

  size_t capacity_;
  double lower_bound_ = 0;
  std::vector<Feature> features_;  // In descending order.
};

}  // namespace exactsplit
