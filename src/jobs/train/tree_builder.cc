#include "jobs/train/tree_builder.h"

#include <algorithm>

#include "jobs/train/confounding_step.h"
#include "jobs/train/refinement_step.h"
#include "jobs/train/tile_search.h"
#include "model/job.h"
#include "scoring/balance.h"
#include "scoring/confounding.h"
#include "scoring/criteria.h"
#include "scoring/split_entry.h"
#include "scoring/split_searcher.h"
#include "scoring/treatment_assignment.h"

namespace exactsplit {
namespace {

// Retaining and subtracting cost time for each cell, and save time for each row. With more cells for each row than
// this, counting both children is as fast and needs no memory (journal/sibling-subtraction.md).
constexpr uint64_t kMaxRetainedCellsPerRow = 4;
// The histograms of one level may displace cached bins from this fraction of the cache.
constexpr uint64_t kRetainedCacheDivisor = 4;

std::vector<const ManifestColumn*> list_features(const Settings& settings, const Manifest& manifest) {
  std::vector<const ManifestColumn*> features;
  features.reserve(settings.features.size());
  for (const std::string& name : settings.features) features.push_back(manifest.find_column(name));
  return features;
}

PolicySplit convert_to_policy_split(const ManifestColumn& column, const Split& split) {
  PolicySplit result{.feature = column.name, .missing_goes_left = split.missing_goes_left};
  if (column.kind == ColumnKind::kCategorical) {
    result.category = column.categories.at(split.bin);
  } else {
    result.threshold =
        split.bin < column.edges.size() ? column.edges[split.bin] : std::numeric_limits<double>::infinity();
  }
  return result;
}

}  // namespace

TreeBuilder::TreeBuilder(const JobContext& context, const Manifest& manifest, NodeCounter& counter,
                         const ShardFingerprints& fingerprints, const ClassCounts& root_counts)
    : context_(context),
      settings_(context.job->settings),
      counter_(counter),
      fingerprints_(fingerprints),
      features_(list_features(settings_, manifest)),
      screening_(settings_, features_, count_rows(root_counts), context.cluster.cache_bytes),
      nodes_{{.id = kRootNodeId, .counts = root_counts, .treatment = assign_root_treatment(settings_, root_counts)}} {}

uint64_t TreeBuilder::compute_min_retained_rows() const {
  uint64_t bin_count = 0;
  for (size_t index = 0; index < features_.size(); ++index) {
    bin_count += CountedColumn{features_[index], screening_.get_coarse_maps()[index]}.get_bin_count();
  }
  return bin_count * settings_.get_class_count() / features_.size() / kMaxRetainedCellsPerRow;
}

bool TreeBuilder::has_root_level() const {
  return settings_.tree && settings_.tree->max_depth > 0 && can_split_node(settings_, nodes_.front().counts);
}

std::unique_ptr<Step> TreeBuilder::create_confounding_step(ColumnSpan columns, ProgressRange progress) const {
  if (!needs_confounding_check(settings_)) return nullptr;
  std::vector<const ManifestColumn*> uncounted_columns;
  std::ranges::set_difference(columns, has_root_level() ? ColumnSpan(features_) : ColumnSpan(),
                              std::back_inserter(uncounted_columns), {}, &ManifestColumn::name, &ManifestColumn::name);
  return exactsplit::create_confounding_step(context_, counter_, uncounted_columns, count_rows(nodes_.front().counts),
                                             progress);
}

void TreeBuilder::apply_confounding_decision(const ResultEntries& decision) {
  winners_ = decision;
  if (!has_root_level()) check_confounding();
}

void TreeBuilder::check_confounding() const {
  const auto entry = winners_.find(LevelKey{LevelEntryKind::kConfounding}.encode_key());
  if (entry != winners_.end()) throw_confounding_error(entry->second);
}

std::unique_ptr<Step> TreeBuilder::create_step(ProgressRange progress) {
  const LevelInput level{context_, counter_, features_, depth_};
  if (!refinement_plan_.empty()) return create_refinement_step(level, refinement_plan_, {progress.end, progress.end});
  if (!settings_.tree || depth_ == settings_.tree->max_depth) return nullptr;
  parent_min_retained_rows_ = std::exchange(min_retained_rows_, compute_min_retained_rows());
  std::vector<SiblingSet> sibling_sets = list_sibling_sets();
  if (sibling_sets.empty()) return nullptr;
  if (std::ranges::any_of(std::span(nodes_).subspan(level_begin_), std::bind_front(&TreeBuilder::is_retained, this))) {
    retained_ =
        std::make_unique<ParentHistograms>(*context_.cache, context_.cluster.cache_bytes / kRetainedCacheDivisor);
  }
  return create_level_step(
      {level, fingerprints_, screening_, std::move(sibling_sets), parents_.get(), level_step_count_, retained_.get()},
      progress);
}

bool TreeBuilder::apply_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    const LevelEntryKind kind = LevelKey::decode_key(key).kind;
    if (key == SummaryStep::kSumKey || (kind != LevelEntryKind::kSplit && kind != LevelEntryKind::kConfounding))
      continue;
    const auto [winner, is_new] = winners_.try_emplace(key, entry);
    if (!is_new) merge_search_entry(settings_, key, entry, winner->second);
  }
  check_confounding();
  const bool is_refined = !refinement_plan_.empty();
  level_step_count_ = is_refined ? 2 : 1;
  refinement_plan_ =
      is_refined ? RefinementPlan() : screening_.apply_decision(decision, std::span(nodes_).subspan(level_begin_));
  if (!refinement_plan_.empty()) return false;
  split_level();
  return true;
}

