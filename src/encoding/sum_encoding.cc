#include "encoding/sum_encoding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>
#include <vector>

#include "common/error.h"
#include "encoding/segment_encoding.h"

namespace exactsplit {
namespace {

using Unsigned128 = __uint128_t;

// The kind of a list is the byte width of its amounts.
constexpr uint8_t kTableKind = 255;
constexpr size_t kPaddingSize = sizeof(Int128);

template <typename Cell>
constexpr bool kHasWeights = std::is_same_v<Cell, TreatmentSums>;

template <typename Cell>
constexpr auto list_members() {
  if constexpr (kHasWeights<Cell>) {
    return kSumMembers;
  } else {
    return std::array{&AmountSums::amount, &AmountSums::squared_amount};
  }
}

template <typename Cell>
constexpr auto kMembers = list_members<Cell>();

template <typename Value>
Value load_value(const void* values, size_t index) {
  Value value;
  std::memcpy(&value, static_cast<const char*>(values) + index * sizeof(Value), sizeof(Value));
  return value;
}

// Sums rows whose W, A, S and B fit in 64 bits, with 6 stores for each in place of 10 (journal/sums.md).
struct NarrowSums {
  int64_t weight = 0;
  int64_t squared_weight = 0;
  int64_t amount = 0;
  int64_t cross_product = 0;
  Int128 squared_amount = 0;

  void add_row(int64_t row_weight, int64_t row_amount) {
    const int64_t weighted_amount = row_weight * row_amount;
    weight += row_weight;
    squared_weight += row_weight * row_weight;
    amount += weighted_amount;
    cross_product += weighted_amount * row_weight;
    squared_amount += Int128{weighted_amount} * weighted_amount;
  }
};

// The arrays need no alignment. Amount is void if all amounts are 0.
template <typename Amount, typename Cell, typename CellFinder>
void add_row_arrays(size_t row_count, const void* bins, const void* weights, const void* amounts,
                    const CellFinder& find_cell) {
  for (size_t row = 0; row < row_count; ++row) {
    Cell& cell = find_cell(load_value<uint16_t>(bins, row));
    int64_t amount = 0;
    if constexpr (!std::is_void_v<Amount>) amount = load_value<Amount>(amounts, row);
    if constexpr (!std::is_same_v<Cell, AmountSums>) {
      cell.add_row(load_value<uint32_t>(weights, row), amount);
    } else {
      cell += {amount, Int128{amount} * amount};
    }
  }
}

template <typename Value>
void append_values(std::span<const Value> values, Bytes& output) {
  output.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
}

// Returns a value whose bit width is that of `value` in two's complement, or 0 for 0.
Unsigned128 get_significant_bits(Int128 value) {
  return static_cast<Unsigned128>(value) << 1 ^ static_cast<Unsigned128>(value >> 127);
}

uint8_t get_byte_width(Unsigned128 bits) {
  const auto high = static_cast<uint64_t>(bits >> 64);
  return ((high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(bits))) + 7) / 8;
}

template <typename Cell, typename CellFinder>
void add_list_chunk(ByteReader& reader, uint8_t amount_width, const CellFinder& find_cell) {
  const uint64_t row_count = reader.read_varint();
  if (row_count > UINT32_MAX || (amount_width != 0 && amount_width != 4 && amount_width != 8))
    throw_internal("cannot decode sums: a list has row_count={} and amount_width={}", row_count, amount_width);
  const char* bins = reader.read_raw(row_count * sizeof(uint16_t)).data();
  const char* weights = reader.read_raw(kHasWeights<Cell> ? row_count * sizeof(uint32_t) : 0).data();
  const char* amounts = reader.read_raw(row_count * amount_width).data();
  if (amount_width == 0) return add_row_arrays<void, Cell>(row_count, bins, weights, amounts, find_cell);
  if (amount_width == 4) return add_row_arrays<int32_t, Cell>(row_count, bins, weights, amounts, find_cell);
  add_row_arrays<int64_t, Cell>(row_count, bins, weights, amounts, find_cell);
}

template <typename Cell>
void add_table_chunk(ByteReader& reader, uint32_t bin_count, std::span<const uint16_t> kept_bins,
                     std::span<Cell> table) {
  constexpr size_t kSumCount = kMembers<Cell>.size();
  std::array<size_t, kSumCount> offsets{};
  std::array<Unsigned128, kSumCount> masks{};
  std::array<Unsigned128, kSumCount> sign_bits{};
  size_t cell_size = 0;
  for (size_t index = 0; index < kSumCount; ++index) {
    const size_t width = reader.read_fixed<uint8_t>();
    if (width > sizeof(Int128)) throw_internal("cannot decode sums: width={}, expected at most 16", width);
    offsets[index] = std::exchange(cell_size, cell_size + width);
    if (width == 0) continue;
    sign_bits[index] = Unsigned128{1} << (8 * width - 1);
    masks[index] = 2 * sign_bits[index] - 1;
  }
  const char* const bytes = reader.read_raw(bin_count * cell_size + kPaddingSize).data();
  for (size_t cell = 0; cell < table.size(); ++cell) {
    const char* const cell_bytes = bytes + (kept_bins.empty() ? cell : kept_bins[cell]) * cell_size;
#pragma GCC unroll 5
    for (size_t index = 0; index < kSumCount; ++index) {
      const Unsigned128 bits = load_value<Unsigned128>(cell_bytes + offsets[index], 0) & masks[index];
      table[cell].*kMembers<Cell>[index] += static_cast<Int128>((bits ^ sign_bits[index]) - sign_bits[index]);
    }
  }
}

[[noreturn]] void throw_unknown_bin(uint32_t bin) {
  throw_internal("cannot decode sums: bin={} is not a bin with rows", bin);
}

template <typename Cell>
void overwrite_table(std::span<const RowList> lists, std::span<Cell> table) {
  std::memset(static_cast<void*>(table.data()), 0, table.size_bytes());
  const auto find_cell = [cells = table.data()](uint16_t bin) -> Cell& { return cells[bin]; };
  for (const auto& [bins, weights, amounts, magnitude] : lists) {
    if (amounts.empty()) {
      add_row_arrays<void, Cell>(bins.size(), bins.data(), weights.data(), nullptr, find_cell);
    } else {
      add_row_arrays<int64_t, Cell>(bins.size(), bins.data(), weights.data(), amounts.data(), find_cell);
    }
  }
}

}  // namespace

