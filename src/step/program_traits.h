#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace exactsplit {

struct Job;

// The record, the contexts and the parser each hold a job's parameters, which include the policy of an analysis job.
inline constexpr uint64_t kDefaultParameterCopyCount = 5;

// What the engine and the memory estimates must know of a job kind. Code outside a kind's own directory tests these,
// and never the kind's name.
struct ProgramTraits {
  bool freezes_columns = false;  // Unless the job cites a manifest.
  bool counts_histograms = true;
  bool grows_policy = false;
  bool writes_output = false;  // To the directory in the parameter "output", which it commits before its outcome.
  bool moves_blocks = false;   // It exists to store blocks at their holders, even if it must send them there.
  bool accepts_sums = false;   // An outcome, a weight_column or a propensity_column.
  uint64_t parameter_copy_count = kDefaultParameterCopyCount;
  // Returns whether the job also uses the cells of filtered rows, and so must prune no file or row group. An evaluation
  // may look for its customers among the training rows, and a profile describes whole columns.
  bool (*uses_filtered_rows)(const nlohmann::json& parameters, const Job& job) = [](const nlohmann::json&, const Job&) {
    return true;
  };
  // Returns the parameter with the policy whose rules apply to the job's filter and classes, or null if the job's own
  // settings do. The job's dataset has those rules, and prunes files by them.
  const nlohmann::json* (*find_row_policy)(const nlohmann::json& parameters) =
      [](const nlohmann::json&) -> const nlohmann::json* { return nullptr; };
};

// Returns the default traits for an unknown `kind`, which validate_request refuses.
const ProgramTraits& get_program_traits(std::string_view kind);

}  // namespace exactsplit
