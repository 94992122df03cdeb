#include "jobs/diff/diff_program.h"

#include <bit>
#include <set>

#include "common/hash.h"
#include "jobs/diff/moment_difference.h"
#include "jobs/diff/policy_alignment.h"
#include "jobs/diff/value_difference.h"
#include "jobs/evaluate/labeled_program.h"
#include "jobs/evaluate/moment_evaluation.h"
#include "jobs/evaluate/policy_counter.h"
#include "jobs/evaluate/variance_factors.h"
#include "jobs/policy/row_chunks.h"
#include "jobs/validation/subject_step.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxCounterCount = uint64_t{1} << 22;

// The counters begin with these two. A matrix of old by new decision follows for the tree, and for each cutoff.
// With "value", those of ValueDifference or MomentDifference follow for the same decisions, and then those of each
// policy: of its PolicyCounter, and with sums its moments.
constexpr size_t kRowCountIndex = 0;
constexpr size_t kChangedRowCountIndex = 1;
constexpr size_t kFirstMatrixIndex = 2;

constexpr uint8_t kFirstTreatmentDecision = 2;

struct DiffParameters {
  Policy old_policy;
  Policy new_policy;
  SpellingVariants spelling_variants;
  bool has_value = false;  // If so, the policies are aligned.
  bool checks_balance = true;
  Settings row_settings;  // Only with has_value: those of the base policy, with the roles of the rows.
  Json digests;
  std::set<std::string> cutoff_names;  // Of both policies.
  // A decision is an index in this array: false and true for a cutoff, and then the treatments of both policies.
  Json decisions = {false, true};

  [[nodiscard]] size_t get_matrix_offset(size_t matrix_index) const {
    return kFirstMatrixIndex + matrix_index * decisions.size() * decisions.size();
  }
  // Returns the policy whose strata group the rows: the new one, unless only the old one has strata.
  [[nodiscard]] const Policy& get_base_policy() const {
    return old_policy.settings.treatment.strata && !new_policy.settings.treatment.strata ? old_policy : new_policy;
  }
  [[nodiscard]] size_t count_difference_counters() const {
    return row_settings.sums ? MomentDifference(get_base_policy(), row_settings).get_counter_count()
                             : ValueDifference(get_base_policy(), row_settings).get_counter_count();
  }
  [[nodiscard]] size_t count_moments(const Policy& policy) const {
    return row_settings.sums ? count_policy_moment_counters(policy) : 0;
  }
  // Returns whether a policy has the cutoff with an objective other than `uplift`, so that it assigns no treatments.
  [[nodiscard]] bool has_other_objective(const std::string& name) const {
    const auto matches = [&](const CutoffSettings& cutoff) {
      return cutoff.name == name && cutoff.objective != Objective::kUplift;
    };
    return std::ranges::any_of(old_policy.settings.cutoffs, matches) ||
           std::ranges::any_of(new_policy.settings.cutoffs, matches);
  }
  [[nodiscard]] size_t find_decision(const Json& decision) const {
    return std::find(decisions.begin(), decisions.end(), decision) - decisions.begin();
  }
};

DiffParameters parse_parameters(const Json& document) {
  const JsonField field(document, "parameters");
  field.check_keys({"old_policy", "policy", "distinct_spellings", "value", "check_balance", "independent_rows",
                    "excluded_columns", "outcome", "costs", "weight_column", "propensity_column", "subject_column"});
  DiffParameters parameters{parse_policy(field.get_member("old_policy").get_json().dump()),
                            parse_policy(field.get_member("policy").get_json().dump()), parse_spelling_variants(field)};
  if (const auto member = field.find_member("value")) parameters.has_value = member->get_boolean();
  parameters.checks_balance = parse_balance_options(field).checks_balance;
  parameters.digests = {{"old_policy", compute_sha256(encode_policy(parameters.old_policy))},
                        {"policy", compute_sha256(encode_policy(parameters.new_policy))}};
  if (parameters.has_value)
    parameters.row_settings = align_policies(parameters.old_policy, parameters.new_policy, field);
  for (const Policy* policy : {&parameters.old_policy, &parameters.new_policy}) {
    for (const CutoffSettings& cutoff : policy->settings.cutoffs) parameters.cutoff_names.insert(cutoff.name);
    for (const std::string& name : policy->settings.treatment.values) {
      if (parameters.find_decision(name) == parameters.decisions.size()) parameters.decisions.push_back(name);
    }
  }
  const size_t matrix_count = 1 + parameters.cutoff_names.size();
  uint64_t counter_count = parameters.get_matrix_offset(matrix_count);
  if (parameters.has_value) {
    counter_count += matrix_count * parameters.count_difference_counters() +
                     PolicyCounter::compute_max_counter_count(parameters.old_policy, 1) +
                     PolicyCounter::compute_max_counter_count(parameters.new_policy, 1) +
                     parameters.count_moments(parameters.old_policy) + parameters.count_moments(parameters.new_policy);
  }
  if (counter_count > kMaxCounterCount) {
    throw_refused("cannot compare the policies: their cutoffs and treatments need {} counters, expected at most {}",
                  counter_count, kMaxCounterCount);
  }
  return parameters;
}

