#pragma once

#include <string>
#include <vector>

#include "render/sql_parquet_scan.h"

namespace exactsplit {

// Adds the watched_patterns and known_paths by which a query notices a file that joins `input_paths`, which are
// absolute paths or patterns, or a marker of a table or an unfinished write above them. They cover more than a listing
// reads, so the query needs few of its rules. Throws kRefused.
void watch_input_paths(const std::vector<std::string>& input_paths, ParquetScanPlan& plan);

}  // namespace exactsplit
