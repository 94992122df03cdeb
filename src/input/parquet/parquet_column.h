#pragma once

#include "input/column_sink.h"
#include "input/parquet/page_index.h"
#include "input/parquet/parquet_footer.h"

namespace exactsplit {

// Returns a prefix, which may be empty, of the column chunk at `offset`. It stays valid until the next call.
using ChunkLookup = std::function<ByteView(uint64_t offset)>;

struct ParquetFile {
  const FileReader& reader;
  const ParquetFooter& footer;
  PageIndex& page_index;
  ChunkLookup find_chunk;           // Optional.
  PageSizes* page_sizes = nullptr;  // Optional.
};

// Appends the cells of `rows`, which count from the file's first row, to `sink`. Of the data pages before `rows` it
// reads only the headers that follow the nearest entry of the page index. Throws kRefused for an unsupported column
// type or a corrupt page.
void read_parquet_column(const ParquetFile& file, size_t column_index, Range rows, ColumnSink& sink);

}  // namespace exactsplit
