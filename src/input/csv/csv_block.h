#pragma once

#include <span>
#include <vector>

#include "common/range_set.h"
#include "input/column_sink.h"
#include "input/csv/csv_content.h"
#include "input/input_file.h"

namespace exactsplit {

// The fields of one block of a CSV file. Immutable.
class TokenizedCsvBlock {
 public:
  // Reads the block at `offset`. Throws kRefused unless it has block.row_count rows of `field_count` fields.
  TokenizedCsvBlock(const CsvContent& content, CsvDialect dialect, uint64_t offset, CsvBlock block, size_t field_count);

  // Appends a column to `output` as float32, float64 or dictionary-encoded text, in a multiple of 8 bytes. A numeric
  // column with an invalid cell becomes text, so that only a read of that cell fails.
  void encode_column(size_t field_index, bool is_numeric, Bytes& output) const;

 private:
  [[nodiscard]] std::string_view get_field(size_t row, size_t field_index) const;
  bool encode_numbers(size_t field_index, Bytes& output) const;
  void encode_texts(size_t field_index, Bytes& output) const;

  Bytes text_;
  char decimal_separator_;
  size_t row_count_;
  size_t field_count_;
  std::vector<uint32_t> offsets_;  // CsvTokenizer::get_field_offsets of each row.
};

// Appends `rows` of a column to `sink`. `encoded` begins with a result of encode_column, at an 8-byte aligned address.
void append_encoded_column(ByteView encoded, Range rows, ColumnSink& sink);

}  // namespace exactsplit
