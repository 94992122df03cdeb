#include <fmt/ranges.h>
#include <unistd.h>

#include <iostream>
#include <ranges>
#include <set>

#include "cli/client/output_check.h"
#include "cli/client/policy_job.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "cli/init/category_check.h"
#include "cli/init/constraint_options.h"
#include "cli/init/feature_selection.h"
#include "cli/init/policy_draft.h"
#include "cli/options/role_options.h"
#include "common/canonical_json.h"
#include "model/job.h"
#include "model/text.h"
#include "shard/class_summary.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;
using Draft = nlohmann::ordered_json;

constexpr uint32_t kDraftRunnerUpCount = 3;

struct InitOptions {
  InputOptions input;
  ClusterOptions cluster;
  std::string label_column;
  std::string positive_label;
  std::string treatment_column;
  std::string control;
  RoleOptions roles;
  ConstraintOptions constraints;
  FeatureOptions features;
  bool has_distinct_spellings = false;
  PolicyDraftOptions policy;
  fs::path output_path;

  [[nodiscard]] const std::string& get_target_column() const {
    return label_column.empty() ? roles.outcome_column : label_column;
  }
};

// Prints the `values` of a "describe" job, and returns the distinct normalized ones.
std::vector<std::string> list_class_values(const nlohmann::json& values, const std::string& column_description,
                                           size_t max_value_count) {
  std::map<std::string, uint64_t> row_counts;
  for (const nlohmann::json& value : values) {
    row_counts[normalize_class_text(value.value("value", ""))] += value.at("row_count").get<uint64_t>();
  }
  fmt::println(stderr, "{} has these values:", column_description);
  for (const auto& [value, row_count] : row_counts) fmt::println(stderr, "  {:?}: {} rows", value, row_count);
  const bool is_truncated = values.size() == UnknownValues::kMaxValueCount;
  if (row_counts.contains("")) {
    throw_refused("{} is missing in {} rows; correct them, or use --filter to select a period in which all are known",
                  column_description, row_counts.at(""));
  }
  const auto keys = std::views::keys(row_counts);
  std::vector<std::string> names(keys.begin(), keys.end());
  check_distinct_spellings(names, column_description, "write the job file yourself");
  if (is_truncated || row_counts.size() < 2 || row_counts.size() > max_value_count) {
    throw_refused("{} has {}{} distinct values, expected {}{}", column_description, is_truncated ? "at least " : "",
                  row_counts.size(), max_value_count > 2 ? "2 to " : "", max_value_count);
  }
  return names;
}

// Moves the value that `answer` names to the front. Asks on a terminal if `answer` is empty.
void move_selection_to_front(std::vector<std::string>& values, std::string answer, std::string_view role,
                             std::string_view option) {
  const auto find_answer = [&] { return std::ranges::find(values, normalize_class_text(answer)); };
  if (answer.empty() && isatty(STDIN_FILENO) != 0 && isatty(STDERR_FILENO) != 0) {
    do {
      fmt::print(stderr, "Which of {} is the {}? ", values, role);
    } while (std::getline(std::cin, answer) && find_answer() == values.end());
  }
  const auto selection = find_answer();
  if (selection == values.end()) throw_refused("cannot identify the {}: pass {} with one of {}", role, option, values);
  std::rotate(values.begin(), selection, selection + 1);
}

Draft draft_label(const InitOptions& options, const nlohmann::json& description) {
  using Values = std::vector<std::string>;
  Values values =
      list_class_values(description.at("labels"), fmt::format("label column {:?}", options.label_column), 2);
  const bool is_boolean = values == Values{"0", "1"} || values == Values{"false", "true"};
  move_selection_to_front(values, options.positive_label.empty() && is_boolean ? values[1] : options.positive_label,
                          "positive label", "--positive");
  return {{"column", options.label_column}, {"negative", values[1]}, {"positive", values[0]}};
}

void check_column_exists(const nlohmann::json& description, const std::string& name) {
  const auto has_name = [&](const nlohmann::json& column) { return column.at("name") == name; };
  if (std::ranges::none_of(description.at("columns"), has_name))
    throw_refused("the input has no column {}; names are case-sensitive", quote_text(name));
}

