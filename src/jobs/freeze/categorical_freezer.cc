#include <algorithm>
#include <iterator>
#include <mutex>
#include <vector>

#include "input/dataset.h"
#include "jobs/freeze/column_freezer.h"
#include "jobs/freeze/shard_values.h"
#include "jobs/memory/memory_demand.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxCategoryBytes = size_t{16} << 10;

using Categories = std::vector<ByteView>;

Bytes encode_categories(const Categories& categories) {
  ByteWriter writer;
  for (const ByteView category : categories) writer.write_string(category);
  return writer.take_bytes();
}

Categories decode_categories(ByteView encoded) {
  Categories categories;
  for (ByteReader reader(encoded); !reader.is_at_end();) categories.push_back(reader.read_string());
  return categories;
}

// Partials and the decision list distinct categories in byte order.
class CategoricalFreezer : public ColumnFreezer {
 public:
  CategoricalFreezer(const JobContext& context, const std::string& column_name,
                     const CategoryReserver& reserve_categories)
      : context_(context), column_name_(column_name), reserve_categories_(reserve_categories) {}

  [[nodiscard]] uint64_t estimate_memory_bytes() const override {
    const uint64_t category_count = std::min<uint64_t>(context_.dataset->get_row_count(), kMaxEdgeCount);
    return estimate_category_memory(category_count, category_count * kAssumedCategoryBytes);
  }

  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const override {
    return 4 * std::min<uint64_t>(row_count, kMaxEdgeCount);
  }

  [[nodiscard]] ColumnReads list_reads(RowRange shard) const override { return {{column_name_, shard}}; }

  [[nodiscard]] Bytes compute_partial(RowRange shard) const override {
    const std::vector<std::string> texts = read_shard_categories(
        context_, column_name_, shard, std::bind_front(&CategoricalFreezer::grow_reservation, this));
    check_category_count(texts.size());
    for (const std::string& text : texts) check_category_length(text);
    Categories categories(texts.begin(), texts.end());
    std::ranges::sort(categories);
    return encode_categories(categories);
  }

  [[nodiscard]] Bytes merge_partials(std::span<const ByteView> partials) const override {
    Categories categories;
    for (const ByteView partial : partials) {
      Categories merged;
      std::ranges::set_union(categories, decode_categories(partial), std::back_inserter(merged));
      check_category_count(merged.size());
      categories = std::move(merged);
    }
    reserve_memory(categories);
    return encode_categories(categories);
  }

  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const override {
    return merge_partials(partials);
  }

  std::optional<ManifestColumn> apply_decision(ByteView decision) override {
    const Categories categories = decode_categories(decision);
    reserve_memory(categories);
    return create_categorical_column(column_name_, {categories.begin(), categories.end()});
  }

 private:
  void reserve_memory(const Categories& categories) const {
    uint64_t text_bytes = 0;
    for (const ByteView category : categories) text_bytes += category.size();
    grow_reservation(categories.size(), text_bytes);
  }

  // Reserves the largest set of categories that this worker has had.
  void grow_reservation(uint64_t category_count, uint64_t text_bytes) const {
    constexpr uint64_t kMinGrowthBytes = uint64_t{64} << 10;
    const std::lock_guard lock(mutex_);
    if (text_bytes < reserved_text_bytes_ + kMinGrowthBytes) return;
    category_count = std::max(category_count, reserved_category_count_);
    reserve_categories_(category_count - reserved_category_count_, text_bytes - reserved_text_bytes_);
    reserved_category_count_ = category_count;
    reserved_text_bytes_ = text_bytes;
  }

  void check_category_count(size_t category_count) const {
    if (category_count <= kMaxEdgeCount) return;
    throw_invalid_input(
        "cannot freeze categorical column {:?}: it has more than {} distinct values; group its values, or remove it "
        "from `categorical` or `features`",
        column_name_, kMaxEdgeCount);
  }

  void check_category_length(std::string_view text) const {
    if (text.size() <= kMaxCategoryBytes || context_.job->input.is_replay_before_release_07()) return;
    throw_invalid_input(
        "cannot freeze categorical column {:?}: it has a value of more than {} bytes; shorten its values, or remove it "
        "from `categorical` and `features`",
        column_name_, kMaxCategoryBytes);
  }

  const JobContext& context_;
  const std::string& column_name_;
  const CategoryReserver& reserve_categories_;
  mutable std::mutex mutex_;
  mutable uint64_t reserved_category_count_ = 0;
  mutable uint64_t reserved_text_bytes_ = 0;
};

}  // namespace

std::unique_ptr<ColumnFreezer> create_categorical_freezer(const JobContext& context, const std::string& column_name,
                                                          const CategoryReserver& reserve_categories) {
  return std::make_unique<CategoricalFreezer>(context, column_name, reserve_categories);
}

}  // namespace exactsplit
