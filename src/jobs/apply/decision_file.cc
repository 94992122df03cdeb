#include "jobs/apply/decision_file.h"

#include <arrow/api.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/byte_size.h>
#include <parquet/arrow/writer.h>

#include <iterator>
#include <unordered_map>

#include "jobs/apply/arrow_memory.h"
#include "jobs/policy/row_chunks.h"
#include "render/allocation_text.h"
#include "render/output_columns.h"
#include "render/rule_text.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// Unlike arrow::io::BufferOutputStream, it leaves unused capacity untouched, and its result needs no copy.
class BytesOutputStream final : public arrow::io::OutputStream {
 public:
  explicit BytesOutputStream(size_t capacity) { bytes_.reserve(capacity); }

  Bytes take_bytes() { return std::move(bytes_); }

  using OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size) override {
    bytes_.append(static_cast<const char*>(data), size);
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return std::ssize(bytes_); }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  Bytes bytes_;
};

// Collects the columns of the rows that pass the filter.
class DecisionTable {
 public:
  DecisionTable(const Settings& settings, std::span<const uint8_t> classes)
      : offsets_(list_unfiltered_offsets(classes)) {
    arrow::StringBuilder builder(get_arrow_pool());
    PARQUET_THROW_NOT_OK(builder.AppendValues(settings.treatment.values));
    PARQUET_THROW_NOT_OK(builder.Finish(&treatment_names_));
    properties_.memory_pool(get_arrow_pool())->compression(parquet::Compression::SNAPPY)->enable_page_checksum();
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
    Builder builder(get_arrow_pool());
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

  // `get_code` maps a row's offset to a number below `code_count`. `get_text` is called once for each code that occurs.
  template <typename CodeFunction, typename TextFunction>
  void add_text_column(std::string_view name, size_t code_count, CodeFunction get_code, TextFunction get_text) {
    arrow::StringBuilder texts(get_arrow_pool());
    std::vector<int32_t> indices_by_code(code_count, -1);
    // For a dictionary with a repeated text, Arrow writes a dictionary page that ends in uninitialized bytes.
    std::unordered_map<std::string, int32_t> indices_by_text;
    const auto indices = build_array<arrow::Int32Builder>([&](size_t offset) {
      const size_t code = get_code(offset);
      if (indices_by_code[code] < 0) {
        const auto [entry, is_new] = indices_by_text.try_emplace(get_text(code), static_cast<int32_t>(texts.length()));
        if (is_new) PARQUET_THROW_NOT_OK(texts.Append(entry->first));
        indices_by_code[code] = entry->second;
      }
      return indices_by_code[code];
    });
    PARQUET_ASSIGN_OR_THROW(const auto dictionary, texts.Finish());
    add_column(name, std::make_shared<arrow::DictionaryArray>(arrow::dictionary(arrow::int32(), arrow::utf8()), indices,
                                                              dictionary));
  }

  [[nodiscard]] const std::vector<uint32_t>& get_offsets() const { return offsets_; }

  Bytes encode_file() {
    const auto table = arrow::Table::Make(arrow::schema(fields_), arrays_);
    // The capacity includes headers and statistics, because a growing stream would hold the file twice.
    constexpr size_t kColumnMetadataBytes = size_t{32} << 10;
    const size_t array_bytes = arrow::util::TotalBufferSize(*table);
    const auto stream =
        std::make_shared<BytesOutputStream>(array_bytes + array_bytes / 16 + kColumnMetadataBytes * arrays_.size());
    PARQUET_THROW_NOT_OK(parquet::arrow::WriteTable(*table, get_arrow_pool(), stream,
                                                    parquet::DEFAULT_MAX_ROW_GROUP_LENGTH, properties_.build()));
    return stream->take_bytes();
  }

 private:
  std::vector<uint32_t> offsets_;
  std::shared_ptr<arrow::Array> treatment_names_;
  parquet::WriterProperties::Builder properties_;
  arrow::FieldVector fields_;
  arrow::ArrayVector arrays_;
};

constexpr size_t kScoreResultCount = 3;

std::string describe_score_result(const CutoffSettings& cutoff, const PolicyCutoff& rule, ScoreResult result) {
  if (result == ScoreResult::kSelected) return describe_selection(cutoff, rule);
  const bool lacks_score = result == ScoreResult::kMissing && rule.status == CutoffStatus::kSelected;
  return lacks_score ? format_name(cutoff.score) + " is missing" : describe_rejection(cutoff, rule);
}

std::string describe_allocation_reason(const Policy& policy, size_t node_index, ScoreResult result) {
  const PolicyNode& node = policy.nodes[node_index];
  const std::optional<double> threshold = policy.allocation->leaves[node_index].threshold;
  if (!threshold) return describe_rule(policy, node);
  const std::string condition = result == ScoreResult::kMissing
                                    ? format_name(policy.settings.constraints->score.value()) + " is missing"
                                    : describe_threshold(policy.settings, *threshold, result == ScoreResult::kSelected);
  return describe_rule(policy, node, condition);
}

// Adds the treatments and reasons of a policy with constraints. Returns the selected rows of each node.
std::vector<uint64_t> add_allocation_columns(const Policy& policy, std::span<const uint32_t> leaves,
                                             std::span<const ScoreResult> results, bool has_reasons,
                                             DecisionTable& table) {
  const auto get_treatment = [&](size_t offset) {
    return results[offset] == ScoreResult::kSelected ? policy.allocation->leaves[leaves[offset]].treatment : 0;
  };
  table.add_treatment_column(kTreatmentColumn, get_treatment);
  if (has_reasons) {
    table.add_text_column(
        kReasonColumn, policy.nodes.size() * kScoreResultCount,
        [&](size_t offset) { return leaves[offset] * kScoreResultCount + static_cast<size_t>(results[offset]); },
        [&](size_t code) {
          return describe_allocation_reason(policy, code / kScoreResultCount,
                                            static_cast<ScoreResult>(code % kScoreResultCount));
        });
  }
  std::vector<uint64_t> row_counts(policy.nodes.size());
  for (const uint32_t offset : table.get_offsets()) row_counts[leaves[offset]] += get_treatment(offset) != 0;
  return row_counts;
}

// Returns the size of one row in the arrays of a file, without text.
uint64_t compute_bits_per_row(const Settings& settings, const DecisionColumns& columns) {
  // Each includes a validity bit.
  constexpr uint64_t kLeafBits = 65;
  constexpr uint64_t kTextIndexBits = 33;
  constexpr uint64_t kTreatmentBits = 9;
  constexpr uint64_t kSelectionBits = 2;
  const uint64_t reason_bits = columns.has_reasons ? kTextIndexBits : 0;
  uint64_t bit_count = kLeafBits + kTreatmentBits + reason_bits + (settings.treatment.strata ? kTextIndexBits : 0);
  for (const CutoffSettings& cutoff : settings.cutoffs)
    bit_count += kSelectionBits + reason_bits + (cutoff.objective == Objective::kUplift ? kTreatmentBits : 0);
  for (const KeyColumn& key : columns.keys) bit_count += key.get_bits_per_row();
  return bit_count;
}

// The least memory limits have no room for the resident code of Arrow's writer beside a large file.
constexpr uint64_t kWriterCodeBytes = 4 * kMebibyte;

// The pages that are read and written take the constant part of the scratch memory.
uint64_t compute_file_scratch_bytes(const ClusterShape& cluster) {
  return compute_thread_scratch_bytes(cluster.shard_rows) - compute_thread_scratch_bytes(0);
}

// Adds the keys to `table`, and returns the reservation of the whole file. If their text exceeds that of earlier files,
// it is measured first, and read again.
Reservation add_key_columns(const JobContext& context, const Settings& settings, const DecisionColumns& columns,
                            RowRange rows, std::span<const uint8_t> classes, DecisionTable& table) {
  // The array and the file. An array of text also doubles as it grows.
  constexpr uint64_t kFixedWidthCopyCount = 2;
  constexpr uint64_t kTextCopyCount = 3;
  const uint64_t scratch_bytes = compute_file_scratch_bytes(context.cluster);
  const uint64_t fixed_width_bytes = kFixedWidthCopyCount * rows.size() * compute_bits_per_row(settings, columns) / 8;
  const uint64_t uncharged_text_bytes = (scratch_bytes - std::min(scratch_bytes, fixed_width_bytes)) / kTextCopyCount;
  // A worker with more memory writes more rows to each file.
  const double max_growth = static_cast<double>(std::min(kRoutingChunkRows, context.dataset->get_row_count())) /
                            static_cast<double>(rows.size());
  KeyTextSize text_size{.max_bytes = 0};
  if (uncharged_text_bytes == 0 && columns.max_key_text_bytes == 0) {
    // The first reservation may be refused, and the limit that it names must include the text.
    for (const KeyColumn& key : columns.keys) {
      if (key.is_text()) std::ignore = key.read_array(*context.dataset, rows, classes, text_size);
    }
  }
  while (true) {
    text_size.size_bytes += text_size.size_bytes / 16;  // Files differ slightly.
    if (text_size.size_bytes > columns.max_key_text_bytes) columns.max_key_text_bytes = text_size.size_bytes;
    const uint64_t max_bytes =
        std::max({uncharged_text_bytes, columns.max_key_text_bytes.load(), text_size.size_bytes});
    Reservation reservation;
    if (const uint64_t size_bytes = fixed_width_bytes + kTextCopyCount * max_bytes; size_bytes > scratch_bytes) {
      reservation = context.cache->reserve_input_memory(
          {.size_bytes = size_bytes - scratch_bytes + kWriterCodeBytes,
           .max_size_bytes = static_cast<uint64_t>(max_growth * static_cast<double>(size_bytes)),
           .subject = "decision columns, numeric keys and text keys",
           .remedy = "use fewer or shorter keys, or omit the reasons"});
    }
    text_size = {.max_bytes = max_bytes};
    arrow::ArrayVector arrays;
    for (const KeyColumn& key : columns.keys)
      arrays.push_back(key.read_array(*context.dataset, rows, classes, text_size));
    if (text_size.size_bytes <= max_bytes) {
      for (size_t index = 0; index < arrays.size(); ++index) table.add_key_column(columns.keys[index], arrays[index]);
      return reservation;
    }
  }
}

}  // namespace

