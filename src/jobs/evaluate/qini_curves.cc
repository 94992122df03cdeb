#include "jobs/evaluate/qini_curves.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "binning/numeric_binner.h"
#include "common/canonical_json.h"
#include "jobs/evaluate/routed_chunks.h"
#include "jobs/evaluate/row_moments.h"
#include "model/job.h"
#include "scoring/payoff_table.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxScoreBinCount = 100;
constexpr uint64_t kMinScoreBinCount = 4;
constexpr uint64_t kMaxScoreCounterCount = uint64_t{1} << 19;

// A cell's counters are the sum of k, and these three for the rows of the control and then for those of the offer.
enum ArmCounter : uint8_t { kWeight, kLowAmount, kHighAmount, kArmCounterCount };
constexpr size_t kCellCounterCount = 1 + 2 * kArmCounterCount;
constexpr int kLowAmountBitCount = 24;  // Either part of w y then sums within 64 bits.

void add_row(RowTerms row, uint32_t treatment, uint32_t offer, uint64_t* cell) {
  cell[0] += row.sampling_weight;
  row.weight *= (treatment == 0) | (treatment == offer);  // A branch would be unpredictable.
  uint64_t* arm = cell + 1 + (treatment != 0) * kArmCounterCount;
  const int64_t amount = row.weight * row.amount;
  arm[kWeight] += row.weight;
  arm[kLowAmount] += amount & ((int64_t{1} << kLowAmountBitCount) - 1);
  arm[kHighAmount] += amount >> kLowAmountBitCount;
}

Rational compute_arm_payoff(const Settings& settings, uint32_t treatment, const uint64_t* arm) {
  const Int128 amount = (Int128{static_cast<int64_t>(arm[kHighAmount])} << kLowAmountBitCount) + arm[kLowAmount];
  return settings.payoffs[treatment][kNegativeLabel] +
         compute_payoff_spread(settings.payoffs, treatment) * convert_to_integer(amount) / arm[kWeight];
}

std::optional<Rational> compute_training_uplift(const Settings& settings, const PolicyNode& node, uint32_t treatment) {
  if (count_treatment_rows(node.counts, 0) == 0 || count_treatment_rows(node.counts, treatment) == 0)
    return std::nullopt;
  const auto compute_value = [&](uint32_t index) {
    return settings.sums ? compute_mean_value(settings, node.get_totals(), index)
                         : compute_mean_payoff(settings.payoffs, node.counts, index);
  };
  return compute_value(treatment) - compute_value(0);
}

// Returns the leaf's treatment, or else the first other one with the greatest training uplift.
uint32_t select_offer(const Settings& settings, const PolicyNode& node) {
  uint32_t offer = node.treatment;
  std::optional<Rational> best_uplift;
  for (uint32_t treatment = 1; treatment < settings.get_treatment_count() && node.treatment == 0; ++treatment) {
    std::optional<Rational> uplift = compute_training_uplift(settings, node, treatment);
    if (uplift <= best_uplift) continue;
    best_uplift = std::move(uplift);
    offer = treatment;
  }
  return offer;
}

}  // namespace

// Adds cells in the order of their rank.
class QiniCurves::CurveBuilder {
 public:
  CurveBuilder(const QiniCurves& owner, const Counters& counters, uint64_t total_size)
      : owner_(owner),
        counters_(counters),
        total_size_(total_size),
        pool_sums_(owner.pool_offers_.size() * kCellCounterCount),
        pool_gains_(owner.pool_offers_.size()) {}

  void add_cell(size_t cell_index, size_t pool_index) {
    const uint64_t* cell = &counters_[cell_index * kCellCounterCount];
    if (cell[0] == 0) return;
    size_ += cell[0];
    uint64_t* sums = &pool_sums_[pool_index * kCellCounterCount];
    std::transform(sums, sums + kCellCounterCount, cell, sums, std::plus());
    const uint64_t* control = sums + 1;
    const uint64_t* treated = control + kArmCounterCount;
    if (control[kWeight] == 0 || treated[kWeight] == 0) return;
    const Rational uplift = compute_arm_payoff(owner_.settings_, owner_.pool_offers_[pool_index], treated) -
                            compute_arm_payoff(owner_.settings_, 0, control);
    pool_gains_[pool_index] = round_to_double(divide_counts(sums[0], total_size_) * uplift);
  }

  // Adds `point` for the cells so far, unless those since the last point have no rows.
  void add_point(Json point) {
    if (std::exchange(point_size_, size_) == size_) return;
    const double share = round_to_double(divide_counts(size_, total_size_));
    const double gain = std::accumulate(pool_gains_.begin(), pool_gains_.end(), 0.0);
    area_ += (share - std::exchange(share_, share)) * (gain + std::exchange(gain_, gain)) / 2;
    point.update({{"share", share}, {"gain", gain}});
    points_.push_back(std::move(point));
  }

  [[nodiscard]] Json describe_curve() const { return {{"area", area_ - gain_ / 2}, {"points", points_}}; }

 private:
  const QiniCurves& owner_;
  const Counters& counters_;
  uint64_t total_size_;
  Counters pool_sums_;
  std::vector<double> pool_gains_;
  uint64_t size_ = 0;
  uint64_t point_size_ = 0;  // This and the next two are those of the last point.
  double share_ = 0;
  double gain_ = 0;
  double area_ = 0;
  Json points_ = Json::array();
};

