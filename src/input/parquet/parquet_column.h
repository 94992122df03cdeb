#pragma once

#include "input/column_sink.h"
#include "input/parquet/parquet_footer.h"

namespace exactsplit {

// Appends the cells of `rows`, which count from the file's first row, to `sink`. Of the data pages before `rows` it
// reads only the headers. Throws kRefused for an unsupported column type or a corrupt page.
void read_parquet_column(const FileReader& reader, const ParquetFooter& footer, size_t column_index, Range rows,
                         ColumnSink& sink);

}  // namespace exactsplit
