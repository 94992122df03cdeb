#include "jobs/apply/apply_program.h"

#include <algorithm>
#include <mutex>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/paths/file_uri.h"
#include "jobs/apply/decision_file.h"
#include "jobs/apply/drift_check.h"
#include "jobs/apply/legacy_request.h"
#include "jobs/apply/output_commit.h"
#include "jobs/policy/decision_limits.h"
#include "jobs/policy/decision_monitoring.h"
#include "jobs/policy/row_chunks.h"
#include "model/json_field.h"
#include "model/reader_rules.h"
#include "model/settings_fields.h"
#include "shard/row_classes.h"
#include "step/counter_step.h"
#include "step/range_selection.h"
#include "step/staged_program.h"
#include "store/s3_client.h"

namespace exactsplit {
namespace {

// A failure repeats one pass, and each pass ends with idle threads. A full shard has one part in each of 8 passes.
constexpr size_t kMaxPassCount = kMaxShardRows / kRoutingChunkRows;
constexpr size_t kMinPartsPerThreadAndPass = 8;

struct ApplyParameters {
  Policy policy;
  std::vector<std::string> keys;
  std::string output;
  SpellingVariants spelling_variants;
  DecisionLimits limits;
  bool has_reasons = false;
  bool allows_drift = false;
};

ApplyParameters parse_parameters(const nlohmann::json& document) {
  const JsonField field(document, "parameters");
  field.check_keys(
      {"policy", "keys", "output", "distinct_spellings", "reasons", "max_psi", "allow_drift", "fail_on_violation"});
  const std::optional<JsonField> allow_drift = field.find_member("allow_drift");
  const std::optional<JsonField> reasons = field.find_member("reasons");
  const JsonField keys = field.get_member("keys");
  ApplyParameters parameters{parse_policy(field.get_member("policy").get_json().dump()),
                             parse_distinct_strings(keys, 1),
                             parse_output(field.get_member("output")),
                             parse_spelling_variants(field),
                             parse_decision_limits(document),
                             reasons && reasons->get_boolean(),
                             allow_drift && allow_drift->get_boolean()};
  for (const std::string& name : list_decision_columns(parameters.policy.settings, parameters.has_reasons)) {
    if (std::ranges::count(parameters.keys, name) > 0)
      keys.throw_invalid(quote_text(name) + " is the name of a decision column");
  }
  return parameters;
}

// Releases up to 0.4.1 always wrote parts of this size.
uint64_t compute_max_part_row_count(const ClusterShape& cluster) {
  return std::min(kRoutingChunkRows, cluster.shard_rows);
}

// Until parts have their maximum size, a row has the same memory at every limit. So keys that fit one limit fit a
// higher one.
uint64_t compute_part_row_count(const ClusterShape& cluster) {
  constexpr uint64_t kBytesPerRow = 320;
  return std::clamp<uint64_t>(compute_max_decision_file_memory(cluster) / kBytesPerRow, 1,
                              compute_max_part_row_count(cluster));
}

// Returns the rows of each output file, which are the same in all epochs. Workers hold different local:// files, so a
// part does not span those.
std::vector<RowRange> list_parts(const JobContext& context, uint64_t part_row_count) {
  const Dataset& dataset = *context.dataset;
  const RowRange all_rows{0, dataset.get_row_count()};
  const bool has_local_files = std::ranges::any_of(dataset.list_files(all_rows), is_local_uri);
  return split_into_chunks(has_local_files ? dataset.list_file_rows() : std::vector{all_rows}, part_row_count);
}

// The shard that has a part's first row writes the whole part.
class ApplyProgram final : public StagedProgram {
 public:
  explicit ApplyProgram(const JobContext& context)
      : context_(context),
        parameters_(parse_parameters(context.parameters)),
        router_(parameters_.policy, parameters_.spelling_variants, *context.store),
        output_(context.dataset->get_storage(), parameters_.output,
                {context.job_id, context.record_checksum, context.dataset->get_inventory_digest(),
                 compute_part_row_count(context.cluster)},
                context.output_volume),
        commit_(*context.store, context.dataset->get_storage(), context.job_id, context.record_checksum,
                parameters_.output,
                [this](const std::string& request_digest, const Bytes& /*summary*/) {
                  return compute_legacy_request_digests(context_.dataset->get_inventory_digest(),
                                                        context_.job->settings, context_.parameters)
                      .contains(request_digest);
                }),
        columns_{.has_reasons = parameters_.has_reasons} {
    add_stage([this] { return create_schema_step(context_); },
              [this](const ResultEntries& decision) { select_key_types(read_schema_decision(decision)); });
    add_stage([this] { return create_claim_step(); },
              [this](const ResultEntries& decision) { select_parts(CounterStep::read_decision(decision).at(0)); });
    add_repeated_stage([this] { return pass_index_ < pass_count_ ? create_write_step(pass_index_) : nullptr; },
                       [this](const ResultEntries& decision) { finish_pass(CounterStep::read_decision(decision)); });
    add_stage([this] { return create_commit_step(); }, [](const ResultEntries&) {});
  }

