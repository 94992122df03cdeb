#pragma once

#include "common/task_runner.h"
#include "input/csv/csv_content.h"
#include "input/inventory/input_file.h"
#include "model/job.h"

namespace exactsplit {

struct CsvIndex {
  CsvLayout layout;
  // Of the column names, the decoded rows, and their offsets from the first. The blocks' bounds have no effect.
  uint64_t text_checksum = 0;
};

// Finds the header, and divides the rows into blocks in parallel. The result does not depend on the thread count.
// Throws kRefused for the first row with a quoting error, another field count than the header's, or more than
// kMaxCsvRecordBytes. From reader version 4, also for a further header, rows between stray quotes, and a totals row.
CsvIndex index_csv(const CsvContent& content, const CsvOptions& options, TaskRunner& task_runner);

}  // namespace exactsplit
