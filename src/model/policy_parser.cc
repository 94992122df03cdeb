#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "model/enum_names.h"
#include "model/policy.h"
#include "model/settings_fields.h"
#include "model/settings_json.h"
#include "model/split_rules.h"

namespace exactsplit {
namespace {

ClassCounts parse_counts(const JsonField& field, const Settings& settings) {
  const auto pairs = field.list_elements(settings.get_treatment_count(), settings.get_treatment_count());
  ClassCounts counts(settings.get_class_count());
  for (size_t treatment = 0; treatment < pairs.size(); ++treatment) {
    const auto pair = pairs[treatment].list_elements(kLabelCount, kLabelCount);
    for (size_t label = 0; label < kLabelCount; ++label)
      counts[get_class_index(treatment, label)] = pair[label].get_integer(0);
  }
  return counts;
}

// Within these limits, a treatment with rows has a mean, and the sums of a node's two children cannot wrap.
void check_sum_ranges(const JsonField& field, const TreatmentSums& sums, uint64_t row_count) {
  const auto is_in_range = [&](Int128 sum, Int128 row_minimum, Int128 row_maximum) {
    return sum >= row_minimum * row_count && sum <= row_maximum * row_count;
  };
  constexpr Int128 kMaxAmount = kWeightedAmountLimit - 1;
  if (row_count < kSummedRowLimit && is_in_range(sums.weight, 1, kWeightLimit) &&
      is_in_range(sums.squared_weight, 1, Int128{kWeightLimit} * kWeightLimit) &&
      is_in_range(sums.amount, -kMaxAmount, kMaxAmount) &&
      is_in_range(sums.cross_product, -kMaxAmount * kWeightLimit, kMaxAmount * kWeightLimit) &&
      is_in_range(sums.squared_amount, 0, kMaxAmount * kMaxAmount))
    return;
  field.throw_unexpected(fmt::format("sums that {} rows can have", row_count));
}

SumVector parse_sums(const JsonField& record, CountSpan counts, const Settings& settings) {
  SumVector sums;
  if (!settings.sums) {
    if (const auto field = record.find_member("sums")) field->throw_invalid("applies only to amounts and weights");
    return sums;
  }
  const uint32_t treatment_count = settings.get_treatment_count();
  for (const JsonField& element : record.get_member("sums").list_elements(treatment_count, treatment_count)) {
    const std::vector<JsonField> texts = element.list_elements(kSumMembers.size(), kSumMembers.size());
    TreatmentSums treatment_sums;
    for (size_t index = 0; index < texts.size(); ++index) {
      const std::optional<Int128> value = parse_integer(texts[index].get_string());
      if (!value) texts[index].throw_unexpected("the digits of a 128-bit integer");
      treatment_sums.*kSumMembers[index] = *value;
    }
    check_sum_ranges(element, treatment_sums, count_treatment_rows(counts, sums.size()));
    sums.push_back(treatment_sums);
  }
  return sums;
}

std::optional<Criterion> parse_split_criterion(const JsonField& split, const Settings& settings) {
  if (settings.tree->criterion != Criterion::kAuto) {
    if (const auto field = split.find_member("criterion"))
      field->throw_invalid(R"(applies only to the criterion "auto")");
    return std::nullopt;
  }
  const std::array names = {get_name(Criterion::kPayoff), get_name(Criterion::kInteraction)};
  return split.get_member("criterion").get_name_index(names) == 0 ? Criterion::kPayoff : Criterion::kInteraction;
}

PolicySplit parse_split(const JsonField& field, const Settings& settings) {
  field.check_keys(
      {"feature", field.find_member("category") ? "category" : "threshold", "missing", "gain", "criterion", "fixed"});
  const auto fixed = field.find_member("fixed");
  return {parse_split_rule(field, settings), field.get_member("gain").get_number(),
          parse_split_criterion(field, settings), fixed && fixed->get_boolean()};
}

std::optional<std::string> parse_stratum(const JsonField& record, bool is_expected) {
  if (is_expected) {
    const JsonField field = record.get_member("stratum");
    return field.get_json() == std::string() ? "" : field.get_string();
  }
  if (const auto field = record.find_member("stratum")) field->throw_invalid("applies only to results of a stratum");
  return std::nullopt;
}

PolicyNode parse_node(const JsonField& field, uint32_t expected_id, const Settings& settings) {
  field.check_keys({"id", "counts", "treatment", "split", "stratum", "runner_ups", "sums"});
  PolicyNode node{.id = static_cast<uint32_t>(field.get_member("id").get_integer(expected_id, expected_id)),
                  .counts = parse_counts(field.get_member("counts"), settings),
                  .treatment = parse_treatment_index(field.get_member("treatment"), settings.treatment),
                  .stratum = parse_stratum(field, settings.treatment.strata.has_value())};
  node.sums = parse_sums(field, node.counts, settings);
  if (const auto split = field.get_nullable_member("split")) {
    if (!settings.tree || node.id >> settings.tree->max_depth != 0)
      split->throw_unexpected("null at the maximum depth");
    node.split = parse_split(*split, settings);
  }
  if (lists_runner_ups(settings, node.id)) {
    for (const JsonField& split : field.get_member("runner_ups").list_elements(0, settings.tree->runner_up_count))
      node.runner_ups.push_back(parse_split(split, settings));
  } else if (const auto splits = field.find_member("runner_ups")) {
    splits->throw_invalid("applies only above the maximum depth, with a runner_up_count");
  }
  return node;
}

// Appends the tree that begins at elements[nodes.size()].
void append_tree(const JsonField& field, std::span<const JsonField> elements, const Settings& settings,
                 std::vector<PolicyNode>& nodes) {
  std::optional<std::string> stratum;
  std::vector<uint32_t> expected_ids = {1};
  for (size_t index = 0; index < expected_ids.size(); ++index) {
    if (nodes.size() == elements.size() ||
        (index > 0 && parse_stratum(elements[nodes.size()], stratum.has_value()) != stratum)) {
      field.throw_invalid(fmt::format("node {}{} is missing", expected_ids[index], format_stratum_suffix(stratum)));
    }
    const PolicyNode& node = nodes.emplace_back(parse_node(elements[nodes.size()], expected_ids[index], settings));
    stratum = node.stratum;
    if (node.split) expected_ids.insert(expected_ids.end(), {2 * node.id, 2 * node.id + 1});
  }
}

std::vector<PolicyNode> parse_nodes(const JsonField& field, const Settings& settings) {
  const std::vector<JsonField> elements = field.list_elements();
  std::vector<PolicyNode> nodes;
  append_tree(field, elements, settings, nodes);
  for (uint32_t tree_count = 1; nodes.size() < elements.size(); ++tree_count) {
    const JsonField& element = elements[nodes.size()];
    const std::optional<std::string> stratum = parse_stratum(element, settings.treatment.strata.has_value());
    if (stratum == nodes.back().stratum) element.throw_invalid("the node has no parent with a split");
    if (stratum < nodes.back().stratum) element.throw_invalid("the strata are not in byte order");
    if (tree_count == kMaxStratumCount) field.throw_invalid(fmt::format("more than {} strata", kMaxStratumCount));
    append_tree(field, elements, settings, nodes);
  }
  return nodes;
}

// Fills in `cutoff`, whose name, stratum and node are the expected ones.
void read_cutoff(const JsonField& field, const Settings& settings, PolicyCutoff& cutoff) {
  field.check_keys({"name", "node", "status", "threshold", "treatment", "counts", "value", "stratum", "sums"});
  if (field.get_member("name").get_string() != cutoff.name || field.get_member("node").get_integer(1) != cutoff.node ||
      parse_stratum(field, cutoff.stratum.has_value()) != cutoff.stratum) {
    field.throw_invalid(fmt::format("expected the cutoff {} of node {}{}", quote_text(cutoff.name), cutoff.node,
                                    format_stratum_suffix(cutoff.stratum)));
  }
  cutoff.status = static_cast<CutoffStatus>(field.get_member("status").get_name_index(kCutoffStatusNames));
  cutoff.counts = parse_counts(field.get_member("counts"), settings);
  cutoff.sums = parse_sums(field, cutoff.counts, settings);
  if (cutoff.status != CutoffStatus::kSelected) return;
  const JsonField threshold = field.get_member("threshold");
  if (threshold.get_json() != "unbounded") cutoff.threshold = threshold.get_number();
  if (const auto treatment = field.get_nullable_member("treatment")) {
    cutoff.treatment = parse_treatment_index(*treatment, settings.treatment);
  }
  cutoff.value = field.get_member("value").get_number();
}

std::vector<PolicyCutoff> parse_policy_cutoffs(const JsonField& field, const Policy& policy) {
  const std::vector<JsonField> elements = field.list_elements();
  std::vector<PolicyCutoff> cutoffs;
  for (const CutoffSettings& settings : policy.settings.cutoffs) {
    for (const PolicyNode& node : policy.nodes) {
      if (settings.scope == Scope::kGlobal ? node.id != 1 : node.split.has_value()) continue;
      const std::optional<std::string> stratum = is_searched_by_stratum(settings) ? node.stratum : std::nullopt;
      if (cutoffs.size() == elements.size()) {
        field.throw_invalid(fmt::format("the cutoff {} of node {}{} is missing", quote_text(settings.name), node.id,
                                        format_stratum_suffix(stratum)));
      }
      cutoffs.push_back({.name = settings.name, .node = node.id, .stratum = stratum});
      read_cutoff(elements[cutoffs.size() - 1], policy.settings, cutoffs.back());
      if (!is_searched_by_stratum(settings)) break;
    }
  }
  if (cutoffs.size() < elements.size()) field.throw_unexpected(fmt::format("{} cutoffs", cutoffs.size()));
  return cutoffs;
}

LeafAllocation parse_leaf_allocation(const JsonField& field, const PolicyNode& node, const Settings& settings) {
  field.check_keys({"node", "stratum", "treatment", "threshold", "counts", "sums", "value",
                    settings.constraints->rate_column ? "event_count" : "value"});
  if (field.get_member("node").get_integer(1) != node.id ||
      parse_stratum(field, node.stratum.has_value()) != node.stratum)
    field.throw_invalid(fmt::format("expected leaf {}{}", node.id, format_stratum_suffix(node.stratum)));
  LeafAllocation leaf{.treatment = parse_treatment_index(field.get_member("treatment"), settings.treatment),
                      .selection = {.counts = parse_counts(field.get_member("counts"), settings)},
                      .value = field.get_member("value").get_number()};
  leaf.selection.sums = parse_sums(field, leaf.selection.counts, settings);
  if (const auto threshold = field.get_nullable_member("threshold")) {
    if (!settings.constraints->score) threshold->throw_unexpected("null, because the constraints have no score");
    leaf.threshold = threshold->get_number();
  }
  if (settings.constraints->rate_column) leaf.event_count = field.get_member("event_count").get_number();
  return leaf;
}

Allocation parse_allocation(const JsonField& field, const Policy& policy) {
  field.check_keys({"leaves", "limits", "value", "bound", "gap"});
  Allocation allocation{.value = field.get_member("value").get_number(),
                        .bound = field.get_member("bound").get_number(),
                        .gap = field.get_member("gap").get_number()};
  const size_t limit_count = policy.settings.constraints->limits.size();
  for (const JsonField& limit : field.get_member("limits").list_elements(limit_count, limit_count)) {
    limit.check_keys({"usage", "slack", "shadow_price"});
    allocation.limits.push_back({limit.get_member("usage").get_number(), limit.get_member("slack").get_number(),
                                 limit.get_member("shadow_price").get_number()});
  }
  const size_t leaf_count = (policy.nodes.size() + policy.list_roots().size()) / 2;
  const std::vector<JsonField> leaves = field.get_member("leaves").list_elements(leaf_count, leaf_count);
  auto leaf = leaves.begin();
  for (const PolicyNode& node : policy.nodes)
    allocation.leaves.push_back(node.split ? LeafAllocation{} : parse_leaf_allocation(*leaf++, node, policy.settings));
  return allocation;
}

void read_design_effect(const JsonField& root, TreatmentSettings& treatment) {
  if (!treatment.subject_column) {
    if (const auto field = root.find_member("design_effect"))
      field->throw_invalid("requires $.settings.treatment.subject_column");
    return;
  }
  const JsonField field = root.get_member("design_effect");
  treatment.design_effect = parse_rational_field(field);
  if (treatment.design_effect < 1 || treatment.design_effect > kMaxDesignEffect)
    field.throw_unexpected(fmt::format("a value from 1 to {}", kMaxDesignEffect));
}

}  // namespace

Policy parse_policy(ByteView bytes) {
  const nlohmann::json document = parse_strict_json(bytes, "policy");
  const JsonField root(document, "policy");
  const auto format = static_cast<uint32_t>(root.get_member("format").get_integer(1, kLatestResultFormat));
  root.check_keys({"format", "manifest", "row_count", "filtered_row_count", "settings", "nodes", "cutoffs",
                   "allocation", "design_effect"});
  Policy policy{.manifest = root.get_member("manifest").get_string(),
                .row_count = root.get_member("row_count").get_integer(0),
                .settings = parse_policy_settings(root.get_member("settings"), format)};
  if (!policy.settings.filter.empty()) policy.filtered_row_count = root.get_member("filtered_row_count").get_integer(0);
  read_design_effect(root, policy.settings.treatment);
  policy.nodes = parse_nodes(root.get_member("nodes"), policy.settings);
  policy.cutoffs = parse_policy_cutoffs(root.get_member("cutoffs"), policy);
  if (policy.settings.constraints) {
    policy.allocation = parse_allocation(root.get_member("allocation"), policy);
  } else if (const auto allocation = root.find_member("allocation")) {
    allocation->throw_invalid("requires $.settings.constraints");
  }
  return policy;
}

}  // namespace exactsplit
