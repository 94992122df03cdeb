#include "jobs/diff/diff_program.h"

#include <set>

#include "common/hash.h"
#include "jobs/policy_router.h"
#include "jobs/row_chunks.h"
#include "shard/row_classes.h"
#include "step/staged_program.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaxCounterCount = uint64_t{1} << 22;

// The counters begin with these two. A matrix of old by new decision follows for the tree, and for each cutoff.
constexpr size_t kRowCountIndex = 0;
constexpr size_t kChangedRowCountIndex = 1;
constexpr size_t kFirstMatrixIndex = 2;

struct DiffParameters {
  Policy old_policy;
  Policy new_policy;
  SpellingVariants spelling_variants;
  std::set<std::string> cutoff_names;  // Of both policies.
  // A decision is an index in this array: false and true for a cutoff, and then the treatments of both policies.
  Json decisions = {false, true};

  [[nodiscard]] size_t get_matrix_offset(size_t matrix_index) const {
    return kFirstMatrixIndex + matrix_index * decisions.size() * decisions.size();
  }
  [[nodiscard]] size_t get_counter_count() const { return get_matrix_offset(1 + cutoff_names.size()); }
  [[nodiscard]] size_t find_decision(const Json& decision) const {
    return std::find(decisions.begin(), decisions.end(), decision) - decisions.begin();
  }
};

DiffParameters parse_parameters(const Json& document) {
  const JsonField field(document, "parameters");
  field.check_keys({"old_policy", "policy", "distinct_spellings"});
  DiffParameters parameters{parse_policy(field.get_member("old_policy").get_json().dump()),
                            parse_policy(field.get_member("policy").get_json().dump()), parse_spelling_variants(field)};
  for (const Policy* policy : {&parameters.old_policy, &parameters.new_policy}) {
    for (const CutoffSettings& cutoff : policy->settings.cutoffs) parameters.cutoff_names.insert(cutoff.name);
    for (const std::string& name : policy->settings.treatment.values) {
      if (parameters.find_decision(name) == parameters.decisions.size()) parameters.decisions.push_back(name);
    }
  }
  if (parameters.get_counter_count() > kMaxCounterCount) {
    throw_refused("cannot compare the policies: their cutoffs and treatments need {} counters, expected at most {}",
                  parameters.get_counter_count(), kMaxCounterCount);
  }
  return parameters;
}

// Makes the decisions of one of the two policies, reading cells by its own rules. Thread-safe.
class PolicyDecider {
 public:
  PolicyDecider(const Policy& policy, const DiffParameters& parameters, const Dataset& dataset)
      : settings_(policy.settings), dataset_(dataset, policy.settings), router_(policy, parameters.spelling_variants) {
    const std::vector<std::string>& names = settings_.treatment.values;
    for (const PolicyNode& node : policy.nodes)
      node_decisions_.push_back(parameters.find_decision(names[node.treatment]));
    for (const PolicyCutoff& rule : policy.cutoffs) {
      rule_decisions_.push_back(parameters.find_decision(rule.treatment ? Json(names[*rule.treatment]) : Json(true)));
    }
  }

  [[nodiscard]] std::vector<std::string> list_read_columns() const { return router_.list_read_columns(); }

  [[nodiscard]] std::vector<uint32_t> route_rows(RowRange rows, std::span<const uint8_t> classes) const {
    return router_.route_rows(dataset_, rows, classes);
  }

  [[nodiscard]] std::vector<uint8_t> decide_treatments(std::span<const uint32_t> leaves) const {
    std::vector<uint8_t> decisions(leaves.size());
    std::ranges::transform(leaves, decisions.begin(), [this](uint32_t index) { return node_decisions_[index]; });
    return decisions;
  }

  // A cutoff that the policy lacks selects no row.
  [[nodiscard]] std::vector<uint8_t> decide_cutoff(const std::string& name, RowRange rows,
                                                   std::span<const uint32_t> leaves) const {
    std::vector<uint8_t> decisions(leaves.size());
    const size_t index = std::ranges::find(settings_.cutoffs, name, &CutoffSettings::name) - settings_.cutoffs.begin();
    if (index == settings_.cutoffs.size()) return decisions;
    std::ranges::transform(router_.compare_scores(dataset_, rows, index, leaves), leaves, decisions.begin(),
                           [&](ScoreResult result, uint32_t leaf) {
                             return (result == ScoreResult::kSelected) *
                                    rule_decisions_[router_.get_rule_index(index, leaf)];
                           });
    return decisions;
  }

