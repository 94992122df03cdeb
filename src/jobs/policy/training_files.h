#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "input/inventory/inventory.h"

namespace exactsplit {

// From the weakest to the strongest evidence of training rows. See docs/analysis.md#training-rows.
enum class FileOverlap : uint8_t { kUnknown, kHidden, kReplaced, kShared };

// Returns the "training_overlap" of a result.
std::string_view get_name(FileOverlap overlap);

// What the store keeps of a training job's input after `gc` has removed the job and its inventory: the files'
// locations, and hashes of their identities. Thread-safe.
class TrainingFiles {
 public:
  // `is_replay` tells whether `verify` ran the job.
  TrainingFiles(const Inventory& inventory, bool is_replay);
  // Takes a result of encode_files, whose format is permanent. Throws kInternal if it is malformed.
  explicit TrainingFiles(ByteView encoded);

  [[nodiscard]] Bytes encode_files() const;
  [[nodiscard]] bool is_replay() const { return is_replay_; }

  // Returns kShared if `inventory` has one of the files, or else kReplaced if one of its paths covers the location of
  // one, whose rows a compaction may have kept, or else kUnknown.
  [[nodiscard]] FileOverlap compare_files(const Inventory& inventory) const;

 private:
  // Returns those of `locations_` that begin with `prefix`.
  [[nodiscard]] std::span<const std::string> find_locations(std::string_view prefix) const;

  bool is_replay_ = false;
  std::vector<uint64_t> hashes_;        // Ascending.
  std::vector<std::string> locations_;  // Ascending.
};

}  // namespace exactsplit
