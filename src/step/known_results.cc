#include "step/known_results.h"

#include <algorithm>

namespace exactsplit {
namespace {

// Begins the partial of a member that knows the result, whose entries follow. No varint is that long.
constexpr ByteView kKnownPrefix = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

Bytes encode_known_partial(const ResultEntries& entries) {
  ByteWriter writer;
  for (const auto& [key, entry] : entries) {
    writer.write_varint(key);
    writer.write_string(entry);
  }
  return Bytes(kKnownPrefix) + writer.take_bytes();
}

std::optional<ByteView> find_known_partial(std::span<const ByteView> partials) {
  const auto known = std::ranges::find_if(partials, [](ByteView partial) { return partial.starts_with(kKnownPrefix); });
  return known == partials.end() ? std::nullopt : std::optional(*known);
}

class KnownResultStep final : public Step {
 public:
  KnownResultStep(std::unique_ptr<Step> step, KnownResultLookup find_result)
      : step_(std::move(step)), find_result_(std::move(find_result)) {}

  [[nodiscard]] StepLayout get_layout() const override { return step_->get_layout(); }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    const std::optional<ResultEntries> entries = find_result_(task.tile_index);
    return entries ? encode_known_partial(*entries) : step_->compute_partial(task, shard);
  }

  std::unique_ptr<PartialBuilder> create_builder(const TileTask& task) override {
    return find_result_(task.tile_index) ? Step::create_builder(task) : step_->create_builder(task);
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return find_result_(tile_index) ? ColumnReads() : step_->list_reads(tile_index, shard);
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    const std::optional<ByteView> known = find_known_partial(partials);
    return known ? Bytes(*known) : step_->merge_partials(task, partials);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    const std::optional<ByteView> known = find_known_partial(partials);
    if (!known) return step_->finalize_tile(task, partials);
    TileResult result;
    for (ByteReader reader(known->substr(kKnownPrefix.size())); !reader.is_at_end();) {
      const uint64_t key = reader.read_varint();
      result.entries[key] = reader.read_string();
    }
    return result;
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    step_->merge_entry(key, entry, merged);
  }

 private:
  std::unique_ptr<Step> step_;
  KnownResultLookup find_result_;
};

}  // namespace

std::unique_ptr<Step> skip_known_tiles(std::unique_ptr<Step> step, KnownResultLookup find_result) {
  return step ? std::make_unique<KnownResultStep>(std::move(step), std::move(find_result)) : nullptr;
}

void record_passed_check(JobCache& cache, const CacheKey& key) {
  cache.find_or_create_object<bool>(key, [] { return SizedObject<bool>{std::make_shared<bool>(true), sizeof(bool)}; });
}

std::optional<ResultEntries> find_passed_check(JobCache& cache, const CacheKey& key) {
  return cache.contains_entry(key) ? std::optional(ResultEntries()) : std::nullopt;
}

}  // namespace exactsplit