void TreeBuilder::split_level() {
  parents_ = std::move(retained_);
  level_begin_ = nodes_.size();
  ++depth_;
  std::vector<NodeSplit> splits;
  splits.reserve(winners_.size());
  for (const auto& [key, entry] : std::exchange(winners_, {})) {
    std::optional<Split> split = select_split(settings_, decode_split_entry(entry));
    if (split) splits.push_back(split_node(LevelKey::decode_key(key).index, *std::move(split)));
  }
  counter_.add_level(splits);
}

std::vector<PolicyNode> TreeBuilder::build_policy_nodes() const {
  std::vector<PolicyNode> nodes = nodes_;
  for (PolicyNode& node : nodes) {
    if (!node.split) continue;
    const Criterion criterion = node.split->criterion.value_or(settings_.tree->criterion);
    node.split->gain = round_to_double(
        compute_gain(settings_, criterion, get_node(2 * node.id).counts, get_node(2 * node.id + 1).counts));
  }
  return nodes;
}

bool TreeBuilder::is_retained(const PolicyNode& node) const {
  const bool has_searched_children = 2 * node.id < (uint32_t{1} << settings_.tree->max_depth);
  return has_searched_children && count_rows(node.counts) >= min_retained_rows_;
}

size_t TreeBuilder::find_node_index(uint64_t node_id) const {
  const auto node = std::ranges::lower_bound(nodes_, node_id, {}, &PolicyNode::id);
  if (node == nodes_.end() || node->id != node_id) throw_internal("cannot find node_id={} in the tree", node_id);
  return node - nodes_.begin();
}

LevelNode TreeBuilder::describe_node(const PolicyNode& node) const {
  return {&node, count_rows(node.counts), can_split_node(settings_, node.counts), is_retained(node)};
}

std::vector<SiblingSet> TreeBuilder::list_sibling_sets() const {
  std::vector<SiblingSet> sibling_sets;
  for (size_t index = level_begin_; index < nodes_.size(); index += 2) {
    SiblingSet siblings{.first = describe_node(nodes_[index])};
    if (depth_ > 0) {
      LevelNode larger = describe_node(nodes_[index + 1]);
      if (larger.row_count < siblings.first.row_count) std::swap(larger, siblings.first);
      if (larger.is_searched) siblings.second = larger;
      siblings.is_parent_retained = count_rows(get_node(nodes_[index].id / 2).counts) >= parent_min_retained_rows_;
    }
    if (siblings.first.is_searched || siblings.second) sibling_sets.push_back(siblings);
  }
  return sibling_sets;
}

NodeSplit TreeBuilder::split_node(uint32_t node_id, Split split) {
  const ManifestColumn& column = *features_.at(split.feature_index);
  PolicyNode& node = nodes_[find_node_index(node_id)];
  check_balance(settings_, column.name, node_id, node.counts, split.left_counts);
  node.split = convert_to_policy_split(column, split);
  if (settings_.tree->criterion == Criterion::kAuto) node.split->criterion = split.criterion;

  const uint32_t left_treatment = assign_treatment(settings_, split.left_counts, node.treatment);
  const uint32_t right_treatment = assign_treatment(settings_, split.right_counts, node.treatment);
  nodes_.push_back({.id = 2 * node_id, .counts = std::move(split.left_counts), .treatment = left_treatment});
  nodes_.push_back({.id = 2 * node_id + 1, .counts = std::move(split.right_counts), .treatment = right_treatment});

  const auto last_bin = static_cast<uint16_t>(split.bin);
  const uint16_t first_bin = column.kind == ColumnKind::kCategorical ? last_bin : 0;
  return {node_id, &column, {first_bin, last_bin, split.missing_goes_left}};
}

}  // namespace exactsplit
