#include "jobs/train/feature_screening.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "scoring/class_counts.h"
#include "scoring/split_entry.h"

namespace exactsplit {
namespace {

// With fewer features, counting each node's winner again costs more than coarse bins save.
constexpr size_t kMinScreenedFeatureCount = 24;
// A frequent bin has at least this fraction of the rows. In a longer run, it would make the run's bound useless.
constexpr uint64_t kFrequentBinDivisor = 64;
// Refining a feature on this fraction of a level costs about what screening it saves.
constexpr uint64_t kBreakEvenDivisor = 4;
// Refining less than this fraction of all screened features costs less than changing any map.
constexpr uint64_t kNegligibleDivisor = 16;

// A refinement step takes up to 32 bytes for each pair, which must stay a small part of the memory.
constexpr uint64_t kCacheBytesPerPair = 1024;

// The gains that win in a large input can be smaller, which takes tighter bounds.
uint32_t choose_max_coarse_bin_count(uint64_t row_count) { return row_count < (uint64_t{1} << 26) ? 256 : 512; }

bool has_many_bins(uint32_t max_coarse_bin_count, const ManifestColumn* column) {
  return column->kind == ColumnKind::kNumeric && column->get_bin_count() >= 3 * max_coarse_bin_count;
}

const Bytes* find_entry(const ResultEntries& decision, LevelKey key) {
  const auto entry = decision.find(key.encode_key());
  return entry == decision.end() ? nullptr : &entry->second;
}

std::vector<uint16_t> decode_frequent_bins(ByteView encoded) {
  std::vector<uint16_t> bins;
  for (ByteReader reader(encoded); !reader.is_at_end();) bins.push_back(reader.read_fixed<uint16_t>());
  return bins;
}

// Returns the time to count and search one feature in `nodes`, in rows.
uint64_t estimate_cost(std::span<const PolicyNode* const> nodes) {
  constexpr uint64_t kRowsPerHistogram = 4096;
  uint64_t cost = 0;
  for (const PolicyNode* node : nodes) cost += count_rows(node->counts) + kRowsPerHistogram;
  return cost;
}

}  // namespace

template <typename Count>
std::vector<uint16_t> find_frequent_bins(HistogramView<const Count> histogram, uint64_t row_count) {
  std::vector<Count> bin_rows(histogram.shape.get_stride());
  for (uint32_t class_index = 0; class_index < histogram.shape.class_count; ++class_index) {
    std::ranges::transform(bin_rows, histogram.get_class_counts(class_index), bin_rows.begin(), std::plus<Count>());
  }
  std::vector<uint16_t> bins;
  for (uint32_t bin = 0; bin < histogram.shape.get_missing_bin(); ++bin) {
    if (bin_rows[bin] > row_count / kFrequentBinDivisor) bins.push_back(bin);
  }
  return bins;
}

template std::vector<uint16_t> find_frequent_bins(HistogramView<const uint32_t>, uint64_t);
template std::vector<uint16_t> find_frequent_bins(HistogramView<const uint64_t>, uint64_t);

Bytes encode_frequent_bins(std::span<const uint16_t> bins) {
  ByteWriter writer;
  for (const uint16_t bin : bins) writer.write_fixed(bin);
  return writer.take_bytes();
}

FeatureBounds create_feature_bounds(uint32_t node_id) {
  constexpr size_t kMaxFeaturesPerLevel = size_t{1} << 16;
  return FeatureBounds(std::clamp<size_t>(kMaxFeaturesPerLevel / std::bit_floor(node_id), 16, 256));
}

FeatureScreening::FeatureScreening(const Settings& settings, ColumnSpan features, uint64_t row_count,
                                   uint64_t cache_bytes)
    : features_(features),
      max_coarse_bin_count_(choose_max_coarse_bin_count(row_count)),
      max_pair_count_(cache_bytes / kCacheBytesPerPair),
      is_enabled_(
          settings.tree && !uses_interaction(settings.tree->criterion) &&
          std::cmp_greater_equal(std::ranges::count_if(features, std::bind_front(has_many_bins, max_coarse_bin_count_)),
                                 kMinScreenedFeatureCount)),
      coarse_maps_(features.size()),
      previous_coarse_maps_(features.size()) {}

bool FeatureScreening::can_screen_feature(uint32_t feature_index) const {
  return is_enabled_ && has_many_bins(max_coarse_bin_count_, features_[feature_index]);
}

std::optional<CoarseBinMap> FeatureScreening::create_coarse_map(uint32_t feature_index,
                                                                const std::vector<uint16_t>& frequent_bins) const {
  if (frequent_bins.size() > CoarseBinMap::kMaxIsolatedBinCount) return std::nullopt;
  return CoarseBinMap(features_[feature_index]->get_bin_count(), max_coarse_bin_count_, frequent_bins);
}

bool FeatureScreening::has_changed_map(Range feature_indices) const {
  return !std::ranges::equal(std::span(coarse_maps_).subspan(feature_indices.begin, feature_indices.size()),
                             std::span(previous_coarse_maps_).subspan(feature_indices.begin, feature_indices.size()));
}

RefinementPlan FeatureScreening::apply_decision(const ResultEntries& decision, std::span<const PolicyNode> nodes) {
  previous_coarse_maps_ = coarse_maps_;
  if (nodes.front().id == kRootNodeId) {
    create_coarse_maps(decision);
    return {};
  }
  RefinementPlan plan = plan_refinement(decision, nodes);
  remove_ineffective_maps(plan, decision, nodes);
  if (2 * nodes.size() * list_screened_features().size() > max_pair_count_) std::ranges::fill(coarse_maps_, nullptr);
  return plan;
}

void FeatureScreening::create_coarse_maps(const ResultEntries& root_decision) {
  for (uint32_t index = 0; index < features_.size(); ++index) {
    if (!can_screen_feature(index)) continue;
    const Bytes* entry = find_entry(root_decision, {LevelEntryKind::kFrequentBins, index});
    const std::vector<uint16_t> frequent_bins = decode_frequent_bins(entry != nullptr ? *entry : ByteView());
    std::optional<CoarseBinMap>& map = distinct_maps_[{features_[index]->get_bin_count(), frequent_bins}];
    if (!map) map = create_coarse_map(index, frequent_bins);
    if (map) coarse_maps_[index] = &*map;
  }
  previous_coarse_maps_ = coarse_maps_;  // The root retains coarse histograms.
}

RefinementPlan FeatureScreening::plan_refinement(const ResultEntries& decision,
                                                 std::span<const PolicyNode> nodes) const {
  const std::vector<uint32_t> screened_features = list_screened_features();
  RefinementPlan plan;
  for (const PolicyNode& node : nodes) {
    const Bytes* encoded_bounds = find_entry(decision, {LevelEntryKind::kFeatureBounds, node.id});
    if (encoded_bounds == nullptr) continue;
    FeatureBounds bounds = create_feature_bounds(node.id);
    bounds.add_encoded_bounds(*encoded_bounds);
    if (const Bytes* split = find_entry(decision, {LevelEntryKind::kSplit, node.id})) {
      bounds.raise_lower_bound(decode_split_entry(*split).at(0).gain_bounds.lower);
    }
    for (const uint32_t index : bounds.list_features().value_or(screened_features)) plan[index].push_back(&node);
  }
  return plan;
}

void FeatureScreening::remove_ineffective_maps(const RefinementPlan& plan, const ResultEntries& decision,
                                               std::span<const PolicyNode> nodes) {
  std::vector<const PolicyNode*> searched_nodes;
  for (const PolicyNode& node : nodes) {
    if (find_entry(decision, {LevelEntryKind::kFeatureBounds, node.id}) != nullptr) searched_nodes.push_back(&node);
  }
  const uint64_t feature_cost = estimate_cost(searched_nodes);
  uint64_t refinement_cost = 0;
  for (const auto& [index, refined_nodes] : plan) refinement_cost += estimate_cost(refined_nodes);
  if (refinement_cost < feature_cost / kNegligibleDivisor * list_screened_features().size()) return;
  for (const auto& [index, refined_nodes] : plan) {
    if (estimate_cost(refined_nodes) > feature_cost / kBreakEvenDivisor) coarse_maps_[index] = nullptr;
  }
}

std::vector<uint32_t> FeatureScreening::list_screened_features() const {
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < coarse_maps_.size(); ++index) {
    if (coarse_maps_[index] != nullptr) indices.push_back(index);
  }
  return indices;
}

}  // namespace exactsplit
