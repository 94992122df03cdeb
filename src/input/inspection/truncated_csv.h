#pragma once

#include <span>

#include "input/csv/csv_content.h"
#include "input/inventory/input_file.h"
#include "model/job.h"

// A CSV file has no end marker, so only the other files of its input can show that it is truncated. Thread-safe.
namespace exactsplit {

// `content` is the whole of a file that is not blank. Reads its last byte.
CsvEnding inspect_csv_ending(const CsvContent& content, const CsvOptions& options);

// Throws kRefused if a file that is named as CSV has 0 bytes, or if a file ends inside a field although at least as
// many end in a line end. Does nothing if `input` states its row count, which is the stricter check.
void check_no_truncated_csv(std::span<const InputFile> files, const JobInput& input);

}  // namespace exactsplit