  JobOutput build_output() override { return create_apply_output(build_summary()); }

 private:
  // Returns the content of _SUCCESS. Throws kRefused if the decisions exceed a limit.
  [[nodiscard]] Bytes build_summary() const {
    const DecisionCounts counts = get_decision_counts();
    const uint64_t row_count = count_rows(counts.total);
    if (row_count + filtered_row_count_ != context_.dataset->get_row_count()) {
      throw_internal("cannot complete the output: row_count={} and filtered_row_count={}, expected a sum of {}",
                     row_count, filtered_row_count_, context_.dataset->get_row_count());
    }
    nlohmann::json summary = {{"format", 1},
                              {"inventory", context_.dataset->get_inventory_digest()},
                              {"row_count", row_count},
                              {"filtered_row_count", filtered_row_count_ + context_.dataset->get_pruned_row_count()},
                              {"file_count", parts_.size()},
                              {"policy", compute_sha256(encode_policy(parameters_.policy))}};
    summary.update(monitor_decisions(parameters_.policy, router_, counts));
    const AllocationCounts allocation_counts = get_allocation_counts();
    if (parameters_.policy.allocation) {
      monitor_thresholds(parameters_.policy, allocation_counts, summary);
      monitor_limits(parameters_.policy, allocation_counts, summary);
    }
    parameters_.limits.check_summary(summary);
    if (!parameters_.allows_drift) {
      check_category_matches(parameters_.policy, counts, category_match_counts_);
      if (!parameters_.limits.max_psi) check_severe_drift(parameters_.policy, router_, counts, allocation_counts);
    }
    return summary.dump() + "\n";
  }

  void select_parts(uint64_t part_row_count) {
    if (part_row_count == 0) part_row_count = compute_max_part_row_count(context_.cluster);
    output_.set_part_row_count(part_row_count);
    parts_ = list_parts(context_, part_row_count);
    const size_t thread_count = size_t{context_.cluster.worker_count} * context_.cluster.thread_count;
    pass_count_ = std::clamp<size_t>(parts_.size() / thread_count / kMinPartsPerThreadAndPass, 1, kMaxPassCount);
  }

  void finish_pass(std::span<const uint64_t> counters) {
    accumulate_counts(counters.first(get_decision_counter_count()), row_counts_);
    accumulate_counts(counters.subspan(get_decision_counter_count(), parameters_.policy.nodes.size()),
                      category_match_counts_);
    filtered_row_count_ += counters.back();
    ++pass_index_;
  }

  [[nodiscard]] size_t get_decision_counter_count() const {
    return parameters_.policy.nodes.size() + parameters_.policy.cutoffs.size() + get_allocation_counter_count();
  }

  [[nodiscard]] size_t get_allocation_counter_count() const {
    return parameters_.policy.allocation ? parameters_.policy.nodes.size() : 0;
  }

  [[nodiscard]] AllocationCounts get_allocation_counts() const {
    AllocationCounts counts;
    for (const uint64_t selected_count : std::span(row_counts_).last(get_allocation_counter_count()))
      counts.push_back({selected_count, row_counts_[counts.size()] - selected_count});
    return counts;
  }

  [[nodiscard]] DecisionCounts get_decision_counts() const {
    std::vector<ClassCounts> leaves;
    std::vector<ClassCounts> selections;
    for (const uint64_t count : std::span(row_counts_).first(row_counts_.size() - get_allocation_counter_count())) {
      (leaves.size() < parameters_.policy.nodes.size() ? leaves : selections).push_back({count});
    }
    return {parameters_.policy, router_, std::move(leaves), std::move(selections)};
  }

  void select_key_types(InputSchema schema) {
    const size_t file_count = context_.dataset->list_file_rows().size();
    for (const std::string& name : parameters_.keys) {
      const SchemaColumn& column = schema[name];
      // The read refuses a file with counted rows that lacks it.
      const bool may_be_absent =
          reader_rules::kUncountedAbsentColumns.applies_to(context_.dataset->get_reader_version()) &&
          !context_.job->settings.filter.empty();
      if (may_be_absent ? column.file_count == 0 : column.file_count != file_count) {
        throw_refused(
            "cannot copy key column {}: it is missing or duplicated in {} of {} files; input.optional_columns allows "
            "files to lack it",
            quote_text(name), file_count - column.file_count, file_count);
      }
      columns_.keys.emplace_back(name, column);
    }
  }