std::vector<std::string> list_decision_columns(const Settings& settings, bool has_reasons) {
  std::vector<std::string> names = {std::string(kLeafColumn), std::string(kTreatmentColumn)};
  if (settings.treatment.strata) names.emplace_back(kStratumColumn);
  for (const CutoffSettings& cutoff : settings.cutoffs) {
    names.push_back(get_cutoff_column(cutoff));
    if (cutoff.objective == Objective::kUplift) names.push_back(get_cutoff_treatment_column(cutoff));
    if (has_reasons) names.push_back(get_cutoff_reason_column(cutoff));
  }
  if (has_reasons) names.emplace_back(kReasonColumn);
  return names;
}

uint64_t compute_max_decision_file_memory(const ClusterShape& cluster) {
  return compute_file_scratch_bytes(cluster) +
         std::max(compute_max_state_bytes(cluster.cache_bytes), kWriterCodeBytes) - kWriterCodeBytes;
}

DecisionFile encode_decision_file(const JobContext& context, const Policy& policy, const PolicyRouter& router,
                                  const DecisionColumns& columns, RowRange rows) {
  const Dataset& dataset = *context.dataset;
  RowClasses classes(rows.size());
  mark_filtered_rows(context, rows, classes);
  DecisionTable table(policy.settings, classes);
  Reservation reservation = add_key_columns(context, policy.settings, columns, rows, classes, table);

  std::vector<uint64_t> category_match_counts(policy.nodes.size());
  const std::vector<uint32_t> leaves = router.route_rows(dataset, rows, classes, category_match_counts);
  if (policy.settings.treatment.strata) {
    table.add_text_column(
        kStratumColumn, policy.nodes.size(), [&](size_t offset) { return router.get_root_index(leaves[offset]); },
        [&](size_t node_index) { return *policy.nodes[node_index].stratum; });
  }
  table.add_column(kLeafColumn, table.build_array<arrow::Int64Builder>(
                                    [&](size_t offset) { return policy.nodes[leaves[offset]].id; }));
  std::vector<uint64_t> row_counts(policy.nodes.size() + policy.cutoffs.size());
  if (policy.allocation) {
    const std::vector<ScoreResult> results = router.compare_allocation_scores(dataset, rows, classes, leaves);
    std::ranges::copy(add_allocation_columns(policy, leaves, results, columns.has_reasons, table),
                      std::back_inserter(row_counts));
  } else {
    table.add_treatment_column(kTreatmentColumn, [&](size_t offset) { return policy.nodes[leaves[offset]].treatment; });
    if (columns.has_reasons) {
      table.add_text_column(
          kReasonColumn, policy.nodes.size(), [&](size_t offset) { return leaves[offset]; },
          [&](size_t node_index) { return describe_rule(policy, policy.nodes[node_index]); });
    }
  }
  for (const uint32_t offset : table.get_offsets()) ++row_counts[leaves[offset]];
  const auto selected_row_counts = std::span(row_counts).subspan(policy.nodes.size());

  for (size_t index = 0; index < policy.settings.cutoffs.size(); ++index) {
    const CutoffSettings& cutoff = policy.settings.cutoffs[index];
    const std::vector<ScoreResult> results = router.compare_scores(dataset, rows, classes, index, leaves);
    const auto get_rule_index = [&](size_t offset) { return router.get_rule_index(index, leaves[offset]); };
    const auto is_selected = [&](size_t offset) { return results[offset] == ScoreResult::kSelected; };
    for (const uint32_t offset : table.get_offsets())
      selected_row_counts[get_rule_index(offset)] += is_selected(offset);
    table.add_column(get_cutoff_column(cutoff), table.build_array<arrow::BooleanBuilder>(is_selected));
    if (cutoff.objective == Objective::kUplift) {
      table.add_treatment_column(get_cutoff_treatment_column(cutoff), [&](size_t offset) {
        return is_selected(offset) ? policy.cutoffs[get_rule_index(offset)].treatment : std::nullopt;
      });
    }
    if (!columns.has_reasons) continue;
    table.add_text_column(
        get_cutoff_reason_column(cutoff), policy.cutoffs.size() * kScoreResultCount,
        [&](size_t offset) {
          return get_rule_index(offset) * kScoreResultCount + static_cast<size_t>(results[offset]);
        },
        [&](size_t code) {
          return describe_score_result(cutoff, policy.cutoffs[code / kScoreResultCount],
                                       static_cast<ScoreResult>(code % kScoreResultCount));
        });
  }
  return {table.encode_file(), std::move(row_counts), std::move(category_match_counts), std::move(reservation)};
}

}  // namespace exactsplit
