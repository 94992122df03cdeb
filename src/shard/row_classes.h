#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/range_set.h"
#include "filter/filter_pass.h"
#include "input/cells/column_values.h"
#include "step/job_context.h"

namespace exactsplit {

// One element for each row of a shard, in input order: its class index, or kFilteredRowClass.
using RowClasses = std::vector<uint8_t>;

// Returns the `is_ignored` argument for a read of the rows of `classes`, which must outlive it: a cell in a filtered
// row is not validated, and may be missing.
inline RowPredicate ignore_filtered_rows(std::span<const uint8_t> classes) { return FilteredRows{.classes = classes}; }

// The same for `rows` of `shard`. It is empty if the job has no filter. Otherwise it calls get_row_classes at once.
// `options` supplies ignored_offsets, and may forbid to skip row groups, as the job's kind may.
RowPredicate ignore_filtered_rows(const JobContext& context, RowRange shard, RowRange rows, FilteredRows options = {});

// Sets the element of `classes` to kFilteredRowClass for each of `rows` that input.filter removes. Thread-safe.
void mark_filtered_rows(const JobContext& context, RowRange rows, std::span<uint8_t> classes);

// Returns the classes of the rows of `shard`, which the cache keeps across jobs. Call it after the validation step: an
// unknown label or treatment throws kRefused without the totals of the other shards. Thread-safe.
std::shared_ptr<const RowClasses> get_row_classes(const JobContext& context, RowRange shard);

// The same, but marks a row with an invalid label, treatment, amount, weight or propensity as filtered.
std::shared_ptr<const RowClasses> get_valid_row_classes(const JobContext& context, RowRange shard);

// Returns the encoded ClassSummary of `shard`, and leaves its row classes in the cache. Thread-safe.
Bytes summarize_row_classes(const JobContext& context, RowRange shard);

// Returns a digest of everything but the rows that determines their classes, amounts, strata and subjects, or a refusal
// of them. With a RowIdentity, it is a key for cached data that does not depend on the rows' numbers. A key for data of
// any other column also needs Dataset::encode_column_rules.
std::string compute_class_rules_digest(const JobContext& context);

// Returns a digest of those rules and the numbers of all rows.
std::string compute_row_class_digest(const JobContext& context);

}  // namespace exactsplit
