#include "input/inventory/absent_rows.h"

#include <mutex>
#include <utility>
#include <vector>

#include "common/io_task_runner.h"
#include "input/io/file_reader.h"

namespace exactsplit {

RangeSet find_absent_rows(const InputStorage& storage, const Inventory& inventory, const RangeSet& rows) {
  if (rows.empty()) return {};
  std::vector<std::pair<const InputFile*, Range>> checked_files;
  uint64_t end_row = 0;
  for (const InputFile& file : inventory.files) {
    const Range file_rows{end_row, end_row + file.row_count};
    end_row = file_rows.end;
    if (!is_uri(file.uri) && !file_rows.empty() && !rows.compute_intersection(RangeSet(file_rows)).empty())
      checked_files.emplace_back(&file, file_rows);
  }
  std::mutex mutex;
  RangeSet absent_rows;
  IoTaskRunner().run_parallel(checked_files.size(), [&](size_t index) {
    const auto [file, file_rows] = checked_files[index];
    try {
      check_same_version(file->uri, fetch_file_status(file->uri, storage).version, file->version);
    } catch (const Error& error) {
      const std::scoped_lock lock(mutex);
      if (error.get_kind() == ErrorKind::kUnavailable) absent_rows.insert(file_rows);
    }
  });
  return absent_rows;
}

}  // namespace exactsplit
