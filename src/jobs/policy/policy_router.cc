#include "jobs/policy/policy_router.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "common/canonical_json.h"
#include "input/cells/value_text.h"
#include "input/text_batches.h"
#include "jobs/policy/interval_matcher.h"
#include "model/category_spelling.h"
#include "model/constraint_settings.h"
#include "model/null_tokens.h"
#include "model/reader_rules.h"
#include "model/text.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// The ascending offsets of a node's rows.
using RowOffsets = std::vector<uint32_t>;

uint32_t get_node_index(const Policy& policy, uint32_t node_id, const std::optional<std::string>& stratum) {
  return policy.find_node(node_id, stratum) - policy.nodes.data();
}

// Divides a node's rows between its children while the feature's values arrive in row order.
struct NodePartition {
  const PolicyNode* node;
  RowOffsets rows;  // The left child's rows overwrite the consumed prefix.
  RowOffsets right_rows = RowOffsets(rows.size());
  size_t left_count = 0;
  size_t right_count = 0;
  size_t category_match_count = 0;

  // Returns the rows that consume_rows would consume next.
  [[nodiscard]] std::span<const uint32_t> get_pending_rows(uint64_t end_offset) const {
    const auto pending_rows = std::span(rows).subspan(left_count + right_count);
    return {pending_rows.begin(), std::ranges::lower_bound(pending_rows, end_offset)};
  }

  template <typename Predicate>
  void consume_rows(uint64_t end_offset, Predicate goes_left) {
    for (size_t index = left_count + right_count; index < rows.size() && rows[index] < end_offset; ++index) {
      const uint32_t offset = rows[index];
      const bool is_left = goes_left(offset);
      rows[left_count] = right_rows[right_count] = offset;
      left_count += is_left;
      right_count += !is_left;
    }
  }
};

void partition_by_threshold(const Dataset& dataset, const std::string& feature, RowRange rows,
                            std::span<const uint8_t> classes, std::span<NodePartition> partitions) {
  const auto partition_batch = [&](uint64_t first_offset, NumericBatch batch) {
    const auto consume_batch = [&](auto values) {
      for (NodePartition& partition : partitions) {
        const double threshold = partition.node->split->threshold;
        const bool missing_goes_left = partition.node->split->missing_goes_left;
        partition.consume_rows(first_offset + values.size(), [=](uint32_t offset) {
          const double value = values[offset - first_offset];
          return missing_goes_left ? !(value > threshold) : value <= threshold;  // NaN fails both comparisons.
        });
      }
    };
    std::visit(consume_batch, batch);
  };
  dataset.read_numbers(feature, rows, partition_batch, ignore_filtered_rows(classes));
}

// Finds the rows of a batch that go right only because of how their category or null is written.
class SpellingCheck {
 public:
  // `first_offset` is the offset of the batch among `rows`. All arguments must outlive the check.
  SpellingCheck(const Dataset& dataset, RowRange rows, uint64_t first_offset, const TextColumn& batch,
                std::span<const NodePartition> partitions)
      : dataset_(dataset), rows_(rows), first_offset_(first_offset), batch_(batch), partitions_(partitions) {}

  // Throws kRefused.
  void check_categories(TypeKind type) const {
    std::vector<CategorySpelling> categories;
    std::multimap<std::string, size_t> indices_by_alias;  // Variants have the same alias.
    for (const NodePartition& partition : partitions_) {
      categories.emplace_back(*partition.node->split->category, type);
      indices_by_alias.emplace(categories.back().alias, categories.size() - 1);
    }
    for (uint32_t code = 0; code < batch_.texts.size(); ++code) {
      const CategorySpelling spelling(batch_.texts[code], type);
      const auto [first, last] = indices_by_alias.equal_range(spelling.alias);
      for (const auto& [alias, index] : std::ranges::subrange(first, last)) {
        const std::string& category = *partitions_[index].node->split->category;
        if (batch_.texts[code] == category || !spelling.is_variant_of(categories[index])) continue;
        refuse_rows(
            partitions_[index], code, "the policy spells its category " + quote_excerpt(category),
            type == TypeKind::kUndeclared ? "declare the column's type (--type), or " + kFlagRemedy : kFlagRemedy);
      }
    }
  }

