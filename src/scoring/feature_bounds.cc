#include "scoring/feature_bounds.h"

#include <algorithm>
#include <functional>

namespace exactsplit {

void FeatureBounds::add_feature(uint32_t feature_index, GainBounds bounds) {
  raise_lower_bound(bounds.lower);
  insert_feature({bounds.upper, feature_index});
}

void FeatureBounds::raise_lower_bound(double lower_bound) {
  lower_bound_ = std::max(lower_bound_, lower_bound);
  while (!features_.empty() && features_.back().upper_bound < lower_bound_) features_.pop_back();
}

void FeatureBounds::insert_feature(Feature feature) {
  const bool may_win = feature.upper_bound > 0 && feature.upper_bound >= lower_bound_;
  if (!may_win) return;
  const auto position = std::ranges::lower_bound(features_, feature, std::greater());
  if (position != features_.end() && *position == feature) return;
  features_.insert(position, feature);
  if (features_.size() > capacity_) features_.pop_back();
}

void FeatureBounds::add_encoded_bounds(ByteView encoded) {
  ByteReader reader(encoded);
  raise_lower_bound(reader.read_fixed<double>());
  while (!reader.is_at_end()) insert_feature({reader.read_fixed<double>(), reader.read_fixed<uint32_t>()});
}

Bytes FeatureBounds::encode_bounds() const {
  ByteWriter writer;
  writer.write_fixed(lower_bound_);
  for (const Feature& feature : features_) {
    writer.write_fixed(feature.upper_bound);
    writer.write_fixed(feature.index);
  }
  return writer.take_bytes();
}

std::optional<std::vector<uint32_t>> FeatureBounds::list_features() const {
  if (features_.size() == capacity_) return std::nullopt;
  std::vector<uint32_t> indices(features_.size());
  std::ranges::transform(features_, indices.begin(), &Feature::index);
  return indices;
}

}  // namespace exactsplit
