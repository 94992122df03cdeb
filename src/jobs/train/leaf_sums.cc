#include "jobs/train/leaf_sums.h"

#include <algorithm>

#include "common/error.h"
#include "jobs/reuse/cached_step.h"
#include "model/job.h"
#include "shard/amount_source.h"

namespace exactsplit {

void append_node_sums(const BinSource& source, RowRange shard, size_t node_count,
                      const std::function<uint32_t(size_t row)>& get_node, Counters& counters) {
  const size_t treatment_count = source.get_context().job->settings.get_treatment_count();
  const std::shared_ptr<const RowClasses> classes = source.get_classes(shard);
  SumVector sums(node_count * treatment_count);
  get_row_amounts(source, shard).visit_rows(0, classes->size(), [&](size_t row, int64_t weight, int64_t amount) {
    if ((*classes)[row] == kFilteredRowClass) return;
    const size_t node_index = node_count == 1 ? 0 : get_node(row);
    sums[node_index * treatment_count + get_class_treatment((*classes)[row])].add_row(weight, amount);
  });
  append_sum_counters(sums, counters);
}

std::unique_ptr<Step> create_root_sum_step(const BinSource& source, uint64_t row_count, double progress) {
  if (row_count >= kSummedRowLimit) {
    throw_invalid_input(
        "cannot sum amounts or weights: row_count={}, expected less than {}; select rows with input.filter", row_count,
        kSummedRowLimit);
  }
  auto step = std::make_unique<CounterStep>("sums", ProgressRange{progress, progress}, [&source](RowRange shard) {
    const std::vector<uint8_t> strata = source.has_strata() ? source.list_strata(shard) : std::vector<uint8_t>();
    Counters counters;
    append_node_sums(
        source, shard, std::max<size_t>(1, source.get_stratum_texts().size()), [&](size_t row) { return strata[row]; },
        counters);
    return counters;
  });
  return create_cached_step(std::move(step), source.get_context(), "");
}

}  // namespace exactsplit
