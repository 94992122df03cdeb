#include "input/synthetic/synthetic_source.h"

#include <algorithm>
#include <charconv>

namespace exactsplit {
namespace {

std::optional<size_t> find_column_index(const SyntheticTable& table, std::string_view name) {
  const std::vector<std::string>& names = table.get_column_names();
  size_t index = names.size();
  if (name.starts_with('f')) std::from_chars(name.data() + 1, name.data() + name.size(), index);
  if (index < names.size() && names[index] == name) return index;
  for (index = table.get_parameters().feature_count; index < names.size(); ++index) {
    if (names[index] == name) return index;
  }
  return std::nullopt;
}

}  // namespace

SyntheticSource::SyntheticSource(const Inventory& inventory, JobCache& cache) : inventory_(inventory), cache_(cache) {
  if (inventory.files.size() == 1 && inventory.files.front().uri.starts_with(kSyntheticScheme))
    only_table_ = get_table(0);
}

std::shared_ptr<const SyntheticTable> SyntheticSource::get_table(size_t file_index) {
  constexpr uint64_t kBytesPerTable = uint64_t{64} << 10;
  constexpr uint64_t kBytesPerColumn = 160;  // Its name and distribution, in vectors that have grown by doubling.
  if (only_table_) return only_table_;
  const std::string& uri = inventory_.files[file_index].uri;
  return cache_.find_or_create_object<const SyntheticTable>({"synthetic-table/" + uri}, [&] {
    const SyntheticParameters parameters = parse_synthetic_uri(uri);
    return SizedObject<const SyntheticTable>{create_synthetic_table(parameters),
                                             kBytesPerTable + kBytesPerColumn * parameters.feature_count};
  });
}

bool SyntheticSource::read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) {
  const std::shared_ptr<const SyntheticTable> table = get_table(slice.file_index);
  const std::optional<size_t> column_index = find_column_index(*table, rules.name);
  if (!column_index) return false;
  std::vector<std::string_view> dictionary;
  if (*column_index == table->get_treatment_column()) {
    dictionary.assign(table->get_treatment_names().begin(), table->get_treatment_names().end());
  } else if (table->get_column_type(*column_index) == ValueType::kBoolean && !sink.is_numeric()) {
    dictionary = {"false", "true"};
  }
  if (!dictionary.empty()) sink.set_dictionary(dictionary, '.');
  alignas(64) std::array<float, kMaxBatchRows> buffer;
  std::array<uint32_t, kMaxBatchRows> indices;
  for (uint64_t row = slice.rows.begin; row < slice.rows.end; row += kMaxBatchRows) {
    const std::span<float> values(buffer.data(), std::min<uint64_t>(kMaxBatchRows, slice.rows.end - row));
    table->generate_column(*column_index, row, values);
    if (dictionary.empty()) {
      sink.append_numbers(values);
    } else {
      std::ranges::transform(values, indices.begin(), [](float value) { return static_cast<int32_t>(value); });
      sink.append_indices({indices.data(), values.size()});
    }
  }
  return true;
}

}  // namespace exactsplit
