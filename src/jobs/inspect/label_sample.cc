#include "jobs/inspect/label_sample.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <queue>

#include "common/hash.h"
#include "model/settings.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr size_t kMinRowsPerLabel = 20;
constexpr auto kMissingCell = std::bit_cast<uint64_t>(std::numeric_limits<double>::quiet_NaN());

using LabelCounts = std::array<double, 2>;

// Returns the weight of the rows of one value whose label has the greater weight among the value's other rows. Leaving
// the row out keeps a column of distinct values from predicting every label.
double compute_leave_one_out_accuracy(LabelCounts counts, LabelCounts row_weights) {
  double accuracy = 0;
  for (const size_t label : {0, 1}) {
    const double margin = (counts[label] - 1) * row_weights[label] - counts[1 - label] * row_weights[1 - label];
    if (margin >= 0) accuracy += counts[label] * row_weights[label] * (margin > 0 ? 1 : 0.5);
  }
  return accuracy;
}

double compute_threshold_accuracy(const std::map<double, LabelCounts>& counts_by_number, LabelCounts row_weights) {
  LabelCounts weights{};
  double min_difference = 0;
  double max_difference = 0;
  for (const auto& [number, counts] : counts_by_number) {
    for (const size_t label : {0, 1}) weights[label] += counts[label] * row_weights[label];
    min_difference = std::min(min_difference, weights[0] - weights[1]);
    max_difference = std::max(max_difference, weights[0] - weights[1]);
  }
  return std::max(weights[1] + max_difference, weights[0] - min_difference);
}

}  // namespace

std::vector<SampledRow> LabelSample::select_rows(const TextColumn& labels, const LabelSettings& settings,
                                                 uint64_t first_row) {
  std::vector<uint8_t> labels_by_code;
  labels_by_code.reserve(labels.texts.size());
  for (const std::string& text : labels.texts)
    labels_by_code.push_back(std::ranges::find(settings.values, normalize_class_text(text)) - settings.values.begin());
  std::array<std::priority_queue<std::pair<uint64_t, uint32_t>>, 2> heaps;  // Priority and offset.
  for (uint32_t offset = 0; offset < labels.codes.size(); ++offset) {
    const uint8_t label = labels_by_code[labels.codes[offset]];
    if (label >= heaps.size()) continue;
    const uint64_t priority = mix_bits(first_row + offset);
    if (heaps[label].size() == kCapacity && priority >= heaps[label].top().first) continue;
    heaps[label].emplace(priority, offset);
    if (heaps[label].size() > kCapacity) heaps[label].pop();
  }
  std::vector<SampledRow> rows;
  for (const uint8_t label : {0, 1}) {
    for (auto& heap = heaps[label]; !heap.empty(); heap.pop())
      rows.push_back({heap.top().second, heap.top().first, label});
  }
  std::ranges::sort(rows, {}, &SampledRow::offset);
  return rows;
}

void LabelSample::add_number(SampledRow row, double number) {
  entries_[row.label].push_back({row.priority, std::isnan(number) ? kMissingCell : std::bit_cast<uint64_t>(number)});
}

void LabelSample::add_text(SampledRow row, uint64_t text_hash) {
  entries_[row.label].push_back({row.priority, kMissingCell | text_hash});
}

void LabelSample::encode_sample(ByteWriter& writer) const {
  for (const std::vector<Entry>& entries : entries_) {
    writer.write_varint(entries.size());
    for (const Entry& entry : entries) {
      writer.write_fixed(entry.priority);
      writer.write_fixed(entry.cell);
    }
  }
}

void LabelSample::add_encoded_sample(ByteReader& reader) {
  for (std::vector<Entry>& entries : entries_) {
    for (uint64_t remaining_count = reader.read_varint(); remaining_count > 0; --remaining_count)
      entries.push_back({reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()});
    if (entries.size() <= kCapacity) continue;
    std::ranges::nth_element(entries, entries.begin() + kCapacity);
    entries.resize(kCapacity);
  }
}

std::optional<double> LabelSample::estimate_label_accuracy() const {
  std::optional<double> accuracy;
  for (size_t label = 0; label < entries_.size(); label += 2)
    accuracy = std::max(accuracy, estimate_accuracy(std::span(entries_).subspan(label, 2)));
  return accuracy;
}

std::optional<double> LabelSample::estimate_accuracy(std::span<const std::vector<Entry>> entries) {
  std::map<uint64_t, LabelCounts> counts_by_cell;
  LabelCounts row_weights{};
  for (const size_t label : {0, 1}) {
    if (entries[label].size() < kMinRowsPerLabel) return std::nullopt;
    row_weights[label] = 0.5 / entries[label].size();
    for (const Entry& entry : entries[label]) ++counts_by_cell[entry.cell][label];
  }
  std::map<double, LabelCounts> counts_by_number;
  double number_accuracy = 0;
  double other_accuracy = 0;
  for (const auto& [cell, counts] : counts_by_cell) {
    const auto number = std::bit_cast<double>(cell);
    if (!std::isnan(number)) counts_by_number[number] = counts;
    (std::isnan(number) ? other_accuracy : number_accuracy) += compute_leave_one_out_accuracy(counts, row_weights);
  }
  // Distinct texts, such as the time of a conversion, reveal the label only by their presence.
  const LabelCounts missing_counts = counts_by_cell[kMissingCell];
  const double presence_accuracy =
      0.5 + std::abs(missing_counts[0] * row_weights[0] - missing_counts[1] * row_weights[1]);
  return std::max(presence_accuracy, other_accuracy + std::max(number_accuracy, compute_threshold_accuracy(
                                                                                    counts_by_number, row_weights)));
}

}  // namespace exactsplit
