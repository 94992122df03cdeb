#include "input/inspection/column_order.h"

#include <algorithm>

#include "input/cells/value_text.h"
#include "input/parquet/parquet_footer.h"
#include "input/paths/file_uri.h"
#include "model/reader_rules.h"

namespace exactsplit {

std::vector<std::string> read_column_order(const InputStorage& storage, const std::vector<InputFile>& files,
                                           const JobInput& input) {
  const auto file = std::ranges::find_if(files, [](const InputFile& candidate) {
    return candidate.uri.starts_with(kS3Scheme) && !candidate.csv && candidate.row_count > 0;
  });
  if (file == files.end() || !reader_rules::kColumnOrder.applies_to(input.reader_version)) return {};
  std::vector<std::string> names =
      read_parquet_footer(*open_file(file->uri, {file->version, file->size_bytes}, storage)).schema->names.get_names();
  std::erase_if(names, [](const std::string& name) { return name.empty() || !is_valid_utf8(name); });
  return names;
}

}  // namespace exactsplit
