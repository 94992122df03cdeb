#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "jobs/reuse/counting_claim.h"
#include "model/manifest.h"
#include "step/step.h"

namespace exactsplit {

// Lets jobs on the same rows freeze their columns once (journal/shared-scans.md). A job takes all of its columns from
// the ResultCache, after waiting for a job that is freezing them, or else freezes all and adds them.
class FrozenColumns {
 public:
  // Returns false if the input is so small that a further step would cost more than it saves.
  static bool is_worthwhile(const JobContext& context);

  // `context` must outlive this object, and this object its step. Other jobs may wait until it is destroyed.
  explicit FrozenColumns(const JobContext& context);

  [[nodiscard]] std::unique_ptr<Step> create_lookup_step(double progress);
  // Returns nothing unless the lookup has found all columns.
  [[nodiscard]] std::optional<Manifest> read_decision(const ResultEntries& decision) const;

  // Call it before each step of freezing.
  void renew_claim() { claim_.record_task(); }
  // Does nothing if the manifest is too large for one decision.
  void insert_manifest(const Manifest& manifest) const;

 private:
  class LookupStep;

  [[nodiscard]] uint64_t get_max_manifest_bytes() const;

  const JobContext& context_;
  ResultCache results_;
  std::vector<ResultDigest> column_digests_;  // In the order of Job::columns.
  CountingClaim claim_;
};

}  // namespace exactsplit
