#include "input/synthetic/synthetic_source.h"

#include <algorithm>

namespace exactsplit {

SyntheticSource::SyntheticSource(const Inventory& inventory) {
  for (size_t index = 0; index < inventory.files.size(); ++index) {
    const std::string& uri = inventory.files[index].uri;
    if (uri.starts_with(kSyntheticScheme)) generators_by_file_index_.try_emplace(index, uri);
  }
}

bool SyntheticSource::read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) {
  const auto& [table, names] = generators_by_file_index_.at(slice.file_index);
  const std::optional<size_t> column_index = names.find_index(rules.name, kSyntheticScheme);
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
