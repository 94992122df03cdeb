#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "common/range_set.h"
#include "input/cells/column_values.h"

namespace exactsplit {

class Dataset;

// A cell of any type as an integer, whose highest two bits are its CellKind. Numbers and times keep their order.
// See docs/specification.md#checked-columns.
using CellKey = uint64_t;

enum class CellKind : uint8_t { kMissing, kNumber, kTime, kText };

inline constexpr int kCellKindShift = 62;
// The lowest bits of the key of a time, which hold its hour.
inline constexpr int kHourBitCount = 5;

inline constexpr size_t kMaxCellKeyBatchRows = 1024;

inline CellKind get_cell_kind(CellKey key) { return static_cast<CellKind>(key >> kCellKindShift); }

CellKey get_number_key(double number);
CellKey get_time_key(Timestamp time);
// `text` is trimmed, and is no number.
CellKey get_text_key(std::string_view text);

// Returns the hours since 1970, rounded down.
int64_t count_whole_hours(Timestamp time);

// Returns the least number that has `key`.
double decode_number_key(CellKey key);

// Returns the least number or time that has `key`, as the value of a filter.
std::string format_cell_key(CellKey key);

// `offset` is the index of the batch's first row among the requested rows.
using CellKeyConsumer = std::function<void(uint64_t offset, std::span<const CellKey> keys)>;

// Passes the keys of `rows` to `consume` in row order. No cell is invalid, so it throws only for unreadable files and
// columns, as Dataset's reads do. Thread-safe.
void read_cell_keys(const Dataset& dataset, const std::string& column_name, RowRange rows,
                    const RowPredicate& is_ignored, const CellKeyConsumer& consume);

// The same, but writes find_group of each row's key to its element of `groups`. `consume_numbers` gets the cells that
// are stored as numbers instead.
void read_cell_groups(const Dataset& dataset, const std::string& column_name, RowRange rows,
                      const RowPredicate& is_ignored, const std::function<uint16_t(CellKey)>& find_group,
                      std::span<uint16_t> groups, const NumericConsumer& consume_numbers);

}  // namespace exactsplit
