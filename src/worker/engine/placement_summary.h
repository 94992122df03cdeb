#pragma once

#include <memory>
#include <vector>

#include "protocol/core/plan.h"
#include "protocol/placement/block_summary.h"

// What a plan needs to know about a job's input to place it.
namespace exactsplit {

class BlockStore;
class JobBlocks;
class Dataset;
struct Job;
struct JobRecord;
struct Manifest;

// Sets the fields of `summary` that decide the width of its row groups. Its cites_manifest is set.
void summarize_columns(const JobRecord& record, const Job& job, const Dataset& dataset, wire::JobSummary& summary);

// Returns JobSummary::column_tags. Throws as Manifest::select_columns does.
Bytes encode_column_tags(const Job& job, const Dataset& dataset, const Manifest& manifest);

// Returns the first row of each stripe. Like list_stored_stripes, it returns nothing for over 2^37 rows.
std::shared_ptr<const std::vector<uint64_t>> list_stripe_bounds(const Dataset& dataset);

// Returns the stripes that overlap `rows`, with the column groups of which `blocks` has any part in half of the job's
// columns. If the job needs complete blocks, returns the parts of the stripes that have all of its blocks in a group.
std::vector<StoredStripe> list_stored_stripes(const BlockStore& blocks, const Dataset& dataset,
                                              const wire::JobSummary& job, const RangeSet& rows);

// Returns the column groups that other members hold for `slot`. Those of which it is the second holder come last.
std::vector<uint32_t> list_surplus_groups(const Plan& plan, Slot slot);

// Protects the blocks of the row group of `slot` from eviction, unless the plan is by rows.
void announce_held_stripes(const Plan& plan, Slot slot, const Dataset& dataset, JobBlocks& blocks);

}  // namespace exactsplit
