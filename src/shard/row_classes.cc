#include "shard/row_classes.h"

#include <algorithm>
#include <span>

#include "cache/cache.h"
#include "common/hash.h"
#include "filter/filter_condition.h"
#include "input/cells/column_rules.h"
#include "input/dataset.h"
#include "input/text_batches.h"
#include "model/job.h"
#include "model/text.h"
#include "shard/amount_reader.h"
#include "shard/chunked_read.h"
#include "shard/class_summary.h"
#include "shard/piece_cache.h"

namespace exactsplit {
namespace {

constexpr uint8_t kUnknownIndex = kFilteredRowClass;

struct ClassifiedShard {
  RowClasses classes;
  ClassSummary summary;
  uint64_t first_row = 0;  // In the inventory by which `summary` numbers the rows of unknown values.
};

// The label or treatment column of a chunk, matched against the declared values.
struct ClassColumn {
  std::vector<uint8_t> value_indices;  // For each row, an index among the declared values, or kUnknownIndex.
  UnknownValues unknown_values;        // Of the rows that pass the filter.
};

// Applies no CellRules, so that an error names unknown values as the files spell them.
ClassColumn read_class_column(const Dataset& dataset, const std::string& column_name,
                              std::span<const std::string> declared_values, RowRange rows,
                              std::span<const uint8_t> classes) {
  ClassColumn column{std::vector<uint8_t>(rows.size())};
  const auto match_batch = [&](uint64_t offset, const TextColumn& batch) {
    std::vector<uint8_t> indices_by_code;
    for (const std::string& text : batch.texts) {
      const auto match = std::ranges::find(declared_values, normalize_class_text(text));
      indices_by_code.push_back(match == declared_values.end() ? kUnknownIndex : match - declared_values.begin());
    }
    std::ranges::transform(batch.codes, column.value_indices.data() + offset,
                           [indices = indices_by_code.data()](uint32_t code) { return indices[code]; });
    if (std::ranges::count(indices_by_code, kUnknownIndex) == 0) return;
    for (const uint32_t code : batch.codes) {
      if (indices_by_code[code] == kUnknownIndex && classes[offset] != kFilteredRowClass)
        column.unknown_values.add_value(batch.texts[code], {.row_count = 1, .first_row = rows.begin + offset});
      ++offset;
    }
  };
  read_text_batches(dataset, column_name, rows, CellRules{}, match_batch, ignore_filtered_rows(classes));
  return column;
}

// An outcome's label is whether its y is not 0.
ClassColumn convert_amounts_to_labels(std::span<const int64_t> amounts) {
  ClassColumn column{std::vector<uint8_t>(amounts.size())};
  std::ranges::transform(amounts, column.value_indices.begin(),
                         [](int64_t amount) { return amount == 0 ? kNegativeLabel : kPositiveLabel; });
  return column;
}

// Fills `classes`, which starts as zeros, for the chunk `rows`.
ClassSummary classify_chunk(const JobContext& context, RowRange rows, std::span<uint8_t> classes,
                            bool filters_invalid_rows = false) {
  const Settings& settings = context.job->settings;
  const Dataset& dataset = *context.dataset;
  mark_filtered_rows(context, rows, classes);
  const ChunkAmounts amounts = settings.sums ? read_chunk_amounts(context, rows, classes) : ChunkAmounts();
  const ClassColumn labels =
      settings.has_outcome() ? convert_amounts_to_labels(amounts.amounts)
                             : read_class_column(dataset, settings.label.column, settings.label.values, rows, classes);
  const ClassColumn treatments = settings.treatment.column ? read_class_column(dataset, *settings.treatment.column,
                                                                               settings.treatment.values, rows, classes)
                                                           : ClassColumn{std::vector<uint8_t>(rows.size())};

  ClassSummary summary(settings.get_class_count());
  for (size_t offset = 0; offset < classes.size(); ++offset) {
    const uint8_t label = labels.value_indices[offset];
    const uint8_t treatment = treatments.value_indices[offset];
    if (classes[offset] == kFilteredRowClass) {
      ++summary.filtered_row_count;
    } else if (label == kUnknownIndex || treatment == kUnknownIndex) {
      ++summary.invalid_row_count;
      if (filters_invalid_rows) classes[offset] = kFilteredRowClass;
    } else {
      classes[offset] = get_class_index(treatment, label);
      ++summary.class_counts[get_class_index(treatment, label)];
    }
  }
  if (filters_invalid_rows) {
    for (const uint32_t offset : amounts.invalid_offsets) classes[offset] = kFilteredRowClass;
  }
  summary.invalid_amounts = amounts.invalid;
  summary.invalid_row_count += amounts.invalid.row_count;
  summary.unknown_labels = labels.unknown_values;
  summary.unknown_treatments = treatments.unknown_values;
  return summary;
}

std::vector<std::string> list_class_columns(const Settings& settings) {
  std::vector<std::string> names(settings.filter.size());
  std::ranges::transform(settings.filter, names.begin(), &FilterCondition::column);
  if (!settings.has_outcome()) names.push_back(settings.label.column);
  for (const std::string& name : settings.list_summed_columns()) names.push_back(name);
  if (settings.treatment.column) names.push_back(*settings.treatment.column);
  return names;
}

CacheKey create_class_key(const JobContext& context, const RowIdentity& identity) {
  return {fmt::format("classes/{}/{}", compute_class_rules_digest(context), identity.digest)};
}

bool uses_filtered_rows(const JobContext& context) {
  return context.traits.uses_filtered_rows(context.parameters, *context.job);
}

void record_filtered_rows(const JobContext& context, RowRange shard, const RowClasses& classes) {
  if (!context.job->settings.filter.empty() && !uses_filtered_rows(context))
    context.dataset->record_filtered_rows(shard, classes);
}

SizedObject<const ClassifiedShard> classify_shard(const JobContext& context, RowRange shard) {
  const auto classify_piece = [&](RowRange rows) {
    Bytes classes(rows.size(), 0);
    const ClassSummary summary =
        classify_chunk(context, rows, {reinterpret_cast<uint8_t*>(classes.data()), classes.size()});
    return PieceData{std::move(classes), summary.encode_summary(), summary.invalid_row_count == 0};
  };
  RowClasses classes;
  classes.reserve(shard.size());
  ClassSummary summary(context.job->settings.get_class_count());
  for (const PieceData& piece :
       read_pieces(context, fmt::format("piece_classes/{}/", compute_class_rules_digest(context)),
                   list_class_columns(context.job->settings), shard, classify_piece)) {
    classes.insert(classes.end(), piece.row_values.begin(), piece.row_values.end());
    summary.add_encoded_summary(piece.summary);
  }
  record_filtered_rows(context, shard, classes);
  const uint64_t size_bytes = classes.size() + summary.encode_summary().size();
  return {std::make_shared<ClassifiedShard>(std::move(classes), std::move(summary), shard.begin), size_bytes};
}

std::shared_ptr<const ClassifiedShard> get_classified_shard(const JobContext& context, RowRange shard) {
  const CacheKey key = create_class_key(context, *context.dataset->identify_rows(shard));
  return context.cache->find_or_create_object<const ClassifiedShard>(key,
                                                                     [&] { return classify_shard(context, shard); });
}

}  // namespace

void mark_filtered_rows(const JobContext& context, RowRange rows, std::span<uint8_t> classes) {
  std::vector<const FilterCondition*> deferred_conditions;
  for (const FilterCondition& condition : context.job->settings.filter) {
    FilterPass pass(classes, /*is_final=*/false);
    apply_condition(*context.dataset, condition, rows, pass);
    if (pass.has_deferred_rows()) deferred_conditions.push_back(&condition);
  }
  FilterPass final_pass(classes, /*is_final=*/true);
  for (const FilterCondition* condition : deferred_conditions)
    apply_condition(*context.dataset, *condition, rows, final_pass);
}

RowPredicate ignore_filtered_rows(const JobContext& context, RowRange shard, RowRange rows, FilteredRows options) {
  if (context.job->settings.filter.empty()) return {};
  const std::shared_ptr<const RowClasses> classes = get_row_classes(context, shard);
  options.classes = std::span(*classes).subspan(rows.begin - shard.begin, rows.size());
  options.owner = classes;
  if (uses_filtered_rows(context)) options.skips_row_groups = false;
  return options;
}

std::shared_ptr<const RowClasses> get_row_classes(const JobContext& context, RowRange shard) {
  const auto classified = get_classified_shard(context, shard);
  if (classified->summary.invalid_row_count > 0) {
    throw_invalid_input("cannot classify rows {} to {}: {} rows have an unknown label or treatment", shard.begin,
                        shard.end - 1, classified->summary.invalid_row_count);
  }
  return {classified, &classified->classes};
}

std::shared_ptr<const RowClasses> get_valid_row_classes(const JobContext& context, RowRange shard) {
  const auto classified = get_classified_shard(context, shard);
  if (classified->summary.invalid_row_count == 0) return {classified, &classified->classes};
  auto classes = std::make_shared<RowClasses>(shard.size());
  read_in_chunks(context, list_class_columns(context.job->settings), shard, [&](RowRange rows) {
    classify_chunk(context, rows, std::span(*classes).subspan(rows.begin - shard.begin, rows.size()),
                   /*filters_invalid_rows=*/true);
  });
  return classes;
}

Bytes summarize_row_classes(const JobContext& context, RowRange shard) {
  auto classified = get_classified_shard(context, shard);
  if (classified->summary.invalid_row_count > 0 && classified->first_row != shard.begin) {
    classified = classify_shard(context, shard).object;
  }
  // An earlier job may have cached the classes.
  record_filtered_rows(context, shard, classified->classes);
  return classified->summary.encode_summary();
}

std::string compute_row_class_digest(const JobContext& context) {
  return compute_sha256(context.dataset->get_numbering_digest() + compute_class_rules_digest(context));
}

std::string compute_class_rules_digest(const JobContext& context) {
  const Settings& settings = context.job->settings;
  ByteWriter writer;
  const auto write_column = [&](const std::optional<std::string>& name) {
    writer.write_string(name ? context.dataset->encode_column_rules(*name, /*has_categories=*/true) : "");
  };
  const std::vector<std::string> class_columns = list_class_columns(settings);
  writer.write_varint(class_columns.size());
  std::ranges::for_each(class_columns, write_column);
  write_column(settings.treatment.strata);
  write_column(settings.treatment.subject_column);
  writer.write_string(settings.label.column);
  for (const std::string& value : settings.label.values) writer.write_string(value);
  writer.write_string(settings.treatment.column.value_or(""));
  writer.write_varint(settings.treatment.values.size());
  for (const std::string& value : settings.treatment.values) writer.write_string(value);
  writer.write_fixed(settings.sums.has_value());
  if (settings.sums) {
    writer.write_string(format_rational(settings.sums->resolution.value_or(0)));
    writer.write_string(settings.sums->weight_column.value_or(""));
    writer.write_string(settings.sums->propensity_column.value_or(""));
  }
  for (const FilterCondition& condition : settings.filter) write_filter_condition(condition, writer);
  return compute_sha256(writer.take_bytes());
}

}  // namespace exactsplit