  // A writer changes the bounds 0 and 5 to floats if one value is missing, so --distinct-spellings does not cover them.
  // Throws kRefused.
  void check_intervals() const {
    for (uint32_t code = 0; code < batch_.texts.size(); ++code) {
      const std::string& text = batch_.texts[code];
      if (!is_interval(text)) continue;
      for (const NodePartition& partition : partitions_) {
        const std::string& category = *partition.node->split->category;
        if (text == category || shorten_interval_bounds(text) != shorten_interval_bounds(category)) continue;
        refuse_rows(partition, code, "the policy spells its category " + quote_excerpt(category),
                    R"(declare the column as "text" (--type) if these are different categories)");
      }
    }
  }

  // Throws kRefused.
  void check_nulls(std::span<const std::string_view> unknown_null_tokens) const {
    for (uint32_t code = 0; code < batch_.texts.size(); ++code) {
      const std::string& text = batch_.texts[code];
      if (!text.empty() && std::ranges::count(unknown_null_tokens, text) == 0) continue;
      for (const NodePartition& partition : partitions_) {
        const PolicySplit& split = *partition.node->split;
        const AmbiguousNulls nulls = find_ambiguous_nulls(split);
        if (!(text.empty() ? nulls.includes_missing_cells : nulls.includes_null_tokens)) continue;
        refuse_rows(partition, code,
                    fmt::format("the policy decides differently for {}, which may mean the same (a job's "
                                "missing_values makes them equal)",
                                split.missing_goes_left ? "a missing value" : quote_text(*split.category)),
                    kFlagRemedy);
      }
    }
  }

 private:
  inline static const std::string kFlagRemedy = "pass --distinct-spellings if these are different categories";

  // Throws kRefused if a row of `partition` has the text batch_.texts[code].
  void refuse_rows(const NodePartition& partition, uint32_t code, std::string_view conflict,
                   std::string_view remedy) const {
    const std::span<const uint32_t> offsets = partition.get_pending_rows(first_offset_ + batch_.codes.size());
    const auto offset =
        std::ranges::find(offsets, code, [&](uint32_t row) { return batch_.codes[row - first_offset_]; });
    if (offset == offsets.end()) return;
    const RowLocation location = dataset_.locate_row(rows_.begin + *offset);
    throw_refused(
        "cannot route {}, row_index={}: column {} has the value {}, but {}; spell the values as in training, or {}",
        location.uri, location.row_index, quote_text(partition.node->split->feature), quote_excerpt(batch_.texts[code]),
        conflict, remedy);
  }

  const Dataset& dataset_;
  RowRange rows_;
  uint64_t first_offset_;
  const TextColumn& batch_;
  std::span<const NodePartition> partitions_;
};

void partition_by_category(uint64_t first_offset, const TextColumn& batch, std::span<NodePartition> partitions) {
  for (NodePartition& partition : partitions) {
    const PolicySplit& split = *partition.node->split;
    partition.consume_rows(first_offset + batch.codes.size(), [&](uint32_t offset) {
      const std::string& text = batch.texts[batch.codes[offset - first_offset]];
      if (text.empty()) return split.missing_goes_left;
      const bool is_match = text == *split.category;
      partition.category_match_count += is_match;
      return is_match;
    });
  }
}

}  // namespace

std::vector<uint32_t> list_unfiltered_offsets(std::span<const uint8_t> classes) {
  RowOffsets offsets(classes.size());
  size_t row_count = 0;
  for (uint32_t offset = 0; offset < classes.size(); ++offset) {
    offsets[row_count] = offset;
    row_count += classes[offset] != kFilteredRowClass;
  }
  offsets.resize(row_count);
  return offsets;
}

SpellingVariants parse_spelling_variants(const JsonField& parameters) {
  const std::optional<JsonField> field = parameters.find_member("distinct_spellings");
  return field && field->get_boolean() ? SpellingVariants::kDistinct : SpellingVariants::kRefuse;
}

PolicyRouter::PolicyRouter(const Policy& policy, SpellingVariants spelling_variants, Store& store)
    : PolicyRouter(policy) {
  spelling_variants_ = spelling_variants;
  interval_matcher_ = std::make_shared<IntervalMatcher>(policy, store);
}

