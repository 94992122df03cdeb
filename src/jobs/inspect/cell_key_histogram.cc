#include "jobs/inspect/cell_key_histogram.h"

#include <algorithm>
#include <map>

#include "scoring/class_counts.h"

namespace exactsplit {

CellKeyHistogram::CellKeyHistogram(size_t counter_count, size_t max_bin_count)
    : counter_count_(counter_count), max_bin_count_(max_bin_count), bin_numbers_(kSlotCount) {}

uint64_t* CellKeyHistogram::insert_bin(CellKey key) {
  if (prefixes_.size() == 2 * max_bin_count_) {
    limit_bin_count();
    return get_counters(key);
  }
  size_t slot = get_first_slot(key >> shift_);
  while (bin_numbers_[slot] != 0) slot = (slot + 1) % kSlotCount;
  prefixes_.push_back(key >> shift_);
  bin_numbers_[slot] = prefixes_.size();
  counters_.resize(counters_.size() + counter_count_);
  return &counters_[counters_.size() - counter_count_];
}

// Two adjacent prefixes become equal when all bits up to their highest different one are dropped.
void CellKeyHistogram::limit_bin_count() {
  if (prefixes_.size() <= max_bin_count_) return;
  std::vector<uint64_t> sorted_prefixes = prefixes_;
  std::ranges::sort(sorted_prefixes);
  std::vector<int> bit_counts(sorted_prefixes.size() - 1);
  for (size_t index = 0; index < bit_counts.size(); ++index) {
    bit_counts[index] = std::bit_width(sorted_prefixes[index] ^ sorted_prefixes[index + 1]);
  }
  const auto last_merged = bit_counts.end() - static_cast<ptrdiff_t>(max_bin_count_);
  std::ranges::nth_element(bit_counts, last_merged);
  drop_bits(*last_merged);
}

void CellKeyHistogram::drop_bits(int bit_count) {
  const std::vector<uint64_t> prefixes = std::exchange(prefixes_, {});
  const std::vector<uint64_t> counters = std::exchange(counters_, {});
  const int old_shift = std::exchange(shift_, shift_ + bit_count);
  std::ranges::fill(bin_numbers_, 0);
  for (size_t index = 0; index < prefixes.size(); ++index) {
    uint64_t* sums = get_counters(prefixes[index] << old_shift);
    std::transform(sums, sums + counter_count_, &counters[index * counter_count_], sums, std::plus());
  }
}

std::vector<KeyBin> CellKeyHistogram::list_bins() {
  limit_bin_count();
  std::vector<KeyBin> bins;
  for (size_t index = 0; index < prefixes_.size(); ++index) {
    const uint64_t* counters = &counters_[index * counter_count_];
    bins.push_back({prefixes_[index] << shift_, {counters, counters + counter_count_}});
  }
  std::ranges::sort(bins, {}, &KeyBin::first_key);
  return bins;
}

Bytes CellKeyHistogram::encode_histogram() {
  limit_bin_count();
  ByteWriter writer;
  writer.write_varint(shift_);
  for (size_t index = 0; index < prefixes_.size(); ++index) {
    writer.write_varint(prefixes_[index]);
    for (const uint64_t counter : std::span(counters_).subspan(index * counter_count_, counter_count_)) {
      writer.write_varint(counter);
    }
  }
  return writer.take_bytes();
}

void CellKeyHistogram::add_encoded_histogram(ByteView encoded) {
  ByteReader reader(encoded);
  const uint64_t shift = reader.read_varint();
  if (shift > kCellKindShift) throw_internal("cannot decode key histogram: shift={}", shift);
  if (std::cmp_greater(shift, shift_)) drop_bits(static_cast<int>(shift) - shift_);
  while (!reader.is_at_end()) {
    for (uint64_t& counter : std::span(get_counters(reader.read_varint() << shift), counter_count_)) {
      counter += reader.read_varint();
    }
  }
}

std::vector<KeyBin> merge_into_ranges(std::span<const KeyBin> bins, uint64_t range_count) {
  std::map<CellKind, uint64_t> row_counts;
  for (const KeyBin& bin : bins) row_counts[get_cell_kind(bin.first_key)] += count_rows(bin.counters);
  std::map<CellKind, uint64_t> preceding_row_counts;
  std::vector<KeyBin> ranges;
  std::pair<CellKind, uint64_t> last_range;
  for (const KeyBin& bin : bins) {
    const CellKind kind = get_cell_kind(bin.first_key);
    const uint64_t row_count = count_rows(bin.counters);
    const std::pair range(kind, range_count * (2 * preceding_row_counts[kind] + row_count) / (2 * row_counts[kind]));
    preceding_row_counts[kind] += row_count;
    if (ranges.empty() || range != last_range || kind == CellKind::kText) {
      ranges.push_back(bin);
    } else {
      ranges.back().counters = add_counts(std::move(ranges.back().counters), bin.counters);
    }
    last_range = range;
  }
  return ranges;
}

}  // namespace exactsplit