// Follows draft_treatment.
void draft_roles(const RoleOptions& options, const nlohmann::json& description, Draft& draft) {
  const nlohmann::json roles = options.build_parameters();
  for (const auto& [key, value] : roles.items()) {
    if (value.is_string()) check_column_exists(description, value);
    (key == "costs" || key == "propensity_column" ? draft["treatment"] : draft)[key] = value;
  }
}

Draft draft_treatment(const InitOptions& options, const nlohmann::json& description) {
  std::vector<std::string> values = list_class_values(
      description.at("treatments"), fmt::format("treatment column {:?}", options.treatment_column), kMaxTreatmentCount);
  move_selection_to_front(values, options.control, "control", "--control");
  Draft treatment = {{"column", options.treatment_column}, {"values", values}};
  if (const std::vector<std::string>& names = options.features.after_columns; !names.empty())
    treatment["after_columns"] = std::set(names.begin(), names.end());
  if (const std::string& name = options.features.subject_column; !name.empty()) {
    check_column_exists(description, name);
    treatment["subject_column"] = name;
  }
  if (options.features.strata_column.empty()) return treatment;
  check_column_exists(description, options.features.strata_column);
  treatment["strata"] = options.features.strata_column;
  return treatment;
}

// Paths below the job file's directory become relative, so that the directory can be moved.
Draft draft_input(const nlohmann::json& input, const fs::path& job_path) {
  Draft draft = {{"paths", input.at("paths")}};
  draft.update(input);
  if (job_path.empty()) return draft;
  const fs::path job_directory = fs::absolute(job_path).parent_path();
  const fs::path normalized_directory = job_directory.lexically_normal();
  // ".." after a link does not cancel it.
  if (std::error_code error; !fs::equivalent(job_directory, normalized_directory, error)) return draft;
  for (Draft& path : draft["paths"]) {
    const fs::path relative_path = fs::path(path.get<std::string>()).lexically_relative(normalized_directory);
    if (!relative_path.empty() && *relative_path.begin() != "..") path = relative_path.string();
  }
  return draft;
}

nlohmann::json describe_input(ClusterClient& client, const InitOptions& options, const nlohmann::json& job) {
  JobRequest request{.kind = "describe", .job = job};
  if (!options.treatment_column.empty()) {
    request.parameters["treatment_column"] = options.treatment_column;
    // CSV is parsed once for all of a job's columns.
    request.job["features"] = request.job["categorical"] = {options.treatment_column};
  }
  nlohmann::json description = compute_json_result(client, request);
  if (description.at("row_count") == 0)
    throw_refused("the filter removes all {} rows", description.at("filtered_row_count").dump());
  return description;
}

void draft_features(ClusterClient& client, const InitOptions& options, nlohmann::json job,
                    const nlohmann::json& description, Draft& draft) {
  FeatureOptions features = options.features;
  for (std::string& value : features.missing_values) value = normalize_class_text(value);
  const Settings settings = parse_job(job).settings;
  for (const auto& [column, type] : settings.types) {
    if (type.kind == TypeKind::kText) features.categorical_columns.push_back(column);
  }
  for (const FilterCondition& condition : settings.filter) {
    if (condition.comparison == Comparison::kEqual) features.excluded_columns.push_back(condition.column);
  }
  std::set<std::string> reserved_columns = {options.get_target_column(), options.treatment_column,
                                            options.roles.weight_column, options.roles.propensity_column,
                                            options.constraints.get_rate_column()};
  reserved_columns.erase("");
  FeatureSelection selection(description, reserved_columns, features);
  if (!selection.get_candidates().empty()) {
    job.erase("label");
    if (draft.contains("outcome")) job["format"] = draft.at("format");
    const char* target_key = draft.contains("outcome") ? "outcome" : "label";
    job[target_key] = draft.at(target_key);
    if (draft.contains("treatment")) {
      job["treatment"] = draft.at("treatment");
      job["treatment"].erase("strata");
      job["treatment"].erase("propensity_column");
    }
    job["features"] = selection.get_candidates();
    selection.add_features(compute_json_result(client, {.kind = "profile", .job = job}), draft);
  }
  fmt::print(stderr, "{}", selection.describe_skipped_columns());
  if (!draft.contains("features")) throw_refused("cannot draft a job: the input has no usable feature column");
  if (!features.missing_values.empty()) draft["missing_values"]["*"] = features.missing_values;
  fmt::println(stderr, "{} features; categorical: {}", draft.at("features").size(),
               draft.value("categorical", std::vector<std::string>()));
}

