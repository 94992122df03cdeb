#include "input/inventory/pinned_csv_options.h"

#include <algorithm>

#include "common/error.h"
#include "common/io_task_runner.h"
#include "common/range_set.h"
#include "input/csv/csv_content.h"
#include "input/inventory/file_listing.h"
#include "input/io/file_reader.h"

namespace exactsplit {
namespace {

uint64_t count_line_ends(ByteView text) {
  uint64_t count = 0;
  for (size_t index = 0; index < text.size(); ++index)
    count += text[index] == '\n' || (text[index] == '\r' && !text.substr(index).starts_with("\r\n"));
  return count;
}

// Returns the values of header_line that select the header: its own line, and the blank lines before it.
Range find_header_lines(const FileReader& reader, const CsvLayout& layout) {
  if (layout.header_offset == 0) return {1, 2};
  const Bytes prefix = open_csv_content(reader, layout.dialect.syntax.encoding, layout.header_offset)
                           .read_bytes(0, layout.header_offset);
  const ByteView title = ByteView(prefix).substr(prefix.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  const size_t text_size = title.find_last_not_of("\r\n") + 1;
  return {text_size == 0 ? 1 : count_line_ends(title.substr(0, text_size)) + 2, count_line_ends(title) + 2};
}

uint32_t count_footer_lines(const FileReader& reader, const CsvLayout& layout) {
  uint64_t end_offset = layout.header_offset + layout.header_size;
  for (const CsvBlock& block : layout.blocks) end_offset += block.size_bytes;
  const CsvContent content = open_csv_content(reader, layout.dialect.syntax.encoding);
  uint32_t line_count = 0;
  while (remove_footer(content, line_count).get_size() > end_offset) {
    if (++line_count > kMaxFooterLineCount) reader.throw_invalid("its rows do not end at the pinned offset");
  }
  return line_count;
}

CsvLineOptions read_line_options(const std::vector<InputFile>& files, const std::vector<std::string>& uris) {
  const auto first_csv_file = std::ranges::find_if(files, [](const InputFile& file) { return file.csv.has_value(); });
  CsvLineOptions options;
  std::vector<Range> header_lines(files.size(), Range{1, UINT32_MAX});
  IoTaskRunner().run_parallel(files.size(), [&](size_t index) {
    const InputFile& file = files[index];
    if (!file.csv) return;
    const std::unique_ptr<FileReader> reader = open_file(uris[index], fetch_file_status(uris[index], {}), {});
    if (reader->get_size() != file.size_bytes) reader->throw_invalid("its size is not the pinned one");
    header_lines[index] = find_header_lines(*reader, *file.csv);
    if (&file == &*first_csv_file) options.footer_line_count = count_footer_lines(*reader, *file.csv);
  });
  const uint64_t line = std::ranges::max(header_lines).begin;
  if (std::ranges::all_of(header_lines, [&](Range lines) { return line < lines.end; })) options.header_line = line;
  return options;
}

}  // namespace

std::optional<CsvLineOptions> recover_csv_line_options(const Inventory& inventory,
                                                       const std::vector<std::string>& paths) {
  try {
    const std::vector<std::string> uris = list_input_files(paths, {}, inventory.reader_version);
    if (uris.size() != inventory.files.size()) return std::nullopt;
    return read_line_options(inventory.files, uris);
  } catch (const Error&) {
    return std::nullopt;  // A worker may have the files, and otherwise reports the error.
  }
}

}  // namespace exactsplit
