#include "shard/input_binner.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>
#include <variant>

#include "binning/categorical_binner.h"
#include "common/canonical_json.h"
#include "input/binned_read.h"
#include "input/cells/value_text.h"
#include "input/dataset.h"
#include "input/text_batches.h"
#include "model/job.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

std::vector<uint16_t> find_text_bins(const ManifestColumn& column, std::span<const std::string> texts) {
  const CategoricalBinner binner(column.categories);
  std::vector<uint16_t> bins(texts.size());
  std::ranges::transform(texts, bins.begin(), [&](const std::string& text) { return binner.find_bin(text); });
  return bins;
}

// Throws kRefused if a row of `batch` has the bin of any other text only because it spells a category's interval
// differently, or is a text such as 2.0 that a manifest without its type has normalized. `is_ignored` may be empty, and
// takes `first_offset` for the first row.
void check_interval_spellings(const ManifestColumn& column, TypeKind type, const TextColumn& batch,
                              std::span<const uint16_t> code_bins, uint64_t first_offset,
                              const RowPredicate& is_ignored) {
  std::map<std::string, std::string_view> categories_by_short_text;
  std::map<uint32_t, std::string_view> categories_by_code;
  for (uint32_t code = 0; code < batch.texts.size(); ++code) {
    if (code_bins[code] != column.categories.size()) continue;
    if (type == TypeKind::kText) {
      const auto matches = std::ranges::equal_range(column.categories, normalize_class_text(batch.texts[code]));
      if (!matches.empty()) categories_by_code.emplace(code, matches.front());
    }
    if (!is_interval(batch.texts[code])) continue;
    if (categories_by_short_text.empty()) {
      for (const std::string& category : column.categories)
        categories_by_short_text.try_emplace(shorten_interval_bounds(category), category);
    }
    const auto entry = categories_by_short_text.find(shorten_interval_bounds(batch.texts[code]));
    if (entry != categories_by_short_text.end()) categories_by_code.emplace(code, entry->second);
  }
  if (categories_by_code.empty()) return;
  for (size_t index = 0; index < batch.codes.size(); ++index) {
    const auto entry = categories_by_code.find(batch.codes[index]);
    if (entry == categories_by_code.end() || (is_ignored && is_ignored(first_offset + index))) continue;
    throw_invalid_input(
        "cannot bin column {}: it has the value {}, but the manifest spells that {} {}; spell the values as the "
        "manifest does, or freeze it again",
        quote_text(column.name), quote_excerpt(batch.texts[entry->first]),
        is_interval(entry->second) ? "interval" : "category", quote_excerpt(entry->second));
  }
}

}  // namespace

InputBinner::InputBinner(JobCache& cache, std::vector<Target> targets) : targets_(std::move(targets)) {
  size_t scratch_size = 0;
  for (const Target& target : targets_) {
    if (target.plan) scratch_size = std::max(scratch_size, BinSorter::get_scratch_size(*target.plan));
  }
  if (scratch_size > 0) scratch_ = cache.allocate_buffer(scratch_size * sizeof(uint16_t));
}

template <typename Function>
void InputBinner::add_rows(size_t row_count, Function add_part) {
  for (size_t offset = 0; offset < row_count;) {
    const Target& target = targets_.at(target_index_);
    if (row_ == 0 && target.plan) sorter_.emplace(*target.plan, scratch_.get_span<uint16_t>());
    const size_t count = std::min({row_count - offset, target.row_count - row_, kMaxBatchRows});
    if (target.consume) add_part(offset, count);
    offset += count;
    row_ += count;
    if (row_ < target.row_count) continue;
    if (sorter_) sorter_->pass_bins(kMaxBatchRows, target.consume);
    sorter_.reset();
    row_ = 0;
    ++target_index_;
  }
}

template <typename Value>
std::span<const Value> InputBinner::select_values(std::span<const Value> values, Value* buffer) const {
  const Target& target = targets_[target_index_];
  return target.selection != nullptr ? target.selection->select_values(target.first_row + row_, values, buffer)
                                     : values;
}

void InputBinner::pass_selected_bins(std::span<const uint16_t> bins) {
  sorter_ ? sorter_->add_bins(bins) : targets_[target_index_].consume(bins);
}

void InputBinner::add_numbers(NumericBatch batch, const NumericBinner& binner) {
  const auto add_values = [&]<typename Value>(std::span<const Value> values) {
    add_rows(values.size(), [&](size_t offset, size_t count) {
      alignas(64) std::array<Value, kMaxBatchRows + RowSelection::kPaddingCount> selected_values;
      alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
      const std::span<const Value> part = select_values(values.subspan(offset, count), selected_values.data());
      binner.bin_values(part, bins);
      pass_selected_bins({bins.data(), part.size()});
    });
  };
  std::visit(add_values, batch);
}

void InputBinner::add_bins(std::span<const uint16_t> bins) {
  add_rows(bins.size(), [&](size_t offset, size_t count) {
    alignas(64) std::array<uint16_t, kMaxBatchRows + RowSelection::kPaddingCount> selected_bins;
    pass_selected_bins(select_values(bins.subspan(offset, count), selected_bins.data()));
  });
}

void InputBinner::read_numbers(const Dataset& dataset, const std::string& column_name, RowRange rows,
                               const NumericBinner& binner, const RowPredicate& is_ignored, bool is_sparse) {
  if (is_sparse) {
    const auto add_batch = [&](uint64_t /*offset*/, NumericBatch batch) { add_numbers(batch, binner); };
    return dataset.read_numbers(column_name, rows, add_batch, is_ignored);
  }
  const auto add_batch = [&](uint64_t /*offset*/, std::span<const uint16_t> bins) { add_bins(bins); };
  read_numeric_bins(dataset, column_name, rows, binner, add_batch, is_ignored);
}

void InputBinner::read_categories(const JobContext& context, const ManifestColumn& column, RowRange rows,
                                  const RowPredicate& is_ignored) {
  const auto bin_batch = [&](uint64_t offset, const TextColumn& batch) {
    const std::vector<uint16_t> code_bins = find_text_bins(column, batch.texts);
    if (reader_rules::kIntervalSpellings.applies_to(context.dataset->get_reader_version()))
      check_interval_spellings(column, context.job->settings.get_type(column.name).kind, batch, code_bins, offset,
                               is_ignored);
    alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
    for (std::span<const uint32_t> codes = batch.codes; !codes.empty();) {
      const size_t count = std::min(bins.size(), codes.size());
      std::ranges::transform(codes.first(count), bins.begin(), [&](uint32_t code) { return code_bins[code]; });
      add_bins({bins.data(), count});
      codes = codes.subspan(count);
    }
  };
  read_text_batches(*context.dataset, column.name, rows, bin_batch, is_ignored);
}

}  // namespace exactsplit