// A job may declare only the columns that it reads.
void draft_types(const nlohmann::json& types, Draft& draft) {
  nlohmann::json job = draft;
  job["types"] = types;
  const Settings settings = parse_job(job).settings;
  for (const auto& [column, type] : types.items()) {
    if (settings.reads_column(column)) draft["types"][column] = type;
  }
}

Draft draft_from_policy(const InitOptions& options) {
  const FeatureOptions& features = options.features;
  if (!(options.label_column + options.positive_label + options.treatment_column + options.control +
        features.strata_column + features.subject_column)
           .empty() ||
      !features.excluded_columns.empty() || !features.after_columns.empty() || !features.categorical_columns.empty() ||
      !features.included_columns.empty() || !features.missing_values.empty() ||
      !options.roles.build_parameters().empty()) {
    throw_refused(
        "--from keeps the columns of the policy's job, so it excludes the options that select columns or values");
  }
  if (!options.constraints.build_constraints().is_null())
    throw_refused("--from excludes --max-share, --max-cost and --max-rate; edit `constraints` in the drafted job");
  const nlohmann::json job = draft_job_from_policy(options.policy, options.input, options.cluster);
  check_output_path(options.output_path, list_input_paths(options.cluster, {}, job.at("input")));
  Draft draft = {{"format", job.at("format")}, {"input", nullptr}};
  draft.update(job);
  draft["input"] = draft_input(job.at("input"), options.output_path);
  return draft;
}

Draft draft_from_data(const InitOptions& options) {
  const nlohmann::json roles = options.roles.build_parameters();
  const bool has_outcome = roles.contains("outcome");
  if (options.get_target_column().empty()) throw_refused("--label is required, unless --outcome or --from is given");
  if (has_outcome && !(options.label_column + options.positive_label).empty())
    throw_refused("--outcome excludes --label and --positive");
  if (!has_outcome && roles.contains("costs")) throw_refused("--cost requires --outcome");
  if (options.treatment_column.empty() && (has_outcome || roles.contains("propensity_column")))
    throw_refused("--outcome and --propensity require --treatment");
  const nlohmann::json constraints = options.constraints.build_constraints();
  if (options.treatment_column.empty() && !constraints.is_null())
    throw_refused("--max-share, --max-cost and --max-rate require --treatment");
  if (!options.constraints.max_cost.empty() && !roles.contains("costs")) throw_refused("--max-cost requires --cost");
  if (!options.policy.regrown_nodes.empty()) throw_refused("--regrow requires --from");
  if (options.treatment_column.empty() && !options.control.empty()) throw_refused("--control requires --treatment");
  if (options.treatment_column == options.label_column)
    throw_refused("--label and --treatment must name different columns");
  if (options.treatment_column.empty() && !options.features.strata_column.empty())
    throw_refused("--strata requires --treatment");
  if (!options.features.strata_column.empty() && (options.features.strata_column == options.label_column ||
                                                  options.features.strata_column == options.treatment_column)) {
    throw_refused("--strata must name a column other than those of --label and --treatment");
  }
  if (const std::string& name = options.features.subject_column; !name.empty()) {
    if (options.treatment_column.empty()) throw_refused("--subject requires --treatment");
    if (name == options.get_target_column() || name == options.treatment_column)
      throw_refused("--subject must name a column other than those of --label, --outcome and --treatment");
  }
  nlohmann::json job = {{"input", options.input.build_input()}, {"label", {{"column", options.get_target_column()}}}};
  if (const nlohmann::json types = options.input.build_types(); !types.empty()) job["types"] = types;
  std::ignore = parse_job(job);
  check_output_path(options.output_path, list_input_paths(options.cluster, {}, job.at("input")));
  ClusterClient client(options.cluster);
  const nlohmann::json description = describe_input(client, options, job);
  Draft draft = {{"format", kLatestResultFormat}, {"input", draft_input(job.at("input"), options.output_path)}};
  if (!has_outcome) draft["label"] = draft_label(options, description);
  if (!options.treatment_column.empty()) draft["treatment"] = draft_treatment(options, description);
  draft_roles(options.roles, description, draft);
  draft["tree"] = {{"max_depth", TreeSettings().max_depth},
                   {"min_leaf_rows", TreeSettings().min_leaf_rows},
                   {"runner_up_count", kDraftRunnerUpCount}};
  draft["cutoffs"] = Draft::array();
  for (const std::string& name : {options.constraints.score_column, options.constraints.get_rate_column()}) {
    if (!name.empty()) check_column_exists(description, name);
  }
  if (!constraints.is_null()) draft["constraints"] = constraints;
  draft_features(client, options, job, description, draft);
  if (job.contains("types")) draft_types(job.at("types"), draft);
  nlohmann::json resolved_job = draft;
  resolved_job["input"] = job.at("input");
  if (!roles.empty() || !constraints.is_null()) std::ignore = parse_job(resolved_job);
  const CategoryFindings findings = check_categories(client, resolved_job, !options.has_distinct_spellings);
  if (!findings.text_columns.empty()) {
    fmt::println(stderr, "declared as text, because they hold both fractions and other text: {}",
                 findings.text_columns);
    for (const std::string& name : findings.text_columns) draft["types"][name] = "text";
  }
  for (const auto& [column_name, tokens] : findings.null_tokens) {
    fmt::println(stderr, "column {:?}: {} will be missing; if these are categories, pass --distinct-spellings",
                 column_name, tokens);
    // A column's entry replaces that of "*".
    std::vector<std::string> values = options.features.missing_values;
    values.insert(values.end(), tokens.begin(), tokens.end());
    draft["missing_values"][column_name] = values;
  }
  return draft;
}