// Makes the decisions of one of the two policies, reading cells by its own rules. Thread-safe.
class PolicyDecider {
 public:
  PolicyDecider(const Policy& policy, const DiffParameters& parameters, const JobContext& context)
      : settings_(policy.settings),
        dataset_(*context.dataset, add_job_types(policy.settings, context.job->settings)),
        counter_(policy, parameters.spelling_variants, *context.store, {}),
        router_(counter_.get_router()) {
    const std::vector<std::string>& names = settings_.treatment.values;
    for (const std::string& name : names) treatment_decisions_.push_back(parameters.find_decision(name));
    for (const PolicyCutoff& rule : policy.cutoffs) {
      rule_decisions_.push_back(parameters.find_decision(rule.treatment ? Json(names[*rule.treatment]) : Json(true)));
    }
  }

  [[nodiscard]] const Dataset& get_dataset() const { return dataset_; }
  [[nodiscard]] const PolicyCounter& get_counter() const { return counter_; }
  [[nodiscard]] std::vector<std::string> list_read_columns() const { return router_.list_read_columns(); }

  [[nodiscard]] std::vector<uint32_t> route_rows(RowRange rows, std::span<const uint8_t> classes) const {
    return router_.route_rows(dataset_, rows, classes);
  }

  [[nodiscard]] std::vector<uint8_t> decide_treatments(RowRange rows, std::span<const uint8_t> classes,
                                                       std::span<const uint32_t> leaves) const {
    std::vector<uint8_t> decisions = router_.decide_treatments(dataset_, rows, classes, leaves);
    for (uint8_t& decision : decisions) decision = treatment_decisions_[decision];
    return decisions;
  }

  // A cutoff that the policy lacks selects no row.
  [[nodiscard]] std::vector<uint8_t> decide_cutoff(const std::string& name, RowRange rows,
                                                   std::span<const uint8_t> classes,
                                                   std::span<const uint32_t> leaves) const {
    std::vector<uint8_t> decisions(leaves.size());
    const size_t index = std::ranges::find(settings_.cutoffs, name, &CutoffSettings::name) - settings_.cutoffs.begin();
    if (index == settings_.cutoffs.size()) return decisions;
    std::ranges::transform(router_.compare_scores(dataset_, rows, classes, index, leaves), leaves, decisions.begin(),
                           [&](ScoreResult result, uint32_t leaf) {
                             return (result == ScoreResult::kSelected) *
                                    rule_decisions_[router_.get_rule_index(index, leaf)];
                           });
    return decisions;
  }

 private:
  const Settings& settings_;
  Dataset dataset_;
  PolicyCounter counter_;
  const PolicyRouter& router_;
  std::vector<uint8_t> treatment_decisions_;
  std::vector<uint8_t> rule_decisions_;  // For the rows that each rule selects.
};

