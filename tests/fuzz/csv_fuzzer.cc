#include <cstdlib>

#include "input/csv/csv_block.h"
#include "input/csv/csv_header.h"
#include "input/csv/csv_index.h"
#include "unit/input/memory_file_reader.h"

namespace exactsplit {
namespace {

void read_all_columns(const FileReader& reader) {
  TaskRunner task_runner;
  const size_t field_count = describe_csv_columns(reader, {}).size();
  const CsvContent content = open_csv_content(reader, "");
  const CsvLayout layout = index_csv(content, {}, task_runner).layout;
  if (layout.blocks.empty()) return;
  const CsvBlock block = layout.blocks.front();
  std::vector<CsvColumnRequest> columns(field_count);
  for (size_t index = 0; index < field_count; ++index) columns[index] = {index, index % 2 == 0};
  const uint64_t offset = layout.header_offset + layout.header_size;
  for (const Bytes& encoded : parse_csv_block(content, layout.dialect, field_count, offset, block, columns)) {
    TextSink sink(block.row_count);
    append_encoded_column(encoded, {0, block.row_count}, sink);
    if (sink.take_column().codes.size() != block.row_count) std::abort();
  }
}

}  // namespace
}  // namespace exactsplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const exactsplit::ByteView content(reinterpret_cast<const char*>(data), size);
  try {
    exactsplit::read_all_columns(
        exactsplit::MemoryFileReader(content.starts_with("\x1F\x8B") ? "a.csv.gz" : "a.csv", content));
  } catch (const exactsplit::Error& error) {
    if (error.get_kind() != exactsplit::ErrorKind::kRefused) std::abort();
  }
  return 0;
}
