#pragma once

#include <optional>
#include <string>
#include <vector>

#include "input/inventory/inventory.h"

namespace exactsplit {

// The settings of input.csv that an inventory without a selection shows only as byte offsets.
struct CsvLineOptions {
  std::optional<uint32_t> header_line;  // Absent if no one line fits all files, so that each header was detected.
  uint32_t footer_line_count = 0;
};

// Converts the offsets to lines by reading the files at `paths`. Returns nothing unless this process can read them, and
// they have the order and the sizes of the inventory's files.
std::optional<CsvLineOptions> recover_csv_line_options(const Inventory& inventory,
                                                       const std::vector<std::string>& paths);

}  // namespace exactsplit
