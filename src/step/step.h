#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>

#include "common/bytes.h"
#include "common/range_set.h"
#include "input/cells/column_read.h"
#include "protocol/core/step_layout.h"

namespace exactsplit {

// A shard is a non-empty row range that one task processes. Its bounds are arbitrary: it may span files, and a worker
// with little memory uses smaller shards.
inline constexpr uint64_t kMaxShardRows = uint64_t{1} << 21;

// Sums one tile over one shard after the other, on one thread. After an exception it may only be destroyed.
class PartialBuilder {
 public:
  virtual ~PartialBuilder() = default;

  // Announces the shards that add_shard will probably get, in order. They stay valid while the builder exists.
  virtual void announce_shards(std::span<const RowRange> /*shards*/) {}
  // Adds the rows of `shard`. May return what flush would. `next_shard` probably follows, and is empty if none does.
  virtual std::optional<Bytes> add_shard(RowRange shard, RowRange next_shard) = 0;
  // Removes and returns the encoded partial sum of the added shards, if there are any.
  virtual std::optional<Bytes> flush() = 0;
};

enum class OtherJobWait : uint8_t {
  kNone,
  kIdle,       // The step waits, and the other job has started no task since the previous lookup round.
  kAdvancing,  // The step waits, and the other job has.
};

// One round of the pattern: compute locally, merge by tile, finalize at the owner, merge small results.
// A tile's result depends on no other tile, so it stays valid whichever workers are lost. A step knows nothing of
// workers, epochs or failures. All methods are called concurrently, and any call may be
// repeated, also while the first call still runs. Errors:
//   kRefused: the job is refused with this message.
//   kUnavailable from compute_partial: the shard is assigned to another worker.
//   Any other: the worker discards the step's partial sums and the tile is repeated. Repeated errors fail the job.
class Step {
 public:
  virtual ~Step() = default;

  [[nodiscard]] virtual StepLayout get_layout() const = 0;

  // Returns those parts of a tile, beyond task.cached_parts, that this worker has cached. Every member calls it before
  // a tile with parts starts, in each epoch. The tile's result may then omit the entries of cached parts.
  virtual TileLookup look_up_tile(const TileTask& /*task*/, bool /*is_owner*/) { return {}; }

  // Returns whether another job is about to cache much of what `tasks` lack. Each lookup round calls it once. The
  // lookup is repeated while any member waits, so that must end.
  virtual OtherJobWait check_other_jobs(std::span<const TileTask> /*tasks*/) { return OtherJobWait::kNone; }

  // Requests what tasks will need from other members, while the lookup is in progress. `shards` are those of the row
  // group, beginning with this member's. Returns at once.
  virtual void prefetch_row_state(std::span<const RowRange> /*shards*/) {}

  // Returns the encoded partial sum of the tile over the rows of `shard`.
  virtual Bytes compute_partial(const TileTask& task, RowRange shard) = 0;

  // Returns a builder of the tile's partial sums, which by default calls compute_partial for each shard.
  virtual std::unique_ptr<PartialBuilder> create_builder(const TileTask& task);

  // Returns the Dataset reads that compute_partial is expected to make, in order, omitting cached columns. It is called
  // ahead of the task, so that the bytes are fetched early and with few requests. A wrong list costs only time.
  [[nodiscard]] virtual ColumnReads list_reads(uint32_t /*tile_index*/, RowRange /*shard*/) const { return {}; }

  // Returns the encoded sum of two or more `partials`, which cover disjoint rows and have no particular order.
  virtual Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) = 0;

  // Runs at the tile's owner. The one or more `partials` together cover every input row exactly once.
  virtual TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) = 0;

  // Combines two unequal entries that tiles returned for one key. The operation must be commutative, associative and
  // idempotent. It runs on the protocol thread. A step whose tiles use distinct keys needs no override.
  virtual void merge_entry(uint64_t /*key*/, ByteView /*entry*/, Bytes& /*merged*/) const {}
};

struct JobOutput {
  Bytes result;            // What `exactsplit result` prints, such as the policy bytes.
  nlohmann::json details;  // An object that is stored in the outcome: row_count, manifest, data_fingerprint.
  nlohmann::json statistics = nlohmann::json::object();  // Further members of the run report.
  bool is_manifest_retained = false;                     // By try_retain_small_content.
};

// The sequence of steps of one job. Every member runs its own copy, whose state is a pure function of the JobContext
// and the decisions so far. A worker that joins late calls create_step and apply_decision without running any tile.
// No method is called concurrently with another, or with a task of one of the program's steps.
class JobProgram {
 public:
  virtual ~JobProgram() = default;

  // Returns the next step, which has at least one tile and may refer to the program, or null after the last step.
  virtual std::unique_ptr<Step> create_step() = 0;

  // Applies the decision of the last created step, which is already destroyed. May throw kRefused.
  virtual void apply_decision(const ResultEntries& decision) = 0;

  // Stores the objects that the outcome cites, such as a frozen manifest, and returns the output. Called after the last
  // step, usually on one member, and again after kUnavailable.
  virtual JobOutput build_output() = 0;
};

}  // namespace exactsplit