class DiffProgram final : public LabeledProgram {
 public:
  explicit DiffProgram(const JobContext& context)
      : LabeledProgram(context),
        parameters_(parse_parameters(context.parameters)),
        old_decider_(parameters_.old_policy, parameters_, context),
        new_decider_(parameters_.new_policy, parameters_, context),
        difference_(parameters_.get_base_policy(), parameters_.row_settings),
        difference_counter_count_(parameters_.count_difference_counters() + get_sketch_size()) {
    if (parameters_.row_settings.sums)
      moment_difference_.emplace(parameters_.get_base_policy(), parameters_.row_settings);
    if (parameters_.has_value) {
      add_validation_stages(parameters_.get_base_policy(), parameters_.row_settings);
      if (parameters_.checks_balance)
        add_balance_stages(parameters_.spelling_variants, {&parameters_.old_policy, &parameters_.new_policy});
    }
    const ProgressRange progress = {parameters_.has_value ? kBalanceProgress : 0, 1};
    add_stage(
        [=, this] {
          return std::make_unique<CounterStep>("diff", progress, std::bind_front(&DiffProgram::count_shard, this));
        },
        [this](const ResultEntries& decision) {
          counters_ = CounterStep::read_decision(decision);
          if (!parameters_.has_value) return;
          checks_ = describe_checks(parameters_.checks_balance);
          checks_["old_training_overlap"] = check_policy(parameters_.old_policy, old_decider_, get_old_policy_offset());
          checks_["training_overlap"] = check_policy(parameters_.new_policy, new_decider_, get_new_policy_offset());
        });
  }

  JobOutput build_output() override {
    Json details = {{"row_count", counters_[kRowCountIndex]},
                    {"filtered_row_count", context_.dataset->get_row_count() +
                                               context_.dataset->get_pruned_row_count() - counters_[kRowCountIndex]}};
    details.update(parameters_.digests);
    Json cutoffs = Json::array();
    for (const std::string& name : parameters_.cutoff_names) {
      cutoffs.push_back(describe_changes(1 + cutoffs.size(), has_cutoff_value(name)));
      cutoffs.back()["name"] = name;
    }
    Json result = describe_changes(0, parameters_.has_value);
    result.update({{"format", 1}, {"changed_row_count", counters_[kChangedRowCountIndex]}, {"cutoffs", cutoffs}});
    result.update(details);
    if (parameters_.has_value) {
      result.update(checks_);
      result["is_improvement"] = result.at("value_difference").at("lower") > 0 &&
                                 checks_.at("training_overlap") != "identical_counts" &&
                                 checks_.at("training_overlap") != "similar_counts";
    }
    return {result.dump() + "\n", details};
  }

 private:
  [[nodiscard]] bool is_base_policy_old() const { return &parameters_.get_base_policy() == &parameters_.old_policy; }
  [[nodiscard]] bool has_cutoff_value(const std::string& name) const {
    return parameters_.has_value && !parameters_.has_other_objective(name);
  }

  [[nodiscard]] size_t get_difference_offset(size_t matrix_index) const {
    return parameters_.get_matrix_offset(1 + parameters_.cutoff_names.size()) +
           matrix_index * difference_counter_count_;
  }
  // The counters of a difference end with a sketch of the subjects whose treatment changes.
  [[nodiscard]] size_t get_sketch_size() const {
    constexpr size_t kTotalSize = size_t{1} << 16;
    if (!parameters_.has_value || !parameters_.row_settings.treatment.subject_column) return 0;
    return std::max<size_t>(2, std::bit_floor(kTotalSize / (1 + parameters_.cutoff_names.size())));
  }
  [[nodiscard]] size_t get_sketch_offset(size_t matrix_index) const {
    return get_difference_offset(matrix_index + 1) - get_sketch_size();
  }
  [[nodiscard]] size_t get_old_policy_offset() const {
    return get_difference_offset(1 + parameters_.cutoff_names.size());
  }
  [[nodiscard]] size_t get_new_policy_offset() const {
    return get_old_policy_offset() + old_decider_.get_counter().get_counter_count() +
           parameters_.count_moments(parameters_.old_policy);
  }

