#include "jobs/train/skippable_check.h"

#include <algorithm>

namespace exactsplit {
namespace {

// The partial of a member that knows the result. As an unterminated varint, it differs from all encoded histograms.
constexpr ByteView kPassedPartial = "\xff";

bool has_passed(std::span<const ByteView> partials) { return std::ranges::count(partials, kPassedPartial) > 0; }

class SkippableCheck final : public Step {
 public:
  SkippableCheck(std::unique_ptr<Step> check, bool is_known_to_pass)
      : check_(std::move(check)), is_known_to_pass_(is_known_to_pass) {}

  [[nodiscard]] StepLayout get_layout() const override { return check_->get_layout(); }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return is_known_to_pass_ ? Bytes(kPassedPartial) : check_->compute_partial(task, shard);
  }

  [[nodiscard]] ColumnReads list_reads(uint32_t tile_index, RowRange shard) const override {
    return is_known_to_pass_ ? ColumnReads() : check_->list_reads(tile_index, shard);
  }

  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override {
    return has_passed(partials) ? Bytes(kPassedPartial) : check_->merge_partials(task, partials);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    return has_passed(partials) ? TileResult() : check_->finalize_tile(task, partials);
  }

 private:
  std::unique_ptr<Step> check_;
  bool is_known_to_pass_;
};

}  // namespace

std::unique_ptr<Step> create_skippable_check(std::unique_ptr<Step> check, bool is_known_to_pass) {
  return std::make_unique<SkippableCheck>(std::move(check), is_known_to_pass);
}

}  // namespace exactsplit