QiniCurves::QiniCurves(const Policy& policy, const Settings& settings)
    : settings_(settings), pool_indices_(policy.nodes.size()), cell_count_(policy.nodes.size()) {
  std::map<std::pair<std::optional<std::string>, uint32_t>, uint32_t> pools;
  for (uint32_t index = 0; index < policy.nodes.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) continue;
    const uint32_t offer = select_offer(policy.settings, node);
    const auto [pool, is_new] = pools.try_emplace({node.stratum, offer}, pools.size());
    if (is_new) pool_offers_.push_back(offer);
    pool_indices_[index] = pool->second;
    leaves_.push_back({index, offer == 0 ? std::nullopt : compute_training_uplift(policy.settings, node, offer)});
  }
  std::ranges::stable_sort(leaves_, std::greater(), &RankedLeaf::uplift);

  std::set<std::pair<std::string, Selection>> scores;
  for (const CutoffSettings& cutoff : settings.cutoffs) scores.emplace(cutoff.score, cutoff.select);
  if (settings.constraints && settings.constraints->score)
    scores.emplace(*settings.constraints->score, settings.constraints->select);
  bin_count_ = std::min(kMaxScoreBinCount,
                        kMaxScoreCounterCount / kCellCounterCount / pools.size() / std::max<size_t>(1, scores.size()));
  if (bin_count_ < kMinScoreBinCount) return;
  for (const auto& [name, select] : scores) scores_.push_back({name, select});
}

std::set<std::string> QiniCurves::list_score_names() const {
  std::set<std::string> names;
  for (const RankedScore& score : scores_) names.insert(score.name);
  return names;
}

void QiniCurves::set_edges(const Manifest& manifest) {
  for (RankedScore& score : scores_) {
    score.edges = manifest.find_column(score.name)->edges;
    score.first_cell = cell_count_;
    cell_count_ += (score.edges.size() + 2) * pool_offers_.size();
  }
}

Counters QiniCurves::count_shard(const JobContext& context, const PolicyRouter& router, RowRange shard) const {
  const auto count_chunk = [&](const RoutedChunk& routed, Counters& counters) {
    const auto& [rows, classes, leaves] = routed;
    const std::vector<uint32_t> offsets = list_unfiltered_offsets(classes);
    const ChunkMoments chunk(context, rows, classes);
    const auto count_rows_by_cell = [&](const auto& get_cell) {
      for (const uint32_t offset : offsets) {
        const uint32_t pool_index = pool_indices_[leaves[offset]];
        add_row(chunk.get_terms(offset), get_class_treatment(classes[offset]), pool_offers_[pool_index],
                &counters[get_cell(offset, pool_index) * kCellCounterCount]);
      }
    };
    count_rows_by_cell([&](uint32_t offset, uint32_t /*pool_index*/) { return leaves[offset]; });
    std::vector<uint16_t> bins(rows.size());
    for (const RankedScore& score : scores_) {
      const NumericBinner binner(score.edges);
      const auto bin_batch = [&](uint64_t offset, NumericBatch batch) {
        std::visit([&](auto values) { binner.bin_values(values, std::span(bins).subspan(offset)); }, batch);
      };
      context.dataset->read_numbers(score.name, rows, bin_batch, ignore_filtered_rows(classes));
      count_rows_by_cell([&](uint32_t offset, uint32_t pool_index) {
        return score.first_cell + bins[offset] * pool_offers_.size() + pool_index;
      });
    }
  };
  return sum_routed_counters(context, router, shard, cell_count_ * kCellCounterCount, count_chunk,
                             settings_.list_summed_columns());
}

Json QiniCurves::describe_tree(const Counters& counters, uint64_t total_size) const {
  CurveBuilder builder(*this, counters, total_size);
  for (size_t rank = 0; rank < leaves_.size(); ++rank) {
    const auto& [node_index, uplift] = leaves_[rank];
    builder.add_cell(node_index, pool_indices_[node_index]);
    if (rank + 1 == leaves_.size() || leaves_[rank + 1].uplift != uplift) builder.add_point(Json::object());
  }
  Json curve = builder.describe_curve();
  curve.update({{"score", nullptr}, {"select", nullptr}});
  return curve;
}

Json QiniCurves::describe_score(const RankedScore& score, const Counters& counters, uint64_t total_size) const {
  CurveBuilder builder(*this, counters, total_size);
  const auto add_bin = [&](size_t bin, const Json& threshold) {
    for (size_t pool_index = 0; pool_index < pool_offers_.size(); ++pool_index)
      builder.add_cell(score.first_cell + bin * pool_offers_.size() + pool_index, pool_index);
    builder.add_point({{"threshold", threshold}});
  };
  const size_t edge_count = score.edges.size();
  const bool is_above = score.select == Selection::kAbove;
  for (size_t rank = 0; rank < edge_count; ++rank)
    add_bin(is_above ? edge_count - rank : rank, format_number(score.edges[is_above ? edge_count - 1 - rank : rank]));
  add_bin(is_above ? 0 : edge_count, "unbounded");
  add_bin(edge_count + 1, nullptr);
  Json curve = builder.describe_curve();
  curve.update({{"score", score.name}, {"select", get_name(score.select)}});
  return curve;
}

Json QiniCurves::describe_curves(const Counters& counters) const {
  uint64_t total_size = 0;
  for (const RankedLeaf& leaf : leaves_) total_size += counters[leaf.node_index * kCellCounterCount];
  Json curves = Json::array({describe_tree(counters, total_size)});
  for (const RankedScore& score : scores_) curves.push_back(describe_score(score, counters, total_size));
  return curves;
}

}  // namespace exactsplit
