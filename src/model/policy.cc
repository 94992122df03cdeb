#include "model/policy.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <tuple>

#include "common/canonical_json.h"
#include "model/enum_names.h"
#include "model/settings_json.h"
#include "model/split_rules.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

Json convert_counts_to_json(const ClassCounts& counts, const Settings& settings) {
  if (counts.size() != settings.get_class_count()) {
    throw_internal("cannot encode policy: {} counts, expected {}", counts.size(), settings.get_class_count());
  }
  return convert_counts_to_pairs(counts);
}

// Strings keep all digits in every JSON reader.
void write_sums(SumSpan sums, const Settings& settings, Json& document) {
  if (!settings.sums) return;
  if (sums.size() != settings.get_treatment_count())
    throw_internal("cannot encode policy: {} sums, expected {}", sums.size(), settings.get_treatment_count());
  for (const TreatmentSums& treatment_sums : sums) {
    Json& texts = document["sums"].emplace_back();
    for (const auto member : kSumMembers) texts.push_back(fmt::to_string(treatment_sums.*member));
  }
}

Json convert_split_to_json(const PolicySplit& split) {
  Json document = convert_rule_to_json(split);
  document["gain"] = format_number(split.gain);
  if (split.is_fixed) document["fixed"] = true;
  if (split.criterion) document["criterion"] = get_name(*split.criterion);
  return document;
}

Json convert_to_json(const PolicyNode& node, const Settings& settings) {
  Json document = {{"id", node.id},
                   {"counts", convert_counts_to_json(node.counts, settings)},
                   {"treatment", settings.treatment.values.at(node.treatment)},
                   {"split", node.split ? convert_split_to_json(*node.split) : Json()}};
  write_sums(node.sums, settings, document);
  if (node.stratum) document["stratum"] = *node.stratum;
  if (lists_runner_ups(settings, node.id)) document["runner_ups"] = Json::array();
  for (const PolicySplit& split : node.runner_ups) document["runner_ups"].push_back(convert_split_to_json(split));
  return document;
}

Json convert_to_json(const PolicyCutoff& cutoff, const Settings& settings) {
  const std::string threshold = cutoff.threshold ? format_number(*cutoff.threshold) : "unbounded";
  Json document = {{"name", cutoff.name},
                   {"node", cutoff.node},
                   {"status", get_name(cutoff.status)},
                   {"threshold", cutoff.status == CutoffStatus::kSelected ? Json(threshold) : Json()},
                   {"treatment", cutoff.treatment ? Json(settings.treatment.values.at(*cutoff.treatment)) : Json()},
                   {"counts", convert_counts_to_json(cutoff.counts, settings)},
                   {"value", cutoff.status == CutoffStatus::kInfeasible ? Json() : Json(format_number(cutoff.value))}};
  write_sums(cutoff.sums, settings, document);
  if (cutoff.stratum) document["stratum"] = *cutoff.stratum;
  return document;
}

Json convert_allocation_to_json(const Allocation& allocation, const Policy& policy) {
  const Settings& settings = policy.settings;
  Json document = {{"value", format_number(allocation.value)},
                   {"bound", format_number(allocation.bound)},
                   {"gap", format_number(allocation.gap)}};
  for (const auto& [usage, slack, shadow_price] : allocation.limits) {
    document["limits"].push_back({{"usage", format_number(usage)},
                                  {"slack", format_number(slack)},
                                  {"shadow_price", format_number(shadow_price)}});
  }
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) continue;
    const LeafAllocation& leaf = allocation.leaves.at(index);
    Json record = {{"node", node.id},
                   {"treatment", settings.treatment.values.at(leaf.treatment)},
                   {"threshold", leaf.threshold ? Json(format_number(*leaf.threshold)) : Json()},
                   {"counts", convert_counts_to_json(leaf.selection.counts, settings)},
                   {"value", format_number(leaf.value)}};
    write_sums(leaf.selection.sums, settings, record);
    if (node.stratum) record["stratum"] = *node.stratum;
    if (settings.constraints->rate_column) record["event_count"] = format_number(leaf.event_count);
    document["leaves"].push_back(std::move(record));
  }
  return document;
}

// Encodes one element at a time, because a document of a deep tree is many times larger than its text.
template <typename Element>
void append_elements(const std::vector<Element>& elements, const Settings& settings, Bytes& text) {
  for (const Element& element : elements) {
    if (&element != elements.data()) text += ',';
    text += encode_canonical_json(convert_to_json(element, settings));
  }
}

}  // namespace

std::string_view get_name(CutoffStatus status) { return kCutoffStatusNames.at(static_cast<size_t>(status)); }

const PolicyNode* Policy::find_node(uint32_t id, const std::optional<std::string>& stratum) const {
  const auto node = std::ranges::partition_point(
      nodes, [&](const PolicyNode& other) { return std::tie(other.stratum, other.id) < std::tie(stratum, id); });
  return node != nodes.end() && node->id == id && node->stratum == stratum ? &*node : nullptr;
}

std::vector<const PolicyNode*> Policy::list_roots() const {
  std::vector<const PolicyNode*> roots;
  for (const PolicyNode& node : nodes) {
    if (node.id == 1) roots.push_back(&node);
  }
  return roots;
}

std::string format_stratum_suffix(const std::optional<std::string>& stratum) {
  return stratum ? " of stratum " + quote_text(*stratum) : "";
}

Json convert_counts_to_pairs(CountSpan counts) {
  Json pairs = Json::array();
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    pairs.push_back(Json::array({count_negatives(counts, treatment), count_positives(counts, treatment)}));
  }
  return pairs;
}

Bytes encode_policy(const Policy& policy) {
  const Settings& settings = policy.settings;
  const std::string filtered_row_count =
      settings.filter.empty() ? "" : fmt::format(R"("filtered_row_count":{},)", policy.filtered_row_count);
  Bytes text = "{";
  if (policy.allocation)
    text += fmt::format(R"("allocation":{},)",
                        encode_canonical_json(convert_allocation_to_json(*policy.allocation, policy)));
  text += R"("cutoffs":[)";
  append_elements(policy.cutoffs, settings, text);
  text += "],";
  if (settings.treatment.subject_column)
    text += fmt::format(R"("design_effect":"{}",)", format_rational(settings.treatment.design_effect));
  text += fmt::format(R"({}"format":{},"manifest":{},"nodes":[)", filtered_row_count, settings.format,
                      quote_text(policy.manifest));
  append_elements(policy.nodes, settings, text);
  text += fmt::format(R"(],"row_count":{},"settings":{}}})", policy.row_count,
                      encode_canonical_json(convert_settings_to_json(settings)));
  text += '\n';
  return text;
}

}  // namespace exactsplit
