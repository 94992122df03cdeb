#include "jobs/train/train_program.h"

#include <ranges>

#include "jobs/freeze/freeze_program.h"
#include "jobs/memory_demand.h"
#include "jobs/train/cutoff_step.h"
#include "jobs/train/fingerprint_step.h"
#include "jobs/train/tree_builder.h"
#include "model/job.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

constexpr double kCitedManifestProgress = 0.01;
constexpr double kFrozenManifestProgress = 0.5;
constexpr double kTreeEndProgress = 0.99;
// The root level also reads and bins the rows, so it takes about as long as this many other levels.
constexpr double kRootLevelWeight = 3;

// spill_generated_bins writes the bins of random-access input that overflow memory to disk, instead of regenerating
// the counted rows at each level. That saves binning, but reads 1.5 bytes a cell from disk at every level, and took
// twice as long, so it is off. Turn it on for a disk that reads several GB/s for each core. See
// journal/bin-overflow.md.
OverflowPolicy parse_overflow_policy(const nlohmann::json& parameters) {
  if (parameters.is_null()) return OverflowPolicy::kRegenerate;
  const JsonField field(parameters, "parameters");
  field.check_keys({"spill_generated_bins"});
  const std::optional<JsonField> spill = field.find_member("spill_generated_bins");
  return spill && spill->get_boolean() ? OverflowPolicy::kSpill : OverflowPolicy::kRegenerate;
}

double get_manifest_progress(const JobContext& context) {
  return context.manifest ? kCitedManifestProgress : kFrozenManifestProgress;
}

class TrainProgram final : public FreezeProgram {
 public:
  explicit TrainProgram(const JobContext& context)
      : FreezeProgram(context, get_manifest_progress(context),
                      [this](RowRange shard, const ManifestColumn& column, NumericValueSpan values) {
                        bin_source_.insert_column(shard, column, values);
                      }),
        bin_source_(get_context(), parse_overflow_policy(context.parameters)),
        counter_(*context.cache, bin_source_, context.job->settings.tree ? context.job->settings.tree->max_depth : 0),
        fingerprints_(get_context(), bin_source_) {
    add_stage([this] { return create_confounding_step(); },
              [this](const ResultEntries& decision) { tree_->apply_confounding_decision(decision); });
    add_stage([this] { return create_root_step(); },
              [this](const ResultEntries& decision) {
                if (fingerprints_.is_incremental()) apply_fingerprint(decision);
                apply_level(decision);
              });
    // The builder counts the steps since the owners retained their state, so no other step may come between two levels.
    add_repeated_stage([this] { return create_level_step(); }, std::bind_front(&TrainProgram::apply_level, this));
    add_stage([this] { return data_fingerprint_.empty() ? create_fingerprint_summary() : nullptr; },
              std::bind_front(&TrainProgram::apply_fingerprint, this));
    add_cutoff_stage(Scope::kGlobal);
    add_cutoff_stage(Scope::kLeaf);
  }

  JobOutput build_output() override {
    const Job& job = *get_context().job;
    JobOutput output = FreezeProgram::build_output();
    output.details["data_fingerprint"] = data_fingerprint_;
    const auto cutoffs = std::views::values(cutoffs_);
    output.result = encode_policy({.manifest = get_manifest().compute_digest(job.columns),
                                   .row_count = get_totals().row_count,
                                   .filtered_row_count = get_totals().filtered_row_count,
                                   .settings = job.settings,
                                   .nodes = tree_->build_policy_nodes(),
                                   .cutoffs = {cutoffs.begin(), cutoffs.end()}});
    return output;
  }

 private:
  std::unique_ptr<Step> create_confounding_step() {
    columns_ = get_manifest().select_columns(get_context().job->columns);
    tree_.emplace(get_context(), get_manifest(), counter_, fingerprints_, get_totals().class_counts);
    return tree_->create_confounding_step(columns_, {get_progress(0), get_progress(0)});
  }

  std::unique_ptr<Step> create_root_step() {
    std::unique_ptr<Step> step = create_level_step();
    if (!step || !fingerprints_.is_incremental()) return step;
    // Rows may move to another worker after any step, and their row sums do not move with them.
    return append_summary_tile(std::move(step), create_fingerprint_summary());
  }

  std::unique_ptr<SummaryStep> create_fingerprint_summary() {
    return create_fingerprint_step(fingerprints_, columns_, {get_progress(0), get_progress(0)});
  }

  void apply_fingerprint(const ResultEntries& decision) {
    data_fingerprint_ = read_fingerprint_decision(decision);
    fingerprints_.erase_row_sums();
  }

  void apply_level(const ResultEntries& decision) {
    if (!tree_->apply_decision(decision)) return;
    for (const RowRange rows : bin_source_.release_unused_shards()) counter_.erase_partition(rows);
  }

  std::unique_ptr<Step> create_level_step() {
    reserve_tree_memory(get_context(), get_manifest(), tree_->get_nodes().size());
    return tree_->create_step({get_progress(0), get_progress(1)});
  }

  void add_cutoff_stage(Scope scope) {
    const auto create_step = [this, scope] {
      reserve_policy_memory(get_context(), get_manifest(), tree_->get_nodes().size());
      return create_cutoff_step(get_context(), get_manifest(), counter_, tree_->get_nodes(), scope,
                                {kTreeEndProgress, kTreeEndProgress});
    };
    add_stage(create_step, [this](const ResultEntries& decision) {
      for (const auto& [key, entry] : decision) {
        const auto [cutoff_index, node_id] = ScoreKey::decode_key(key);
        cutoffs_[key] = read_cutoff_entry(get_context().job->settings, get_manifest(), tree_->get_node(node_id),
                                          cutoff_index, entry);
      }
    });
  }

  // Returns the job's progress after `further_level_count` more levels.
  [[nodiscard]] double get_progress(uint32_t further_level_count) const {
    const double begin = get_manifest_progress(get_context());
    const uint32_t level_count = tree_->get_level_count() + further_level_count;
    const std::optional<TreeSettings>& tree = get_context().job->settings.tree;
    if (level_count == 0 || !tree) return begin;
    return std::lerp(begin, kTreeEndProgress,
                     (kRootLevelWeight + level_count - 1) / (kRootLevelWeight + tree->max_depth - 1));
  }

  BinSource bin_source_;
  NodeCounter counter_;
  ShardFingerprints fingerprints_;
  std::vector<const ManifestColumn*> columns_;
  std::optional<TreeBuilder> tree_;
  std::string data_fingerprint_;
  std::map<uint64_t, PolicyCutoff> cutoffs_;  // By ScoreKey, which is the order of the policy.
};

}  // namespace

void validate_train_request(const nlohmann::json& parameters, const Job& /*job*/) { parse_overflow_policy(parameters); }

std::unique_ptr<JobProgram> create_train_program(const JobContext& context) {
  return std::make_unique<TrainProgram>(context);
}

}  // namespace exactsplit
