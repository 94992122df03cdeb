#include "jobs/evaluate/evaluation_balance.h"

#include "cache/cache.h"
#include "common/canonical_json.h"
#include "jobs/inspect/column_profile.h"
#include "jobs/memory_demand.h"
#include "model/job.h"
#include "scoring/randomization/confounding.h"
#include "shard/row_classes.h"
#include "shard/row_strata.h"
#include "step/counter_step.h"

namespace exactsplit {
namespace {

constexpr size_t kCoarseGroupCount = 16;

// One tile for each column. Its partial sums are Counters by stratum, bin and class. Entries are keyed by stratum
// index.
class ColumnBalanceStep final : public Step {
 public:
  ColumnBalanceStep(const JobContext& context, const Policy& policy, std::vector<ColumnBinner> binners,
                    ProgressRange progress)
      : context_(context),
        class_count_(context.job->settings.get_class_count()),
        binners_(std::move(binners)),
        progress_(progress) {
    for (const PolicyNode* root : policy.list_roots()) stratum_texts_.push_back(root->stratum.value_or(""));
    MemoryDemand demand;
    for (const ColumnBinner& binner : binners_) {
      demand.edge_count += binner.get_bin_count();
      demand.max_bin_count = std::max<uint32_t>(demand.max_bin_count, stratum_texts_.size() * binner.get_bin_count());
    }
    reserve_job_memory(context, demand);
  }

  [[nodiscard]] StepLayout get_layout() const override {
    StepLayout layout{.phase = "confounding", .progress_begin = progress_.begin, .progress_end = progress_.end};
    for (uint32_t index = 0; index < binners_.size(); ++index) {
      const uint64_t counter_count = stratum_texts_.size() * binners_[index].get_bin_count() * class_count_;
      layout.tiles.push_back({.group_index = index, .partial_bytes = counter_count * sizeof(uint32_t)});
    }
    return layout;
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const ColumnBinner& binner = binners_[task.tile_index];
    const auto classes = get_row_classes(context_, shard);
    const std::vector<uint8_t> row_strata =
        stratum_texts_.size() > 1 ? list_row_strata(context_, shard, stratum_texts_) : std::vector<uint8_t>();
    Buffer buffer = context_.cache->allocate_scratch_buffer(stratum_texts_.size() * binner.get_bin_count() *
                                                            class_count_ * sizeof(uint64_t));
    const std::span<uint64_t> counters = buffer.get_span<uint64_t>();
    std::ranges::fill(counters, 0);
    binner.read_bins(*context_.dataset, shard, [&](uint64_t offset, std::span<const uint16_t> bins) {
      const size_t class_count = class_count_;
      const size_t bin_count = binner.get_bin_count();
      for (const uint16_t bin : bins) {
        const size_t first_bin = row_strata.empty() ? 0 : row_strata[offset] * bin_count;
        const uint8_t row_class = (*classes)[offset++];
        if (row_class != kFilteredRowClass) ++counters[(first_bin + bin) * class_count + row_class];
      }
    });
    ByteWriter writer;
    for (const uint64_t counter : counters) writer.write_varint(counter);
    return writer.take_bytes();
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return {{binners_[tile_index].get_name(), shard}};
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    Bytes merged;
    visit_stratum_sums(task, partials,
                       [&](size_t /*index*/, const Counters& sums) { merged += encode_counters(sums); });
    return merged;
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileResult result;
    visit_stratum_sums(task, partials, [&](size_t index, const Counters& sums) {
      if (auto entry = check_column(binners_[task.tile_index], sums)) result.entries[index] = *std::move(entry);
    });
    return result;
  }

  void merge_entry(uint64_t /*key*/, ByteView entry, Bytes& merged) const override {
    merge_confounding_entry(entry, merged);
  }

 private:
  // Holds the counters of only one stratum at a time.
  void visit_stratum_sums(const TileTask& task, std::span<const ByteView> partials,
                          const std::function<void(size_t stratum_index, const Counters&)>& visit_sums) const {
    std::vector<ByteReader> readers(partials.begin(), partials.end());
    for (size_t index = 0; index < stratum_texts_.size(); ++index) {
      Counters sums(binners_[task.tile_index].get_bin_count() * class_count_);
      for (ByteReader& reader : readers) {
        for (uint64_t& sum : sums) sum += reader.read_varint();
      }
      visit_sums(index, sums);
    }
  }

  // Single bins reveal an imbalance in a few values, and few groups of adjacent bins a gradual one.
  [[nodiscard]] std::optional<Bytes> check_column(const ColumnBinner& binner, CountSpan counters) const {
    const size_t missing_bin = binner.get_bin_count() - 1;
    for (const size_t group_count : {kCoarseGroupCount, missing_bin}) {
      std::vector<ClassCounts> groups(group_count + 1);
      for (size_t bin = 0; bin <= missing_bin; ++bin) {
        accumulate_counts(counters.subspan(bin * class_count_, class_count_), groups[bin * group_count / missing_bin]);
      }
      if (auto entry = create_confounding_entry(binner.get_name(), groups)) return entry;
    }
    return std::nullopt;
  }