template <typename Cell>
void sum_lists(std::span<const RowList> lists, std::span<Cell> table) {
  if constexpr (kHasWeights<Cell>) {
    double magnitude = 0;
    for (const RowList& list : lists) magnitude += list.magnitude;
    if (magnitude < 0x1p62) {
      thread_local std::vector<NarrowSums> narrow_table;
      narrow_table.resize(table.size());
      overwrite_table<NarrowSums>(lists, narrow_table);
      std::ranges::transform(narrow_table, table.begin(), [](const NarrowSums& sums) {
        return Cell{sums.weight, sums.squared_weight, sums.amount, sums.cross_product, sums.squared_amount};
      });
      return;
    }
  }
  overwrite_table(lists, table);
}

void append_list_chunk(uint32_t treatment, const RowList& rows, Bytes& output) {
  if (rows.bins.empty()) return;
  uint64_t high_bits = 0;
  for (const int64_t amount : rows.amounts) high_bits |= static_cast<uint64_t>(amount - INT32_MIN) >> 32;
  const size_t amount_width = rows.amounts.empty() ? 0 : (high_bits == 0 ? sizeof(int32_t) : sizeof(int64_t));
  append_varint(treatment, output);
  output.push_back(static_cast<char>(amount_width));
  append_varint(rows.bins.size(), output);
  append_values(rows.bins, output);
  append_values(rows.weights, output);
  if (amount_width != sizeof(int32_t)) return append_values(rows.amounts, output);
  output.resize(output.size() + rows.amounts.size() * amount_width);
  char* bytes = output.data() + output.size() - rows.amounts.size() * amount_width;
  for (const int64_t amount : rows.amounts) {
    const auto narrow_amount = static_cast<int32_t>(amount);
    std::memcpy(std::exchange(bytes, bytes + sizeof(int32_t)), &narrow_amount, sizeof(int32_t));
  }
}