 private:
  const Settings& settings_;
  Dataset dataset_;
  PolicyRouter router_;
  std::vector<uint8_t> node_decisions_;
  std::vector<uint8_t> rule_decisions_;  // For the rows that each rule selects.
};

class DiffProgram final : public StagedProgram {
 public:
  explicit DiffProgram(const JobContext& context)
      : context_(context),
        parameters_(parse_parameters(context.parameters)),
        old_decider_(parameters_.old_policy, parameters_, *context.dataset),
        new_decider_(parameters_.new_policy, parameters_, *context.dataset) {
    const auto count_shard = [this](RowRange shard) {
      std::vector<std::string> column_names = old_decider_.list_read_columns();
      std::ranges::move(new_decider_.list_read_columns(), std::back_inserter(column_names));
      return sum_chunk_counters(context_, shard, column_names, parameters_.get_counter_count(),
                                std::bind_front(&DiffProgram::count_chunk, this));
    };
    add_stage([=] { return std::make_unique<CounterStep>("diff", ProgressRange{0, 1}, count_shard); },
              [this](const ResultEntries& decision) { counters_ = CounterStep::read_decision(decision); });
  }

  JobOutput build_output() override {
    const Json details = {{"row_count", counters_[kRowCountIndex]},
                          {"filtered_row_count", context_.dataset->get_row_count() - counters_[kRowCountIndex]},
                          {"old_policy", compute_sha256(encode_policy(parameters_.old_policy))},
                          {"policy", compute_sha256(encode_policy(parameters_.new_policy))}};
    Json cutoffs = Json::array();
    for (const std::string& name : parameters_.cutoff_names) {
      cutoffs.push_back({{"name", name}, {"transitions", list_transitions(1 + cutoffs.size())}});
    }
    Json result = {{"format", 1},
                   {"changed_row_count", counters_[kChangedRowCountIndex]},
                   {"transitions", list_transitions(0)},
                   {"cutoffs", cutoffs}};
    result.update(details);
    return {result.dump() + "\n", details};
  }

 private:
  void count_chunk(RowRange rows, Counters& counters) const {
    RowClasses classes(rows.size());
    mark_filtered_rows(context_, rows, classes);
    const std::vector<uint32_t> offsets = list_unfiltered_offsets(classes);
    const std::vector<uint32_t> old_leaves = old_decider_.route_rows(rows, classes);
    const std::vector<uint32_t> new_leaves = new_decider_.route_rows(rows, classes);
    std::vector<uint8_t> is_changed(rows.size());
    size_t matrix_index = 0;
    const auto count_transitions = [&](std::span<const uint8_t> old_decisions, std::span<const uint8_t> new_decisions) {
      const auto matrix = std::span(counters).subspan(parameters_.get_matrix_offset(matrix_index++));
      const size_t decision_count = parameters_.decisions.size();
      for (const uint32_t offset : offsets) {
        ++matrix[old_decisions[offset] * decision_count + new_decisions[offset]];
        is_changed[offset] |= old_decisions[offset] != new_decisions[offset];
      }
    };
    count_transitions(old_decider_.decide_treatments(old_leaves), new_decider_.decide_treatments(new_leaves));
    for (const std::string& name : parameters_.cutoff_names) {
      count_transitions(old_decider_.decide_cutoff(name, rows, old_leaves),
                        new_decider_.decide_cutoff(name, rows, new_leaves));
    }
    counters[kRowCountIndex] = offsets.size();
    counters[kChangedRowCountIndex] = std::ranges::count(is_changed, 1);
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

  JobContext context_;
  DiffParameters parameters_;
  PolicyDecider old_decider_;
  PolicyDecider new_decider_;
  Counters counters_;
};

}  // namespace

void validate_diff_request(const Json& parameters, const Job& /*job*/) { parse_parameters(parameters); }

std::unique_ptr<JobProgram> create_diff_program(const JobContext& context) {
  return std::make_unique<DiffProgram>(context);
}

}  // namespace exactsplit
