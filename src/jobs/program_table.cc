#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "common/canonical_json.h"
#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "jobs/apply/apply_program.h"
#include "jobs/checks/evaluation_balance.h"
#include "jobs/diff/diff_program.h"
#include "jobs/evaluate/evaluate_program.h"
#include "jobs/freeze/freeze_program.h"
#include "jobs/inspect/describe_program.h"
#include "jobs/inspect/profile_program.h"
#include "jobs/memory/memory_demand.h"
#include "jobs/prepare/prepare_program.h"
#include "jobs/train/train_program.h"
#include "model/cell_rules.h"
#include "model/job.h"
#include "model/json_field.h"
#include "model/manifest.h"
#include "model/text.h"
#include "step/job_context.h"
#include "step/program_traits.h"

namespace exactsplit {
namespace {

struct ProgramKind {
  std::string_view name;
  void (*validate)(const nlohmann::json& parameters, const Job& job);
  std::unique_ptr<JobProgram> (*create)(const JobContext& context);
  ProgramTraits traits;
};

void validate_freeze_request(const nlohmann::json& parameters, const Job& job) {
  if (!parameters.is_null()) JsonField(parameters, "parameters").check_keys({});
  if (job.manifest) throw_refused("cannot freeze a manifest: the job already cites one; remove $.manifest");
}

std::unique_ptr<JobProgram> create_freeze_program(const JobContext& context) {
  return std::make_unique<FreezeProgram>(context, 1, nullptr);
}

// An evaluation has several estimates for each pair of counts in the policy.
constexpr uint64_t kEvaluationCopyCount = 12;

bool uses_no_filtered_rows(const nlohmann::json& /*parameters*/, const Job& /*job*/) { return false; }

const nlohmann::json* find_policy(const nlohmann::json& parameters) {
  return parameters.contains("policy") ? &parameters.at("policy") : nullptr;
}

bool may_diff_link_training_rows(const nlohmann::json& parameters, const Job& job) {
  return parameters.contains("value") && parameters.at("value") == true && may_link_training_rows(parameters, job);
}

constexpr std::array kProgramKinds = {
    ProgramKind{"train",
                validate_train_request,
                create_train_program,
                {.freezes_columns = true,
                 .grows_policy = true,
                 .accepts_sums = true,
                 .uses_filtered_rows = uses_no_filtered_rows}},
    ProgramKind{"freeze",
                validate_freeze_request,
                create_freeze_program,
                {.freezes_columns = true,
                 .counts_histograms = false,
                 .accepts_sums = true,
                 .uses_filtered_rows = uses_no_filtered_rows}},
    ProgramKind{"prepare",
                validate_prepare_request,
                create_prepare_program,
                {.freezes_columns = true,
                 .counts_histograms = false,
                 .moves_blocks = true,
                 .accepts_sums = true,
                 .uses_filtered_rows = uses_no_filtered_rows}},
    ProgramKind{"describe", validate_describe_request, create_describe_program},
    ProgramKind{"profile", validate_profile_request, create_profile_program, {.accepts_sums = true}},
    ProgramKind{"evaluate",
                validate_evaluate_request,
                create_evaluate_program,
                {.parameter_copy_count = kEvaluationCopyCount,
                 .uses_filtered_rows = may_link_training_rows,
                 .find_row_policy = find_policy}},
    ProgramKind{"apply",
                validate_apply_request,
                create_apply_program,
                {.writes_output = true, .uses_filtered_rows = uses_no_filtered_rows, .find_row_policy = find_policy}},
    ProgramKind{"diff",
                validate_diff_request,
                create_diff_program,
                {.uses_filtered_rows = may_diff_link_training_rows, .find_row_policy = find_diff_row_policy}},
};

const ProgramKind& get_program_kind(const std::string& name) {
  const auto* kind = std::ranges::find(kProgramKinds, name, &ProgramKind::name);
  if (kind == kProgramKinds.end()) {
    throw_refused("unknown job kind {}; expected one of {}", quote_text(name),
                  kProgramKinds | std::views::transform(&ProgramKind::name));
  }
  return *kind;
}

// Returns the category of a cell with the text `category`, or nothing if its type does not allow it.
std::optional<std::string> read_category(const std::string& category, const CellRules& rules) {
  if (rules.type.kind == TypeKind::kNumber) {
    const double number = parse_number(category).value_or(NAN);
    return std::isnan(number) ? std::nullopt : std::optional(format_number(number));
  }
  if (rules.type.kind != TypeKind::kDate) return rules.normalize_category(category);
  const std::optional<Timestamp> time = parse_timestamp(category);
  return time ? std::optional(format_timestamp(*time)) : std::nullopt;
}

// No cell would match a category that was frozen under other rules, such as the "36.0" of format 1.
void check_categories_are_readable(const ManifestColumn& column, const Settings& settings) {
  const CellRules rules = create_cell_rules(settings, column.name);
  for (const std::string& category : column.categories) {
    const std::optional<std::string> text = read_category(category, rules);
    if (text && (text == category || std::ranges::binary_search(column.categories, *text))) continue;
    if (rules.type.kind != TypeKind::kUndeclared) {
      throw_refused(
          "invalid job at $.manifest: its column {} has the category {}, which no cell of the type {} has; freeze the "
          "manifest with the job's $.types",
          quote_text(column.name), quote_text(category), convert_type_to_json(rules.type).dump());
    }
    throw_refused(
        "invalid job at $.manifest: its column {} has the category {}, but format 2 reads such cells as {}; freeze "
        "the manifest again, declare the column as \"text\" in $.types, or set $.format to 1",
        quote_text(column.name), quote_text(category), quote_text(text.value_or("")));
  }
}

void check_numeric_types(const Job& job) {
  for (const JobColumn& column : job.columns) {
    const ColumnType& type = job.settings.get_type(column.name);
    if (column.kind == ColumnKind::kCategorical || type.kind == TypeKind::kUndeclared || type.kind == TypeKind::kNumber)
      continue;
    throw_refused(
        R"(invalid job at {}: expected "number" for a score, or for a feature that is not in $.categorical, found {})",
        append_json_key("$.types", column.name), convert_type_to_json(type).dump());
  }
}

// Other kinds may check or group by any column.
void check_types_are_used(const Settings& settings) {
  for (const auto& [column, type] : settings.types) {
    if (settings.reads_column(column)) continue;
    throw_refused(
        "invalid job at {}: unknown key; expected a feature, score, strata, subject, checked or filter column",
        append_json_key("$.types", column));
  }
}

}  // namespace

const ProgramTraits& get_program_traits(std::string_view kind) {
  static constexpr ProgramTraits kDefaultTraits;
  const auto* entry = std::ranges::find(kProgramKinds, kind, &ProgramKind::name);
  return entry == kProgramKinds.end() ? kDefaultTraits : entry->traits;
}

void validate_request(const std::string& kind, const nlohmann::json& parameters, const Job& job,
                      const Manifest* manifest) {
  if (job.settings.sums && !get_program_traits(kind).accepts_sums)
    throw_refused("invalid job: the kind {} takes no outcome, weight_column or propensity_column", quote_text(kind));
  get_program_kind(kind).validate(parameters, job);
  if (get_program_traits(kind).freezes_columns) check_numeric_types(job);
  if (get_program_traits(kind).grows_policy) check_types_are_used(job.settings);
  if (manifest == nullptr) return;
  for (const ManifestColumn* column : manifest->select_columns(job.columns))
    check_categories_are_readable(*column, job.settings);
}

std::unique_ptr<JobProgram> create_program(const JobContext& context) {
  reserve_job_memory(context, create_initial_demand(context.kind, *context.job));
  validate_request(context.kind, context.parameters, *context.job, /*manifest=*/nullptr);
  return get_program_kind(context.kind).create(context);
}

}  // namespace exactsplit
