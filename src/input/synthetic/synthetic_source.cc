#include "input/synthetic/synthetic_source.h"

#include <algorithm>

#include "input/synthetic/synthetic_loans.h"

namespace exactsplit {

SyntheticSource::SyntheticSource(const Inventory& inventory) {
  for (size_t index = 0; index < inventory.files.size(); ++index) {
    const std::string& uri = inventory.files[index].uri;
    if (uri.starts_with(kSyntheticScheme)) generators_by_file_index_.try_emplace(index, uri);
  }
}

bool SyntheticSource::read_column(const FileSlice& slice, const std::string& column_name, ColumnSink& sink) {
  const auto& [table, names] = generators_by_file_index_.at(slice.file_index);
  const std::optional<size_t> column_index = names.find_index(column_name, kSyntheticScheme);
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

NumberGatherer SyntheticSource::create_gatherer(size_t file_index, const std::string& column_name,
                                                uint64_t base_row) const {
  const Generator& generator = generators_by_file_index_.at(file_index);
  const std::optional<size_t> column_index = generator.names.find_index(column_name, kSyntheticScheme);
  if (!column_index || *column_index == generator.table->get_treatment_column()) return {};
  return [&generator, index = *column_index, base_row](std::span<const uint32_t> row_offsets, std::span<float> values) {
    dynamic_cast<const SyntheticLoans&>(*generator.table).gather_column(index, base_row, row_offsets, values);
  };
}

}  // namespace exactsplit
