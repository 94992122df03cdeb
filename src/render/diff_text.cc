#include "render/diff_text.h"

#include <nlohmann/json.hpp>

#include "render/evaluation_text.h"
#include "render/randomization_text.h"
#include "render/rule_text.h"
#include "render/text_table.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

std::string format_decision(const Json& decision) {
  if (decision.is_string()) return format_name(decision.get<std::string>());
  return decision ? "selected" : "not selected";
}

}  // namespace

std::string render_diff_text(const Json& result) {
  const uint64_t row_count = result.at("row_count");
  TextTable totals = {{"Decision", "Changed rows", "Share"}};
  TextTable moves = {{"Decision", "Old", "New", "Rows", "Share"}};
  const auto add_transitions = [&](const std::string& title, const Json& transitions) {
    uint64_t changed_row_count = 0;
    for (const Json& transition : transitions) {
      if (transition.at("old") == transition.at("new")) continue;
      const uint64_t count = transition.at("row_count");
      changed_row_count += count;
      moves.push_back({title, format_decision(transition.at("old")), format_decision(transition.at("new")),
                       std::to_string(count), format_ratio(count, row_count)});
    }
    totals.push_back({title, std::to_string(changed_row_count), format_ratio(changed_row_count, row_count)});
  };
  add_transitions("treatment", result.at("transitions"));
  for (const Json& cutoff : result.at("cutoffs")) {
    add_transitions("cutoff " + format_name(cutoff.value("name", "")), cutoff.at("transitions"));
  }
  return fmt::format("Old policy {}\nNew policy {}\n{} of {} rows ({}) get another decision; {} are filtered out\n{}{}",
                     result.value("old_policy", ""), result.value("policy", ""), result.at("changed_row_count").dump(),
                     row_count, format_ratio(result.at("changed_row_count"), row_count),
                     result.at("filtered_row_count").dump(), align_columns(totals),
                     moves.size() > 1 ? align_columns(moves) : "");
}

std::string render_value_difference_text(const Json& result, const Settings& old_settings,
                                         const Settings& new_settings) {
  std::string text = fmt::format(
      "\nFor the old policy, the rows {}.\nFor the new policy, they {}.\n{}\n",
      describe_training_overlap(result.at("old_training_overlap")),
      describe_training_overlap(result.at("training_overlap")),
      describe_randomization(
          result, new_settings.treatment.strata || !old_settings.treatment.strata ? new_settings : old_settings));
  if (const auto omission = describe_omitted_checks(result)) text += *omission + "\n";
  if (result.contains("roles")) text += describe_roles(result.at("roles")) + "\n";
  if (!result.contains("/roles/outcome"_json_pointer) && old_settings.payoffs != new_settings.payoffs &&
      !(has_default_payoffs(old_settings) && has_default_payoffs(new_settings))) {
    text += "Both are valued at the new policy's payoffs.\n";
  }
  TextTable table = {
      {"Decision", fmt::format("New - old ({})", describe_value_unit(new_settings, result)), "95% interval"}};
  const auto add_difference = [&](const std::string& title, const Json& changes) {
    if (!changes.contains("value_difference")) return;
    table.push_back(
        {title, format_estimate(changes.at("value_difference")), format_bounds(changes.at("value_difference"))});
    if (changes.at("unobserved_row_count") == 0) return;
    text +=
        fmt::format("The interval of {} admits any outcome for {} decisions whose treatment no comparable row got.\n",
                    title, changes.at("unobserved_row_count").dump());
  };
  add_difference("treatment", result);
  for (const Json& cutoff : result.at("cutoffs"))
    add_difference("cutoff " + format_name(cutoff.value("name", "")), cutoff);
  return fmt::format("{}{}\nThe new policy's treatments are {}.\n", text, align_columns(table),
                     result.at("is_improvement") == true ? "better" : "not shown to be better");
}

}  // namespace exactsplit
