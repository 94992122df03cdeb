#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "input/inventory/inventory.h"

namespace exactsplit {

// From the weakest to the strongest evidence of training rows. See docs/analysis.md#training-rows.
enum class FileOverlap : uint8_t { kUnknown, kHidden, kReplaced, kShared };

// Returns the "training_overlap" of a result.
std::string_view get_name(FileOverlap overlap);

// What the store keeps of a training job's input after `gc` has removed the job and its inventory: hashes of the files'
// identities and locations, about 16 bytes for each file. Thread-safe.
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
  bool is_replay_ = false;
  std::vector<uint64_t> hashes_;  // Ascending.
};

}  // namespace exactsplit
