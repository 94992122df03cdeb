#include "scoring/split/split_entry.h"

#include <algorithm>

#include "model/column.h"
#include "scoring/count_encoding.h"
#include "scoring/evidence.h"
#include "scoring/split/criteria.h"
#include "scoring/treatment_assignment.h"

namespace exactsplit {
namespace {

constexpr int kPayoffSplitZScore = 6;

bool changes_best_treatment(const Settings& settings, const Split& split) {
  const uint32_t baseline = find_best_treatment(settings, add_totals(split.get_left(), split.get_right()));
  const EvidenceRule evidence(settings, kPayoffSplitZScore * kPayoffSplitZScore);
  const auto beats_baseline = [&](TotalsView child) {
    return evidence.beats_treatment(child, find_best_treatment(settings, child), baseline);
  };
  return beats_baseline(split.get_left()) || beats_baseline(split.get_right());
}

bool exceeds_min_interaction_gain(const Settings& settings, const Split& split) {
  const uint32_t min_gain = get_min_interaction_gain(settings);
  const GainBounds bounds =
      bound_integer_gain(min_gain, count_rows(split.left_counts) + count_rows(split.right_counts));
  return split.gain_bounds.lower > bounds.upper || compute_split_gain(settings, split) > min_gain;
}

bool has_evidence(const Settings& settings, const Split& split) {
  if (split.criterion == Criterion::kInteraction) return exceeds_min_interaction_gain(settings, split);
  return settings.tree->criterion != Criterion::kAuto || changes_best_treatment(settings, split);
}

}  // namespace

Bytes encode_split_entry(std::span<const Split> winners) {
  ByteWriter writer;
  for (const Split& split : winners) {
    writer.write_varint(static_cast<uint64_t>(split.criterion));
    writer.write_fixed(split.gain_bounds.lower);
    writer.write_fixed(split.gain_bounds.upper);
    writer.write_varint(split.feature_index);
    writer.write_varint(split.bin);
    writer.write_varint(split.missing_goes_left ? 1 : 0);
    write_counts(writer, split.left_counts);
    write_counts(writer, split.right_counts);
    write_sums(writer, split.left_sums);
    write_sums(writer, split.right_sums);
  }
  return writer.take_bytes();
}

std::vector<Split> decode_split_entry(ByteView entry) {
  std::vector<Split> winners;
  for (ByteReader reader(entry); !reader.is_at_end();) {
    Split& split = winners.emplace_back();
    split.criterion = static_cast<Criterion>(
        read_bounded_varint(reader, "criterion", static_cast<uint64_t>(Criterion::kInteraction)));
    split.gain_bounds = {reader.read_fixed<double>(), reader.read_fixed<double>()};
    split.feature_index = read_bounded_varint(reader, "feature_index", UINT32_MAX);
    split.bin = read_bounded_varint(reader, "bin", kMaxEdgeCount);
    split.missing_goes_left = read_bounded_varint(reader, "missing_goes_left", 1) == 1;
    split.left_counts = read_counts(reader);
    split.right_counts = read_counts(reader);
    split.left_sums = read_sums(reader, split.left_counts);
    split.right_sums = read_sums(reader, split.right_counts);
  }
  return winners;
}

void merge_split_entry(const Settings& settings, ByteView entry, Bytes& merged, uint32_t winner_count) {
  std::vector<Split> winners = decode_split_entry(merged);
  for (Split& candidate : decode_split_entry(entry)) {
    const auto ranking = std::ranges::equal_range(winners, candidate.criterion, {}, &Split::criterion);
    // A feature's best candidate is the same in every entry.
    if (std::ranges::count(ranking, candidate.feature_index, &Split::feature_index) > 0) continue;
    const auto position = std::ranges::partition_point(
        ranking, [&](const Split& incumbent) { return !is_better_split(settings, candidate, incumbent); });
    const auto end_index = ranking.end() - winners.begin();
    const bool is_full = ranking.size() >= winner_count;
    winners.insert(position, std::move(candidate));
    if (is_full) winners.erase(winners.begin() + end_index);
  }
  merged = encode_split_entry(winners);
}

std::optional<Split> select_split(const Settings& settings, std::span<const Split> winners) {
  for (const Criterion criterion : list_searched_criteria(settings)) {
    const auto split = std::ranges::find(winners, criterion, &Split::criterion);
    if (split != winners.end() && has_evidence(settings, *split)) return *split;
  }
  return std::nullopt;
}

std::vector<Split> select_runner_ups(const Settings& settings, std::span<const Split> winners,
                                     const std::optional<Split>& selected, uint32_t count) {
  const Criterion criterion = selected ? selected->criterion : get_default_criterion(settings);
  std::vector<Split> runner_ups;
  for (const Split& split : winners) {
    if (split.criterion == criterion && split != selected && runner_ups.size() < count) runner_ups.push_back(split);
  }
  return runner_ups;
}

}  // namespace exactsplit
