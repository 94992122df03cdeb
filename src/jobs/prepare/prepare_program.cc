#include "jobs/prepare/prepare_program.h"

#include <nlohmann/json.hpp>

#include "blocks/archive_records.h"
#include "input/dataset.h"
#include "jobs/apply/apply_program.h"
#include "jobs/apply/output_directory.h"
#include "jobs/freeze/freeze_program.h"
#include "jobs/prepare/prepare_step.h"
#include "model/job.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

constexpr double kCitedManifestProgress = 0.01;
constexpr double kFrozenManifestProgress = 0.8;
constexpr double kSecondCopyProgress = 0.95;

struct PrepareParameters {
  std::string output;  // May be empty.
  // Idle members take over the last tiles of a step, and copying all would double the time of a preparation.
  uint64_t second_copy_percent = 20;
};

PrepareParameters parse_parameters(const nlohmann::json& parameters) {
  PrepareParameters parsed;
  if (parameters.is_null()) return parsed;
  const JsonField field(parameters, "parameters");
  field.check_keys({"output", "row_group_width", "second_copy_percent"});
  if (const std::optional<JsonField> output = field.find_member("output")) parsed.output = parse_output(*output);
  if (const std::optional<JsonField> percent = field.find_member("second_copy_percent"))
    parsed.second_copy_percent = percent->get_integer(0, 100);
  return parsed;
}

class PrepareProgram final : public StagedProgram {
 public:
  explicit PrepareProgram(const JobContext& context)
      : manifest_progress_(context.job->manifest ? kCitedManifestProgress : kFrozenManifestProgress),
        freezing_(context, manifest_progress_, [this](auto&&... arguments) { source_.insert_column(arguments...); }),
        context_(freezing_.get_context()),
        source_(context_) {
    if (const std::string output = parse_parameters(context.parameters).output; !output.empty())
      OutputDirectory(context.dataset->get_storage(), output, {}, context.output_volume).create_shared_directory();
    add_repeated_stage([this] { return freezing_.create_step(); },
                       [this](const ResultEntries& decision) { freezing_.apply_decision(decision); });
    add_stage([this] { return create_block_step(); },
              [this](const ResultEntries& decision) { totals_ = read_prepare_decision(decision); });
    add_stage([this] { return create_copy_step(); }, [](const ResultEntries& /*decision*/) {});
  }

  JobOutput build_output() override {
    JobOutput output = freezing_.build_output();
    const std::string manifest = output.details.at("manifest");
    const uint64_t size_bytes = totals_.stored_bytes + totals_.unstored_bytes;
    if (!archive_uri_.empty()) {
      put_archive_record(*context_.store,
                         {manifest, create_input_label(context_.job->input.paths), archive_uri_, size_bytes});
    }
    const nlohmann::json summary{{"manifest", manifest},
                                 {"row_count", context_.dataset->get_row_count()},
                                 {"column_count", context_.job->columns.size()},
                                 {"size_bytes", size_bytes},
                                 {"new_bytes", totals_.new_bytes},
                                 {"unstored_bytes", totals_.unstored_bytes},
                                 {"output", archive_uri_.empty() ? nlohmann::json() : nlohmann::json(archive_uri_)},
                                 {"uploaded_bytes", totals_.uploaded_bytes}};
    output.result = summary.dump() + "\n";
    return output;
  }

 private:
  std::unique_ptr<Step> create_block_step() {
    if (context_.job->columns.empty()) return nullptr;
    const Manifest& manifest = freezing_.get_manifest();
    if (const std::string output = parse_parameters(context_.parameters).output; !output.empty())
      archive_uri_ =
          get_archive_uri(output, context_.job->manifest ? *context_.job->manifest : manifest.compute_digest());
    std::vector<std::string> stratum_texts;
    for (const auto& [text, counts] : freezing_.get_stratum_counts()) {
      if (text) stratum_texts.push_back(*text);
    }
    source_.set_stratum_texts(std::move(stratum_texts));
    return create_prepare_step(source_, manifest.select_columns(context_.job->columns), archive_uri_,
                               {manifest_progress_, kSecondCopyProgress});
  }

  std::unique_ptr<Step> create_copy_step() {
    if (context_.job->columns.empty()) return nullptr;
    const double fraction = static_cast<double>(parse_parameters(context_.parameters).second_copy_percent) / 100;
    return create_second_copy_step(source_, freezing_.get_manifest().select_columns(context_.job->columns), fraction,
                                   {kSecondCopyProgress, 1});
  }

  const double manifest_progress_;
  FreezeProgram freezing_;
  const JobContext& context_;
  BinSource source_;
  std::string archive_uri_;
  PreparedTotals totals_;
};

}  // namespace

void validate_prepare_request(const nlohmann::json& parameters, const Job& /*job*/) { parse_parameters(parameters); }

std::unique_ptr<JobProgram> create_prepare_program(const JobContext& context) {
  return std::make_unique<PrepareProgram>(context);
}

}  // namespace exactsplit
