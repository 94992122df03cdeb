#include "jobs/inspect/describe_program.h"

#include "input/dataset.h"
#include "jobs/inspect/schema_step.h"
#include "jobs/validation/validation_step.h"
#include "model/job.h"
#include "model/json_field.h"
#include "shard/class_summary.h"
#include "step/staged_program.h"
#include "step/summary_step.h"

namespace exactsplit {
namespace {

std::optional<std::string> parse_treatment_column(const nlohmann::json& parameters) {
  const JsonField field(parameters, "parameters");
  field.check_keys({"treatment_column"});
  const auto column = field.find_member("treatment_column");
  return column ? std::optional(column->get_string()) : std::nullopt;
}

// Returns `context` with declared values that no cell has, so that the validation step lists every value as unknown.
JobContext remove_declared_values(JobContext context) {
  const std::string untrimmed_text = " ";
  Job job = *context.job;
  job.settings.label.values = {untrimmed_text, untrimmed_text};
  job.settings.treatment = {};
  if (const auto column = parse_treatment_column(context.parameters))
    job.settings.treatment = {column, {untrimmed_text}};
  context.job = std::make_shared<const Job>(std::move(job));
  return context;
}

nlohmann::json list_values(const UnknownValues& values) {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [value, occurrences] : values.get_values()) {
    list.push_back({{"value", value}, {"row_count", occurrences.row_count}});
  }
  return list;
}

class DescribeProgram final : public StagedProgram {
 public:
  explicit DescribeProgram(const JobContext& context)
      : context_(remove_declared_values(context)), summary_(context_.job->settings.get_class_count()) {
    add_stage([this] { return create_schema_step(context_); },
              [this](const ResultEntries& decision) { schema_ = read_schema_decision(decision); });
    add_stage([this] { return create_validation_step(context_, 1); },
              [this](const ResultEntries& decision) { summary_.add_encoded_summary(SummaryStep::get_sum(decision)); });
  }

  JobOutput build_output() override {
    const nlohmann::json details = {{"row_count", summary_.invalid_row_count},
                                    {"filtered_row_count", summary_.filtered_row_count}};
    nlohmann::json result = {{"format", 1},
                             {"file_count", context_.dataset->list_file_rows().size()},
                             {"labels", list_values(summary_.unknown_labels)},
                             {"treatments", list_values(summary_.unknown_treatments)}};
    result.update(details);
    for (const auto& [name, column] : schema_) {
      const bool has_leading_zeros = column.has_type(ValueType::kZeroPaddedText);
      const char* supported_type = column.has_type(ValueType::kText) || has_leading_zeros ? "text" : "number";
      const bool is_unsupported = column.has_type(ValueType::kUnsupported) || column.has_temporal_type();
      result["columns"].push_back({{"name", name},
                                   {"type", is_unsupported ? "unsupported" : supported_type},
                                   {"has_dates", column.has_temporal_type() && column.has_cell_keys()},
                                   {"has_leading_zeros", has_leading_zeros},
                                   {"file_count", column.file_count}});
    }
    return {result.dump() + "\n", details};
  }

 private:
  JobContext context_;
  ClassSummary summary_;
  InputSchema schema_;
};

}  // namespace

void validate_describe_request(const nlohmann::json& parameters, const Job& /*job*/) {
  parse_treatment_column(parameters);
}

std::unique_ptr<JobProgram> create_describe_program(const JobContext& context) {
  return std::make_unique<DescribeProgram>(context);
}

}  // namespace exactsplit
