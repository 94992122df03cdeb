#include "jobs/apply/decision_file.h"

#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <parquet/arrow/writer.h>

#include "render/output_columns.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// Collects the columns of the rows that pass the filter.
class DecisionTable {
 public:
  DecisionTable(const Settings& settings, std::span<const uint8_t> classes)
      : offsets_(list_unfiltered_offsets(classes)) {
    arrow::StringBuilder builder;
    PARQUET_THROW_NOT_OK(builder.AppendValues(settings.treatment.values));
    PARQUET_THROW_NOT_OK(builder.Finish(&treatment_names_));
    properties_.compression(parquet::Compression::SNAPPY)->enable_page_checksum();
  }

  void add_key_column(const KeyColumn& key, std::shared_ptr<arrow::Array> array) {
    properties_.disable_dictionary(key.get_field()->name());
    add_column(key.get_field()->name(), std::move(array));
  }

  void add_column(std::string_view name, std::shared_ptr<arrow::Array> array) {
    fields_.push_back(arrow::field(std::string(name), array->type()));
    arrays_.push_back(std::move(array));
  }

  // `get_value` maps a row's offset to its value, or to an optional value.
  template <typename Builder, typename Function>
  [[nodiscard]] std::shared_ptr<arrow::Array> build_array(Function get_value) const {
    Builder builder;
    PARQUET_THROW_NOT_OK(builder.Reserve(offsets_.size()));
    for (const uint32_t offset : offsets_) {
      const std::optional<typename Builder::value_type> value = get_value(offset);
      value ? builder.UnsafeAppend(*value) : builder.UnsafeAppendNull();
    }
    PARQUET_ASSIGN_OR_THROW(auto array, builder.Finish());
    return array;
  }

  template <typename Function>
  void add_treatment_column(std::string_view name, Function get_treatment) {
    add_column(name, std::make_shared<arrow::DictionaryArray>(arrow::dictionary(arrow::int8(), arrow::utf8()),
                                                              build_array<arrow::Int8Builder>(get_treatment),
                                                              treatment_names_));
  }

  DecisionFile encode_file() {
    const auto table = arrow::Table::Make(arrow::schema(fields_), arrays_);
    PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::BufferOutputStream::Create());
    PARQUET_THROW_NOT_OK(parquet::arrow::WriteTable(*table, arrow::default_memory_pool(), stream,
                                                    parquet::DEFAULT_MAX_ROW_GROUP_LENGTH, properties_.build()));
    PARQUET_ASSIGN_OR_THROW(const auto buffer, stream->Finish());
    return {buffer->ToString(), offsets_.size()};
  }

 private:
  std::vector<uint32_t> offsets_;
  std::shared_ptr<arrow::Array> treatment_names_;
  parquet::WriterProperties::Builder properties_;
  arrow::FieldVector fields_;
  arrow::ArrayVector arrays_;
};

}  // namespace

std::vector<std::string> list_decision_columns(const Settings& settings) {
  std::vector<std::string> names = {std::string(kLeafColumn), std::string(kTreatmentColumn)};
  for (const CutoffSettings& cutoff : settings.cutoffs) {
    names.push_back(get_cutoff_column(cutoff));
    if (cutoff.objective == Objective::kUplift) names.push_back(get_cutoff_treatment_column(cutoff));
  }
  return names;
}

DecisionFile encode_decision_file(const JobContext& context, const Policy& policy, const PolicyRouter& router,
                                  std::span<const KeyColumn> keys, RowRange rows) {
  const Dataset& dataset = *context.dataset;
  RowClasses classes(rows.size());
  mark_filtered_rows(context, rows, classes);
  DecisionTable table(policy.settings, classes);
  for (const KeyColumn& key : keys) table.add_key_column(key, key.read_array(dataset, rows, classes));

  const std::vector<uint32_t> leaves = router.route_rows(dataset, rows, classes);
  table.add_column(kLeafColumn, table.build_array<arrow::Int64Builder>(
                                    [&](size_t offset) { return policy.nodes[leaves[offset]].id; }));
  table.add_treatment_column(kTreatmentColumn, [&](size_t offset) { return policy.nodes[leaves[offset]].treatment; });

  std::vector<uint8_t> is_selected(rows.size());
  for (size_t index = 0; index < policy.settings.cutoffs.size(); ++index) {
    const CutoffSettings& cutoff = policy.settings.cutoffs[index];
    const auto get_rule = [&](size_t offset) -> auto& {
      return policy.cutoffs[router.get_rule_index(index, leaves[offset])];
    };
    visit_numbers(dataset, cutoff.score, rows, [&](size_t offset, double score) {
      is_selected[offset] = selects_score(cutoff.select, get_rule(offset), score);
    });
    table.add_column(get_cutoff_column(cutoff),
                     table.build_array<arrow::BooleanBuilder>([&](size_t offset) { return is_selected[offset] != 0; }));
    if (cutoff.objective != Objective::kUplift) continue;
    table.add_treatment_column(get_cutoff_treatment_column(cutoff), [&](size_t offset) {
      return is_selected[offset] != 0 ? get_rule(offset).treatment : std::nullopt;
    });
  }
  return table.encode_file();
}

}  // namespace exactsplit
