#include "input/synthetic/synthetic_table.h"

#include <fmt/format.h>

#include "input/synthetic/realistic_table.h"
#include "input/synthetic/synthetic_loans.h"

namespace exactsplit {

SyntheticTable::SyntheticTable(const SyntheticParameters& parameters) : parameters_(parameters) {
  validate_synthetic_parameters(parameters);
  for (uint32_t index = 0; index < parameters.feature_count; ++index) {
    column_names_.push_back(fmt::format("f{:04}", index));
  }
  column_names_.insert(column_names_.end(), {"risk_score", "uplift_score", "accepted", "offer"});
  treatment_names_.emplace_back("control");
  for (uint32_t index = 1; index < parameters.treatment_count; ++index) {
    treatment_names_.push_back(fmt::format("offer_{}", index));
  }
}

ValueType SyntheticTable::get_column_type(uint32_t column_index) const {
  if (column_index < parameters_.feature_count) return get_feature_type(column_index);
  if (column_index == get_label_column()) return ValueType::kSigned;
  return column_index == get_treatment_column() ? ValueType::kText : ValueType::kFloat;
}

std::vector<ColumnDescription> SyntheticTable::describe_columns() const {
  std::vector<ColumnDescription> columns;
  columns.reserve(column_names_.size());
  for (const std::string& name : column_names_) columns.push_back({name, get_column_type(columns.size())});
  return columns;
}

std::unique_ptr<const SyntheticTable> create_synthetic_table(const SyntheticParameters& parameters) {
  if (parameters.model == SyntheticModel::kRealistic) return std::make_unique<RealisticTable>(parameters);
  return std::make_unique<SyntheticLoans>(parameters);
}

}  // namespace exactsplit