  const JobContext& context_;
  size_t class_count_;
  std::vector<ColumnBinner> binners_;
  ProgressRange progress_;
  std::vector<std::string> stratum_texts_;  // One element without strata.
};

void check_groups(const std::vector<ClassCounts>& groups, std::string_view grouping) {
  if (!compute_confounding_excess(groups)) return;
  throw_refused(
      "cannot estimate uplift: treatment assignment depends on {}, which also predicts the label; use only rows whose "
      "treatment was randomized with the same probabilities",
      grouping);
}

}  // namespace

BalanceColumns list_balance_columns(const JobContext& context, const Policy& policy, const InputSchema& schema) {
  const size_t file_count = context.dataset->list_file_rows().size();
  const auto is_present = [&](const std::string& name) {
    return schema.contains(name) && schema.at(name).file_count == file_count &&
           !schema.at(name).has_type(ValueType::kUnsupported);
  };
  BalanceColumns columns;
  const auto add_optional_column = [&](const std::string& name) {
    if (!is_present(name)) return;
    const SchemaColumn& column = schema.at(name);
    if (column.has_temporal_type()) {
      columns[name] = ColumnKind::kCategorical;
    } else if (column.has_type(ValueType::kText) || column.has_type(ValueType::kNumericText)) {
      columns[name] = std::nullopt;
    } else {
      columns[name] = ColumnKind::kNumeric;
    }
  };
  const auto get_kind = [](bool is_numeric) { return is_numeric ? ColumnKind::kNumeric : ColumnKind::kCategorical; };
  std::ranges::for_each(policy.settings.features, add_optional_column);
  std::ranges::for_each(policy.settings.filter, add_optional_column, &FilterCondition::column);
  for (const FilterCondition& condition : context.job->settings.filter)
    columns[condition.column] = get_kind(condition.is_numeric);
  for (const CutoffSettings& cutoff : policy.settings.cutoffs) columns[cutoff.score] = ColumnKind::kNumeric;
  for (const PolicyNode& node : policy.nodes) {
    if (node.split) columns[node.split->feature] = get_kind(!node.split->category);
  }
  // A filter may use these two, and a treatment that works always depends on both.
  columns.erase(policy.settings.label.column);
  columns.erase(policy.settings.treatment.column.value());
  return columns;
}

std::unique_ptr<Step> create_column_kind_step(const JobContext& context, const BalanceColumns& columns,
                                              ProgressRange progress) {
  std::vector<std::string> names;
  for (const auto& [name, kind] : columns) {
    if (!kind) names.push_back(name);
  }
  if (names.empty()) return nullptr;
  return std::make_unique<CounterStep>("profile", progress, [&context, names](RowRange shard) {
    Counters text_counts(names.size());
    const PlannedReads reads = context.dataset->prefetch_chunks(names, {&shard, 1});
    context.task_runner->run_parallel(names.size(), [&](size_t index) {
      ColumnProfile profile;
      context.dataset->read_cells(names[index], shard, profile);
      text_counts[index] = profile.convert_to_json().at("text_count");
    });
    return text_counts;
  });
}

void apply_column_kind_decision(const ResultEntries& decision, BalanceColumns& columns) {
  const Counters text_counts = CounterStep::read_decision(decision);
  size_t index = 0;
  for (auto& [name, kind] : columns) {
    if (!kind) kind = text_counts.at(index++) == 0 ? ColumnKind::kNumeric : ColumnKind::kCategorical;
  }
}

std::unique_ptr<Step> create_column_balance_step(const JobContext& context, const Policy& policy,
                                                 std::vector<ColumnBinner> binners, ProgressRange progress) {
  if (binners.empty()) return nullptr;
  std::vector<std::string> names(binners.size());
  std::ranges::transform(binners, names.begin(), &ColumnBinner::get_name);
  std::vector<ColumnBinner> sorted_binners;
  sorted_binners.reserve(binners.size());
  for (const uint32_t index : context.dataset->sort_by_storage_order(names)) {
    sorted_binners.push_back(std::move(binners[index]));
  }
  return std::make_unique<ColumnBalanceStep>(context, policy, std::move(sorted_binners), progress);
}

void check_column_balance_decision(const Policy& policy, const ResultEntries& decision) {
  if (decision.empty()) return;
  const auto& [stratum_index, entry] = *decision.begin();
  throw_confounding_error(entry, "--no-balance-check", policy.list_roots().at(stratum_index)->stratum);
}

void check_decision_balance(const Policy& policy, const DecisionCounts& counts) {
  std::map<std::optional<std::string>, std::vector<ClassCounts>> leaves_by_stratum;
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    leaves_by_stratum[policy.nodes[index].stratum].push_back(counts.leaves[index]);
  }
  for (const auto& [stratum, leaves] : leaves_by_stratum) {
    check_groups(leaves, "the policy's leaf" + format_stratum_suffix(stratum));
  }
  for (size_t index = 0; index < policy.cutoffs.size(); ++index) {
    const PolicyCutoff& rule = policy.cutoffs[index];
    if (policy.settings.treatment.strata && !rule.stratum) continue;  // Treatment shares differ between strata.
    check_groups({counts.selections[index], subtract_counts(counts.scopes[index], counts.selections[index])},
                 fmt::format("the selection of cutoff {} in node {}{}", quote_text(rule.name), rule.node,
                             format_stratum_suffix(rule.stratum)));
  }
}

}  // namespace exactsplit
