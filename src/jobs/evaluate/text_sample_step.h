#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "step/job_context.h"
#include "step/summary_step.h"

namespace exactsplit {

inline constexpr size_t kMaxTextSampleSize = 1024;

// By column name: distinct texts in byte order. The empty text is the missing value.
using TextSamples = std::map<std::string, std::vector<std::string>>;

// Returns the step that finds the distinct texts of each of `columns` in the rows that pass the filter, or null if
// there is no column. It keeps the kMaxTextSampleSize texts with the least hashes, which do not depend on the shards.
// It runs after the validation step. `context` must outlive it.
std::unique_ptr<Step> create_text_sample_step(const JobContext& context, std::set<std::string> columns,
                                              ProgressRange progress);

TextSamples read_text_sample_decision(const ResultEntries& decision);

}  // namespace exactsplit