  [[nodiscard]] std::vector<std::string> list_read_columns() const {
    std::vector<std::string> names = parameters_.keys;
    for (const FilterCondition& condition : context_.job->settings.filter) names.push_back(condition.column);
    std::ranges::move(router_.list_read_columns(), std::back_inserter(names));
    return names;
  }

  [[nodiscard]] DecisionFile encode_rows(RowRange rows) const {
    return encode_decision_file(context_, parameters_.policy, router_, columns_, rows);
  }

  std::unique_ptr<Step> create_claim_step() {
    return std::make_unique<CounterStep>("claim", ProgressRange{}, [this](RowRange shard) -> Counters {
      if (shard.begin != 0) return {0};
      const RowRange first_row{0, 1};
      const PlannedReads reads = context_.dataset->prefetch_chunks(list_read_columns(), {&first_row, 1});
      std::ignore = encode_rows(first_row);  // Refuses input without the policy's columns before anything is written.
      commit_.check_undecided();
      commit_.block_earlier_releases();
      return {commit_.claim_output(output_)};
    });
  }

  // The commit is a task, so that another worker gets it if this one cannot write to the output.
  std::unique_ptr<Step> create_commit_step() {
    return std::make_unique<CounterStep>("commit", ProgressRange{1, 1}, [this](RowRange shard) -> Counters {
      if (shard.begin == 0) commit_.commit_output(output_, build_summary());
      return {0};
    });
  }

  std::unique_ptr<Step> create_write_step(size_t pass_index) {
    const double pass_fraction = 1.0 / pass_count_;
    return std::make_unique<CounterStep>("apply",
                                         ProgressRange{pass_index * pass_fraction, (pass_index + 1) * pass_fraction},
                                         [this, pass_index](RowRange shard) { return write_parts(pass_index, shard); });
  }

  // Returns the sums of DecisionFile::row_counts and category_match_counts, and then the number of filtered rows.
  [[nodiscard]] Counters write_parts(size_t pass_index, RowRange shard) const {
    std::vector<size_t> part_indices;
    std::vector<RowRange> part_rows;
    for (const RowRange& part : select_ranges_beginning_in(parts_, shard)) {
      const size_t part_index = &part - parts_.data();
      if (part_index % pass_count_ != pass_index) continue;
      part_indices.push_back(part_index);
      part_rows.push_back(part);
    }
    const PlannedReads reads = context_.dataset->prefetch_chunks(list_read_columns(), part_rows);
    const size_t node_count = parameters_.policy.nodes.size();
    std::mutex mutex;
    Counters sums(get_decision_counter_count() + node_count + 1);
    context_.task_runner->run_parallel(part_indices.size(), [&](size_t index) {
      const RowRange rows = part_rows[index];
      DecisionFile file = encode_rows(rows);
      output_.write_part(part_indices[index], std::move(file.bytes));
      std::ranges::copy(file.category_match_counts, std::back_inserter(file.row_counts));
      file.row_counts.push_back(rows.size() - count_rows(std::span(file.row_counts).first(node_count)));
      const std::lock_guard lock(mutex);
      accumulate_counts(file.row_counts, sums);
    });
    return sums;
  }

  JobContext context_;
  ApplyParameters parameters_;
  PolicyRouter router_;
  OutputDirectory output_;
  OutputCommit commit_;
  std::vector<RowRange> parts_;
  DecisionColumns columns_;
  size_t pass_count_ = 0;
  size_t pass_index_ = 0;
  Counters row_counts_;  // As in DecisionFile.
  Counters category_match_counts_;
  uint64_t filtered_row_count_ = 0;
};

}  // namespace

JobOutput create_apply_output(const Bytes& summary) {
  const auto document = nlohmann::json::parse(summary);
  JobOutput output{.result = summary};
  for (const char* key : {"row_count", "filtered_row_count", "file_count", "policy"})
    output.details[key] = document.at(key);
  return output;
}

std::string parse_output(const JsonField& field) {
  const std::string& output = field.get_string();
  if (output.starts_with(kS3Scheme)) {
    parse_s3_uri(output);
  } else if (!output.starts_with('/') || output.find('\0') != std::string::npos) {
    field.throw_unexpected("an absolute path or an s3:// URI");
  }
  return output;
}

void validate_apply_request(const nlohmann::json& parameters, const Job& /*job*/) { parse_parameters(parameters); }

std::unique_ptr<JobProgram> create_apply_program(const JobContext& context) {
  return std::make_unique<ApplyProgram>(context);
}

}  // namespace exactsplit
