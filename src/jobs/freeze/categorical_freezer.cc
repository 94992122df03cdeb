#include <algorithm>
#include <iterator>
#include <vector>

#include "jobs/freeze/column_freezer.h"
#include "jobs/freeze/shard_values.h"

namespace exactsplit {
namespace {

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
  CategoricalFreezer(const JobContext& context, const std::string& column_name)
      : context_(context), column_name_(column_name) {}

  [[nodiscard]] uint64_t estimate_memory_bytes() const override {
    return estimate_partial_bytes(estimate_worker_row_count(context_));
  }

  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const override {
    return 4 * std::min<uint64_t>(row_count, kMaxEdgeCount);
  }

  [[nodiscard]] ColumnReads list_reads(RowRange shard) const override { return {{column_name_, shard}}; }

  [[nodiscard]] Bytes compute_partial(RowRange shard) const override {
    const std::vector<std::string> texts = read_shard_categories(context_, column_name_, shard);
    check_category_count(texts.size());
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
    return encode_categories(categories);
  }

  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const override {
    return merge_partials(partials);
  }

  std::optional<ManifestColumn> apply_decision(ByteView decision) override {
    const Categories categories = decode_categories(decision);
    return create_categorical_column(column_name_, {categories.begin(), categories.end()});
  }

 private:
  void check_category_count(size_t category_count) const {
    if (category_count <= kMaxEdgeCount) return;
    throw_invalid_input(
        "cannot freeze categorical column {:?}: it has more than {} distinct values; group its values, or remove it "
        "from `categorical` or `features`",
        column_name_, kMaxEdgeCount);
  }

  const JobContext& context_;
  const std::string& column_name_;
};

}  // namespace

std::unique_ptr<ColumnFreezer> create_categorical_freezer(const JobContext& context, const std::string& column_name) {
  return std::make_unique<CategoricalFreezer>(context, column_name);
}

}  // namespace exactsplit