PolicyRouter::PolicyRouter(const Policy& policy) : policy_(policy), spelling_variants_(SpellingVariants::kRefuse) {
  for (uint32_t index = 0; index < policy.nodes.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    root_indices_.push_back(node.id == 1 ? index : root_indices_.back());
    if (!node.split) continue;
    nodes_by_pass_[{std::bit_width(node.id), node.split->feature, node.split->category.has_value()}].push_back(index);
    if (node.split->category && !unknown_null_tokens_.contains(node.split->feature))
      unknown_null_tokens_[node.split->feature] = list_unknown_null_tokens(policy, node.split->feature);
  }
  for (uint32_t index = 0; index < policy.cutoffs.size(); ++index) {
    const PolicyCutoff& rule = policy.cutoffs[index];
    if (index == 0 || rule.name != policy.cutoffs[index - 1].name) {
      rule_indices_.emplace_back(policy.nodes.size(), index);
      rule_ranges_.push_back({index, index});
    }
    ++rule_ranges_.back().end;
    if (policy.settings.treatment.strata && !rule.stratum) continue;
    uint32_t node_index = get_node_index(policy, rule.node, rule.stratum);
    // The rule of a root applies to all nodes of its stratum.
    do {
      rule_indices_.back()[node_index++] = index;
    } while (rule.node == 1 && node_index < policy.nodes.size() && policy.nodes[node_index].id != 1);
  }
}

std::vector<uint32_t> PolicyRouter::find_roots(const Dataset& dataset, RowRange rows,
                                               std::span<const uint8_t> classes) const {
  const std::string& column_name = policy_.settings.treatment.strata.value();
  const TextColumn column = dataset.read_texts(column_name, rows, ignore_filtered_rows(classes));
  std::vector<const PolicyNode*> roots_by_code(column.texts.size());
  std::ranges::transform(column.texts, roots_by_code.begin(),
                         [&](const std::string& text) { return policy_.find_node(1, text); });
  std::vector<uint32_t> roots(rows.size());
  for (size_t offset = 0; offset < roots.size(); ++offset) {
    if (classes[offset] == kFilteredRowClass) continue;
    const PolicyNode* root = roots_by_code[column.codes[offset]];
    if (root == nullptr) {
      const RowLocation location = dataset.locate_row(rows.begin + offset);
      throw_refused(
          "cannot route {}, row_index={}: column {} has the value {}, which is no stratum of the policy; correct the "
          "rows or exclude them with --filter",
          location.uri, location.row_index, quote_text(column_name), quote_excerpt(column.texts[column.codes[offset]]));
    }
    roots[offset] = root - policy_.nodes.data();
  }
  return roots;
}

std::vector<uint32_t> PolicyRouter::route_rows(const Dataset& dataset, RowRange rows, std::span<const uint8_t> classes,
                                               std::span<uint64_t> category_match_counts) const {
  std::vector<RowOffsets> rows_by_node(policy_.nodes.size());
  rows_by_node[0] = list_unfiltered_offsets(classes);
  if (policy_.settings.treatment.strata) {
    const std::vector<uint32_t> roots = find_roots(dataset, rows, classes);
    for (const uint32_t offset : std::exchange(rows_by_node[0], {})) rows_by_node[roots[offset]].push_back(offset);
  }
  for (const auto& [pass, node_indices] : nodes_by_pass_) {
    const auto& [depth, feature, is_categorical] = pass;
    std::vector<NodePartition> partitions;
    for (const uint32_t index : node_indices) {
      partitions.push_back({&policy_.nodes[index], std::exchange(rows_by_node[index], {})});
    }
    if (is_categorical) {
      const TypeKind type = dataset.get_cell_rules(feature).type.kind;
      const bool checks_spellings = spelling_variants_ == SpellingVariants::kRefuse;
      const bool matches_intervals =
          type == TypeKind::kUndeclared &&
          (checks_spellings || reader_rules::kDeclaredTypes.applies_to(dataset.get_reader_version()));
      const auto partition_batch = [&](uint64_t offset, const TextColumn& stored_batch) {
        const std::optional<TextColumn> respelled_batch =
            matches_intervals ? interval_matcher_->respell_batch(feature, stored_batch) : std::nullopt;
        const TextColumn& batch = respelled_batch ? *respelled_batch : stored_batch;
        const SpellingCheck check(dataset, rows, offset, batch, partitions);
        if (matches_intervals) check.check_intervals();
        if (checks_spellings) {
          check.check_categories(type);
          check.check_nulls(unknown_null_tokens_.at(feature));
        }
        partition_by_category(offset, batch, partitions);
      };
      read_text_batches(dataset, feature, rows, partition_batch, ignore_filtered_rows(classes));
    } else {
      partition_by_threshold(dataset, feature, rows, classes, partitions);
    }
    for (const NodePartition& partition : partitions) {
      if (!category_match_counts.empty())
        category_match_counts[partition.node - policy_.nodes.data()] += partition.category_match_count;
      const uint32_t left_index = get_node_index(policy_, 2 * partition.node->id, partition.node->stratum);
      rows_by_node[left_index].assign(partition.rows.begin(), partition.rows.begin() + partition.left_count);
      rows_by_node[left_index + 1].assign(partition.right_rows.begin(),
                                          partition.right_rows.begin() + partition.right_count);
    }
  }
  std::vector<uint32_t> leaves(rows.size());
  for (uint32_t index = 0; index < rows_by_node.size(); ++index) {
    for (const uint32_t offset : rows_by_node[index]) leaves[offset] = index;
  }
  return leaves;
}

