#include "jobs/train/allocation_step.h"

#include <mutex>
#include <optional>
#include <utility>

#include "jobs/train/totals_encoding.h"

namespace exactsplit {
namespace {

constexpr uint64_t kAllocationKey = 0;

void write_numbers(ByteWriter& writer, std::initializer_list<double> numbers) {
  for (const double number : numbers) writer.write_fixed(number);
}

void read_numbers(ByteReader& reader, std::initializer_list<double*> numbers) {
  for (double* number : numbers) *number = reader.read_fixed<double>();
}

Bytes encode_allocation(const Allocation& allocation) {
  ByteWriter writer;
  writer.write_varint(allocation.leaves.size());
  for (const LeafAllocation& leaf : allocation.leaves) {
    writer.write_varint(leaf.treatment);
    writer.write_varint(leaf.threshold ? 1 : 0);
    if (leaf.threshold) writer.write_fixed(*leaf.threshold);
    write_totals(writer, leaf.selection);
    write_numbers(writer, {leaf.value, leaf.event_count});
  }
  writer.write_varint(allocation.limits.size());
  for (const LimitResult& limit : allocation.limits)
    write_numbers(writer, {limit.usage, limit.slack, limit.shadow_price});
  write_numbers(writer, {allocation.value, allocation.bound, allocation.gap});
  return writer.take_bytes();
}

class AllocationStep final : public Step {
 public:
  AllocationStep(std::function<Allocation()> solve, double progress) : solve_(std::move(solve)), progress_(progress) {}

  [[nodiscard]] StepLayout get_layout() const override {
    return {"constraints", {{.partial_bytes = 1, .is_stealable = false}}, progress_, progress_};
  }

  Bytes compute_partial(const TileTask& /*task*/, RowRange /*shard*/) override { return create_partial(); }

  Bytes merge_partials(const TileTask& /*task*/, std::span<const ByteView> /*partials*/) override {
    return create_partial();
  }

  // A solve may outlast several epochs, each of which repeats this call.
  TileResult finalize_tile(const TileTask& /*task*/, std::span<const ByteView> /*partials*/) override {
    const std::scoped_lock lock(mutex_);
    if (!entry_) entry_ = encode_allocation(solve_());
    return {.entries = {{kAllocationKey, *entry_}}};
  }

 private:
  static Bytes create_partial() { return {'\0'}; }

  std::function<Allocation()> solve_;
  double progress_;
  std::mutex mutex_;
  std::optional<Bytes> entry_;
};

}  // namespace

std::unique_ptr<Step> create_allocation_step(std::function<Allocation()> solve, double progress) {
  return std::make_unique<AllocationStep>(std::move(solve), progress);
}

Allocation read_allocation(const ResultEntries& decision) {
  ByteReader reader(decision.at(kAllocationKey));
  Allocation allocation;
  allocation.leaves.resize(read_bounded_varint(reader, "node_count", reader.get_remaining().size()));
  for (LeafAllocation& leaf : allocation.leaves) {
    leaf.treatment = read_bounded_varint(reader, "treatment", kMaxTreatmentCount);
    if (reader.read_varint() != 0) leaf.threshold = reader.read_fixed<double>();
    leaf.selection = read_totals(reader);
    read_numbers(reader, {&leaf.value, &leaf.event_count});
  }
  allocation.limits.resize(read_bounded_varint(reader, "limit_count", reader.get_remaining().size()));
  for (LimitResult& limit : allocation.limits) read_numbers(reader, {&limit.usage, &limit.slack, &limit.shadow_price});
  read_numbers(reader, {&allocation.value, &allocation.bound, &allocation.gap});
  return allocation;
}

}  // namespace exactsplit
