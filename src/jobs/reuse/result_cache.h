#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "model/manifest.h"
#include "step/job_context.h"

namespace exactsplit {

// 128 bits of a SHA-256.
using ResultDigest = std::array<char, 32>;

ResultDigest compute_result_digest(ByteView description);

struct ResultKey {
  ResultDigest group;  // From a ResultCache, so it names the rows. Such as a column.
  ResultDigest item;   // Such as a tree node.
};

// Results that are inserted and evicted together.
struct ResultBatch {
  // Ends a result, which consists of the bytes that were appended to `content` since the previous call.
  void end_result(const ResultKey& key) { ends.emplace_back(key, content.size()); }

  Bytes content;
  std::vector<std::pair<ResultKey, size_t>> ends;
};

struct CachedResult {
  ByteView content;
  std::shared_ptr<const void> pin;  // Keeps `content` valid, and its batch in the cache.
  uint64_t batch_number = 0;
};

enum class ResultOrigin : uint8_t { kAnyJob, kOtherJobs };

// Returns the job's parameter `reuse_histograms`, or else true. Throws kRefused if it is invalid.
bool parse_histogram_reuse(const nlohmann::json& parameters);

// One job's access to the sums over all of its counted rows that this worker has finalized, in this job or another
// (journal/kept-histograms.md). They are in memory, checksummed, and may be missing at any time. Thread-safe.
class ResultCache {
 public:
  // `context` must outlive the cache.
  explicit ResultCache(const JobContext& context);

  // False if the job has turned reuse off. It then finds only its own results, which end with it.
  [[nodiscard]] bool is_shared() const { return is_shared_; }

  // Return the digest of the job's rows, classes, strata and sums together with the argument.
  [[nodiscard]] ResultDigest compute_group_digest(ByteView description) const;
  [[nodiscard]] ResultDigest compute_column_digest(const ManifestColumn& column) const;

  // Returns false only if find_result would find no item of `group`.
  [[nodiscard]] bool contains_group(const ResultDigest& group, ResultOrigin origin) const;
  // Erases the batch of a corrupt result, and returns nothing.
  [[nodiscard]] std::optional<CachedResult> find_result(const ResultKey& key, ResultOrigin origin) const;

  // Does nothing if there is no room.
  void insert_batch(const ResultBatch& batch) const;
  void erase_batch(uint64_t batch_number) const;

 private:
  struct Index;
  class StoredBatch;

  const JobContext& context_;
  bool is_shared_;
  uint64_t job_checksum_;
  std::string rows_digest_;
  std::shared_ptr<Index> index_;
};

}  // namespace exactsplit
