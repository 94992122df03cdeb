#pragma once

#include <string>
#include <vector>

#include "input/column_values.h"
#include "input/csv/csv_content.h"
#include "input/inventory/input_file.h"
#include "model/job.h"

namespace exactsplit {

// Returns a layout without blocks. Detects the delimiter and the header line from the first lines, unless `options`
// gives them. Throws kRefused if there is no header.
CsvLayout detect_csv_header(const CsvContent& content, const CsvOptions& options);

// Returns the trimmed column names. Throws kRefused unless the header is one record in UTF-8.
std::vector<std::string> read_csv_names(const CsvContent& content, const CsvLayout& layout);

// Infers the column types from the rows in the first kMaxCsvBlockStride bytes after the header.
std::vector<ColumnDescription> describe_csv_columns(const FileReader& reader, const CsvOptions& options);

}  // namespace exactsplit