void draft_job(const InitOptions& options) {
  if (fs::is_regular_file(options.output_path)) {
    throw_refused("cannot write {}: it exists; remove it or name another file", options.output_path.string());
  }
  check_output_path(options.output_path, list_input_paths(options.cluster));
  const Draft draft = options.policy.source_path.empty() ? draft_from_data(options) : draft_from_policy(options);
  write_output(options.output_path, draft.dump(2) + "\n");
}

}  // namespace

void add_init_command(CommandLine parent) {
  const auto options = std::make_shared<InitOptions>();
  CommandLine command = parent.add_command("init", "Draft a job file from the data, or from a policy",
                                           "init loans/data --label accepted --treatment offer --output job.json\n"
                                           "  exactsplit init --from policy.json --regrow 5 --output steered.json");
  options->input.add_options(command);
  command.add_option("--label", options->label_column, "Column with the binary outcome. Or give --outcome or --from");
  command.add_option("--positive", options->positive_label, "The positive label. Default: 1 or true, else a prompt");
  command.add_option("--treatment", options->treatment_column, "Column with the treatment, if there is one");
  command.add_option("--control", options->control, "The control's value in that column. Default: a prompt");
  options->roles.add_options(command);
  options->constraints.add_options(command);
  command.add_option("--strata", options->features.strata_column,
                     "Column within whose values the treatments were randomized");
  command.add_option("--subject", options->features.subject_column,
                     "Column that identifies a customer with several rows. It widens every variance");
  command.add_repeated_option("--exclude", options->features.excluded_columns, "Column that is no feature. Repeatable");
  command.add_repeated_option(
      "--after", options->features.after_columns,
      "Column that was recorded after the treatment: no feature, and never checked. Repeatable");
  command.add_repeated_option("--categorical", options->features.categorical_columns,
                              "Column that is a categorical feature. Repeatable");
  command.add_repeated_option("--include", options->features.included_columns,
                              "Column that is a feature although it would be skipped, such as age. Repeatable");
  command.add_repeated_option("--missing", options->features.missing_values,
                              "Value that is missing in every feature, such as -999. Repeatable");
  command.add_flag("--independent-rows", options->features.has_independent_rows,
                   "Accept several rows for each identifier. If they are correlated, the tree fits noise");
  command.add_flag("--distinct-spellings", options->has_distinct_spellings,
                   "Accept categories that differ only in case or number notation");
  command.add_option("--from", options->policy.source_path, "Policy or bundle whose job, manifest and tree to keep");
  command.add_repeated_option("--regrow", options->policy.regrown_nodes,
                              "Node of that tree to search again, such as 5 or STRATUM/5. Repeatable");
  command.add_option("--output", options->output_path, "Create this file instead of writing to standard output");
  options->cluster.add_job_options(command);
  command.set_action(draft_job, options);
}

}  // namespace exactsplit