  [[nodiscard]] Counters count_shard(RowRange shard) const {
    std::vector<std::string> column_names = old_decider_.list_read_columns();
    std::ranges::move(new_decider_.list_read_columns(), std::back_inserter(column_names));
    if (!parameters_.has_value) {
      return sum_chunk_counters(context_, shard, column_names, get_difference_offset(0),
                                [this](RowRange rows, Counters& counters) {
                                  RowClasses classes(rows.size());
                                  mark_filtered_rows(context_, rows, classes);
                                  count_chunk(rows, classes, counters);
                                });
    }
    std::ranges::move(parameters_.row_settings.list_summed_columns(), std::back_inserter(column_names));
    if (const auto& name = parameters_.row_settings.treatment.subject_column) column_names.push_back(*name);
    const auto classes = get_row_classes(context_, shard);
    const size_t counter_count = get_new_policy_offset() + new_decider_.get_counter().get_counter_count() +
                                 parameters_.count_moments(parameters_.new_policy);
    return sum_chunk_counters(context_, shard, column_names, counter_count, [&](RowRange rows, Counters& counters) {
      count_chunk(rows, std::span(*classes).subspan(rows.begin - shard.begin, rows.size()), counters);
    });
  }

  void count_chunk(RowRange rows, std::span<const uint8_t> classes, std::span<uint64_t> counters) const {
    const std::vector<uint32_t> offsets = list_unfiltered_offsets(classes);
    const std::vector<uint32_t> old_leaves = old_decider_.route_rows(rows, classes);
    const std::vector<uint32_t> new_leaves = new_decider_.route_rows(rows, classes);
    const std::vector<uint32_t>& base_leaves = is_base_policy_old() ? old_leaves : new_leaves;
    std::vector<uint8_t> is_changed(rows.size());
    std::optional<ChunkMoments> chunk;
    if (moment_difference_) chunk.emplace(context_, rows, classes);
    const size_t sketch_size = get_sketch_size();
    const auto subjects = sketch_size > 0 ? list_subject_counters(context_, rows, classes) : std::vector<uint32_t>();
    const auto count_changes = [&](size_t matrix_index, bool has_value, std::span<const uint8_t> old_decisions,
                                   std::span<const uint8_t> new_decisions) {
      const auto matrix = counters.subspan(parameters_.get_matrix_offset(matrix_index));
      const size_t decision_count = parameters_.decisions.size();
      for (const uint32_t offset : offsets) {
        ++matrix[old_decisions[offset] * decision_count + new_decisions[offset]];
        is_changed[offset] |= old_decisions[offset] != new_decisions[offset];
      }
      if (!has_value) return;
      // A row that an uplift cutoff does not select gets the control.
      const auto get_treatment = [](uint8_t decision) { return std::max(decision - kFirstTreatmentDecision, 0); };
      const auto sketch = counters.subspan(get_sketch_offset(matrix_index), sketch_size);
      for (const uint32_t offset : std::span(offsets).first(sketch.empty() ? 0 : offsets.size()))
        sketch[subjects[offset] % sketch_size] +=
            get_treatment(old_decisions[offset]) != get_treatment(new_decisions[offset]);
      const auto groups = counters.subspan(get_difference_offset(matrix_index));
      if (chunk) {
        std::vector moments(moment_difference_->get_group_count(),
                            GroupMoments(parameters_.row_settings.get_treatment_count()));
        for (const uint32_t offset : offsets) {
          chunk->add_row(
              offset,
              moments[moment_difference_->get_group_index(base_leaves[offset], get_treatment(old_decisions[offset]),
                                                          get_treatment(new_decisions[offset]))]);
        }
        std::ranges::copy(encode_moments(moments), groups.begin());
        return;
      }
      for (const uint32_t offset : offsets) {
        difference_.count_row(base_leaves[offset], get_treatment(old_decisions[offset]),
                              get_treatment(new_decisions[offset]), classes[offset], groups);
      }
    };
    count_changes(0, parameters_.has_value, old_decider_.decide_treatments(rows, classes, old_leaves),
                  new_decider_.decide_treatments(rows, classes, new_leaves));
    for (size_t matrix_index = 1; const std::string& name : parameters_.cutoff_names) {
      count_changes(matrix_index++, has_cutoff_value(name), old_decider_.decide_cutoff(name, rows, classes, old_leaves),
                    new_decider_.decide_cutoff(name, rows, classes, new_leaves));
    }
    counters[kRowCountIndex] = offsets.size();
    counters[kChangedRowCountIndex] = std::ranges::count(is_changed, 1);
    if (!parameters_.has_value) return;
    const auto count_policy = [&](const Policy& policy, const PolicyDecider& decider, std::span<const uint32_t> leaves,
                                  std::span<uint64_t> policy_counters) {
      const PolicyCounter& counter = decider.get_counter();
      counter.count_chunk(decider.get_dataset(), rows, classes, leaves, policy_counters);
      if (!chunk) return;
      std::ranges::copy(
          count_chunk_moments(policy, counter.get_router(), decider.get_dataset(), {rows, classes, leaves}, *chunk),
          policy_counters.subspan(counter.get_counter_count()).begin());
    };
    count_policy(parameters_.old_policy, old_decider_, old_leaves, counters.subspan(get_old_policy_offset()));
    count_policy(parameters_.new_policy, new_decider_, new_leaves, counters.subspan(get_new_policy_offset()));
  }