std::vector<std::string> PolicyRouter::list_read_columns() const {
  std::vector<std::string> names;
  names.reserve(1 + nodes_by_pass_.size() + policy_.settings.cutoffs.size());
  if (policy_.settings.treatment.strata) names.push_back(*policy_.settings.treatment.strata);
  for (const auto& [pass, node_indices] : nodes_by_pass_) names.push_back(std::get<std::string>(pass));
  std::ranges::move(list_score_columns(), std::back_inserter(names));
  return names;
}

std::vector<std::string> PolicyRouter::list_score_columns() const {
  std::vector<std::string> names;
  names.reserve(policy_.settings.cutoffs.size() + 1);
  for (const CutoffSettings& cutoff : policy_.settings.cutoffs) names.push_back(cutoff.score);
  if (const auto score = get_constraint_score(policy_.settings)) names.push_back(*score);
  return names;
}

std::vector<ScoreResult> PolicyRouter::compare_scores(const Dataset& dataset, RowRange rows,
                                                      std::span<const uint8_t> classes, size_t cutoff_index,
                                                      std::span<const uint32_t> leaves) const {
  const CutoffSettings& cutoff = policy_.settings.cutoffs[cutoff_index];
  std::vector<ScoreResult> results(rows.size());
  visit_numbers(dataset, cutoff.score, rows, classes, [&](size_t offset, double score) {
    const bool is_selected =
        selects_score(cutoff.select, policy_.cutoffs[get_rule_index(cutoff_index, leaves[offset])], score);
    results[offset] = std::isnan(score) ? ScoreResult::kMissing : static_cast<ScoreResult>(is_selected);
  });
  return results;
}

std::vector<ScoreResult> PolicyRouter::compare_allocation_scores(const Dataset& dataset, RowRange rows,
                                                                 std::span<const uint8_t> classes,
                                                                 std::span<const uint32_t> leaves) const {
  const ConstraintSettings& constraints = policy_.settings.constraints.value();
  std::vector<ScoreResult> results(rows.size(), ScoreResult::kSelected);
  if (!constraints.score) return results;
  visit_numbers(dataset, *constraints.score, rows, classes, [&](size_t offset, double score) {
    const std::optional<double>& threshold = policy_.allocation->leaves[leaves[offset]].threshold;
    if (!threshold) return;
    const bool is_selected = (score > *threshold) == (constraints.select == Selection::kAbove);
    results[offset] = std::isnan(score) ? ScoreResult::kMissing : static_cast<ScoreResult>(is_selected);
  });
  return results;
}

std::vector<uint8_t> PolicyRouter::decide_treatments(const Dataset& dataset, RowRange rows,
                                                     std::span<const uint8_t> classes,
                                                     std::span<const uint32_t> leaves) const {
  std::vector<uint8_t> treatments(leaves.size());
  if (!policy_.allocation) {
    std::ranges::transform(leaves, treatments.begin(), [this](uint32_t leaf) { return policy_.nodes[leaf].treatment; });
    return treatments;
  }
  std::ranges::transform(leaves, compare_allocation_scores(dataset, rows, classes, leaves), treatments.begin(),
                         [this](uint32_t leaf, ScoreResult result) {
                           return result == ScoreResult::kSelected ? policy_.allocation->leaves[leaf].treatment : 0;
                         });
  return treatments;
}

}  // namespace exactsplit