template <typename Cell>
void append_table_chunk(uint32_t treatment, std::span<const Cell> table, Bytes& output) {
  constexpr size_t kSumCount = kMembers<Cell>.size();
  std::array<uint8_t, kSumCount> widths{};
  size_t cell_size = 0;
  for (size_t index = 0; index < kSumCount; ++index) {
    Unsigned128 bits = 0;
    for (const Cell& cell : table) bits |= get_significant_bits(cell.*kMembers<Cell>[index]);
    cell_size += widths[index] = get_byte_width(bits);
  }
  if (cell_size == 0) return;
  append_varint(treatment, output);
  output.push_back(static_cast<char>(kTableKind));
  append_values<uint8_t>(widths, output);
  const size_t offset = output.size();
  output.resize(offset + table.size() * cell_size + kPaddingSize);
  char* bytes = output.data() + offset;
  for (const Cell& cell : table) {
#pragma GCC unroll 5
    for (size_t index = 0; index < kSumCount; ++index)
      std::memcpy(std::exchange(bytes, bytes + widths[index]), &(cell.*kMembers<Cell>[index]), sizeof(Int128));
  }
}

template <typename Cell>
void add_chunks(ByteView chunks, uint32_t bin_count, std::span<const uint16_t> kept_bins, std::span<Cell> tables) {
  const size_t table_size = kept_bins.empty() ? bin_count : kept_bins.size();
  for (ByteReader reader(chunks); !reader.is_at_end();) {
    const uint64_t treatment = reader.read_varint();
    if (treatment >= tables.size() / table_size)
      throw_internal("cannot decode sums: treatment={}, expected less than {}", treatment, tables.size() / table_size);
    const std::span<Cell> table = tables.subspan(treatment * table_size, table_size);
    if (const auto kind = reader.read_fixed<uint8_t>(); kind == kTableKind) {
      add_table_chunk(reader, bin_count, kept_bins, table);
    } else if (kept_bins.empty()) {
      add_list_chunk<Cell>(reader, kind, [table](uint16_t bin) -> Cell& {
        if (bin >= table.size()) throw_unknown_bin(bin);
        return table[bin];
      });
    } else {
      add_list_chunk<Cell>(reader, kind, [=](uint16_t bin) -> Cell& {
        const auto kept_bin = std::ranges::lower_bound(kept_bins, bin);
        if (kept_bin == kept_bins.end() || *kept_bin != bin) throw_unknown_bin(bin);
        return table[kept_bin - kept_bins.begin()];
      });
    }
  }
}

template <typename Cell>
void negate_cells(std::span<Cell> cells) {
  for (Cell& cell : cells) {
    for (const auto member : kMembers<Cell>) cell.*member = -(cell.*member);
  }
}

template void sum_lists(std::span<const RowList>, std::span<TreatmentSums>);
template void sum_lists(std::span<const RowList>, std::span<AmountSums>);
template void append_table_chunk(uint32_t, std::span<const TreatmentSums>, Bytes&);
template void append_table_chunk(uint32_t, std::span<const AmountSums>, Bytes&);
template void add_chunks(ByteView, uint32_t, std::span<const uint16_t>, std::span<TreatmentSums>);
template void add_chunks(ByteView, uint32_t, std::span<const uint16_t>, std::span<AmountSums>);
template void negate_cells(std::span<TreatmentSums>);
template void negate_cells(std::span<AmountSums>);

}  // namespace exactsplit