  // Checks the policy's leaves and selections for confounding, and returns its training overlap.
  [[nodiscard]] const char* check_policy(const Policy& policy, const PolicyDecider& decider,
                                         size_t counter_offset) const {
    const Settings& settings = parameters_.row_settings;
    const PolicyCounter& counter = decider.get_counter();
    const CountSpan counters = std::span(counters_).subspan(counter_offset);
    const DecisionCounts counts = counter.get_decision_counts(counters);
    const std::vector<GroupMoments> moments =
        decode_moments(counters.subspan(counter.get_counter_count(), parameters_.count_moments(policy)),
                       settings.get_treatment_count());
    if (settings.sums) check_leaf_support(policy, settings, counts);
    // If only the other policy has strata, the leaves of this one mix rows with different treatment shares.
    if (parameters_.checks_balance && policy.settings.treatment.strata == settings.treatment.strata) {
      if (settings.sums) {
        check_decision_weights(policy, settings, counter.get_router(), moments);
      } else {
        check_decision_balance(policy, counts, settings.treatment.design_effect);
      }
    }
    return check_training_overlap(policy, counts, moments);
  }

  [[nodiscard]] Json describe_changes(size_t matrix_index, bool has_value) const {
    Json changes = {{"transitions", list_transitions(matrix_index)}};
    if (!has_value) return changes;
    const CountSpan groups = std::span(counters_).subspan(get_difference_offset(matrix_index));
    const double factor =
        compute_variance_factor(std::span(counters_).subspan(get_sketch_offset(matrix_index), get_sketch_size()),
                                parameters_.row_settings.treatment.design_effect);
    changes.update(moment_difference_ ? moment_difference_->describe_difference(groups, factor)
                                      : difference_.describe_difference(groups, counters_[kRowCountIndex], factor));
    return changes;
  }

  [[nodiscard]] Json list_transitions(size_t matrix_index) const {
    Json transitions = Json::array();
    size_t index = parameters_.get_matrix_offset(matrix_index);
    for (const Json& old_decision : parameters_.decisions) {
      for (const Json& new_decision : parameters_.decisions) {
        const uint64_t row_count = counters_[index++];
        if (row_count > 0)
          transitions.push_back({{"old", old_decision}, {"new", new_decision}, {"row_count", row_count}});
      }
    }
    return transitions;
  }

  DiffParameters parameters_;
  PolicyDecider old_decider_;
  PolicyDecider new_decider_;
  ValueDifference difference_;
  size_t difference_counter_count_;
  std::optional<MomentDifference> moment_difference_;  // Replaces difference_ in a job with sums.
  Counters counters_;
  Json checks_;
};

}  // namespace

void validate_diff_request(const Json& parameters, const Job& /*job*/) { parse_parameters(parameters); }

const Json* find_diff_row_policy(const Json& document) {
  const DiffParameters parameters = parse_parameters(document);
  const bool is_old = parameters.has_value && &parameters.get_base_policy() == &parameters.old_policy;
  return &document.at(is_old ? "old_policy" : "policy");
}

std::unique_ptr<JobProgram> create_diff_program(const JobContext& context) {
  return std::make_unique<DiffProgram>(context);
}

}  // namespace exactsplit
