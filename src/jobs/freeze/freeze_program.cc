#include "jobs/freeze/freeze_program.h"

#include "input/dataset.h"
#include "jobs/memory/memory_demand.h"
#include "jobs/validation/subject_step.h"
#include "model/category_spelling.h"
#include "model/job.h"
#include "model/manifest_encoding.h"
#include "model/reader_rules.h"
#include "store/concurrent_calls.h"
#include "store/content_object.h"

namespace exactsplit {
namespace {

constexpr double kValidationProgress = 0.01;

}  // namespace

FreezeProgram::FreezeProgram(JobContext context, double progress_end, FrozenColumnCallback on_frozen_column)
    : context_(std::move(context)) {
  add_stage([this] { return create_validation_step(context_, kValidationProgress); },
            [this](const ResultEntries& decision) {
              totals_ = read_validation_decision(context_, decision);
              check_treatment_rows(context_.job->settings, totals_.class_counts);
              stratum_counts_ = {{std::nullopt, totals_.class_counts}};
            });
  add_stage([this] { return create_strata_step(context_, kValidationProgress); },
            [this](const ResultEntries& decision) {
              stratum_counts_ = read_strata_decision(context_.job->settings, decision);
            });
  if (context_.job->settings.treatment.subject_column && context_.traits.grows_policy) add_subject_stage();
  if (context_.traits.grows_policy) {
    add_repeated_stage(
        [this] {
          if (!checked_columns_) checked_columns_.emplace(context_, stratum_counts_);
          return checked_columns_->create_step(kValidationProgress);
        },
        [this](const ResultEntries& decision) { checked_columns_->apply_decision(decision); });
  }
  if (context_.job->manifest) {
    add_stage([this] { return load_cited_manifest(); }, {});
    return;
  }
  freezer_.emplace(context_, std::move(on_frozen_column));
  add_stage([this] { return create_lookup_step(); },
            [this](const ResultEntries& decision) {
              if (std::optional<Manifest> manifest = frozen_columns_->read_decision(decision))
                manifest_ = std::make_shared<const Manifest>(*std::move(manifest));
            });
  add_repeated_stage([this, progress_end] { return create_freeze_step(progress_end); },
                     [this](const ResultEntries& decision) { freezer_->apply_decision(decision); });
}

// The job keeps its address, because other threads read it. Only later steps read its design effect.
void FreezeProgram::add_subject_stage() {
  const auto job = std::make_shared<Job>(*context_.job);
  context_.job = job;
  add_stage([this] { return create_subject_step(context_, kValidationProgress); },
            [this, job](const ResultEntries& decision) {
              job->settings.treatment.design_effect = read_subject_decision(context_, decision);
            });
}

// Format 1 tells 4 from 4.0, and so all other spellings.
void FreezeProgram::check_undeclared_categories() const {
  const Settings& settings = context_.job->settings;
  if (!context_.traits.grows_policy || settings.format < 2 ||
      !reader_rules::kDeclaredTypes.applies_to(context_.dataset->get_reader_version()))
    return;
  const auto check_column = [&](const std::string& name, std::span<const std::string> categories) {
    if (settings.get_type(name).kind == TypeKind::kUndeclared) check_unambiguous_categories(name, categories);
  };
  for (const ManifestColumn* column : manifest_->select_columns(context_.job->columns))
    check_column(column->name, column->categories);
  if (!settings.treatment.strata) return;
  std::vector<std::string> strata;
  for (const auto& [stratum, counts] : stratum_counts_) strata.push_back(stratum.value_or(""));
  check_column(*settings.treatment.strata, strata);
}

std::unique_ptr<Step> FreezeProgram::load_cited_manifest() {
  manifest_ = context_.load_manifest();
  validate_request(context_.kind, context_.parameters, *context_.job, manifest_.get());
  check_undeclared_categories();
  reserve_tree_memory(context_, *manifest_, /*node_count=*/0);
  return nullptr;
}

// Only a search looks for earlier edges. The other kinds exist to read the input.
std::unique_ptr<Step> FreezeProgram::create_lookup_step() {
  if (!FrozenColumns::is_worthwhile(context_)) return nullptr;
  frozen_columns_.emplace(context_);
  return context_.traits.grows_policy ? frozen_columns_->create_lookup_step(kValidationProgress) : nullptr;
}

std::unique_ptr<Step> FreezeProgram::create_freeze_step(double progress_end) {
  if (!manifest_) {
    if (frozen_columns_) frozen_columns_->renew_claim();
    if (std::unique_ptr<Step> step = freezer_->create_step(kValidationProgress, progress_end)) return step;
    manifest_ = std::make_shared<const Manifest>(freezer_->take_manifest());
    if (frozen_columns_) frozen_columns_->insert_manifest(*manifest_);
  }
  frozen_columns_.reset();
  freezer_.reset();
  check_undeclared_categories();
  reserve_tree_memory(context_, *manifest_, /*node_count=*/0);
  return nullptr;
}

JobOutput FreezeProgram::build_output() {
  const std::string digest = manifest_->compute_digest();
  // Also a cited manifest, which the store may have lost or corrupted since a worker cached it.
  const std::string key = get_manifest_key(digest);
  const auto is_expected = [this](ByteView bytes) { return is_encoding_of(bytes, *manifest_); };
  JobOutput output{
      digest + "\n",
      {{"row_count", totals_.row_count}, {"filtered_row_count", totals_.filtered_row_count}, {"manifest", digest}}};
  Store& store = *context_.store;
  if (context_.job->manifest && has_content(store, key, is_expected)) return output;
  const Bytes bytes = encode_manifest(*manifest_);
  run_concurrently([&] { put_content_without_barrier(store, key, bytes); },
                   [&] { output.is_manifest_retained = try_retain_small_content(store, key, bytes); });
  return output;
}

}  // namespace exactsplit
