#include "input/inspection/truncated_csv.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/listing/skipped_files.h"
#include "model/reader_rules.h"

namespace exactsplit {

CsvEnding inspect_csv_ending(const CsvContent& content, const CsvOptions& options) {
  if (!reader_rules::kTruncatedCsv.applies_to(options.reader_version) || options.footer_line_count > 0 ||
      needs_decoding(content.reader, /*encoding=*/""))
    return CsvEnding::kUnknown;
  const Bytes last_byte = content.read_bytes(content.get_size() - 1, 1);
  if (last_byte == "\n" || last_byte == "\r") return CsvEnding::kLineEnd;
  return last_byte == "\"" ? CsvEnding::kUnknown : CsvEnding::kInsideField;
}

void check_no_truncated_csv(std::span<const InputFile> files, const JobInput& input) {
  // An input without rows has its own refusal.
  if (!reader_rules::kTruncatedCsv.applies_to(input.reader_version) || input.expected_row_count || input.is_replay ||
      std::ranges::all_of(files, [](const InputFile& file) { return file.row_count == 0; }))
    return;
  const auto get_extension = [](const InputFile& file) { return std::filesystem::path(file.uri).extension(); };
  std::set<std::filesystem::path> csv_extensions;
  for (const InputFile& file : files) {
    if (file.csv && file.row_count > 0) csv_extensions.insert(get_extension(file));
  }
  for (const InputFile& file : files) {
    if (file.size_bytes != 0 || file.row_count != 0) continue;
    if (!has_data_extension(file.uri) && !csv_extensions.contains(get_extension(file))) continue;
    throw_invalid_input(
        "cannot read file {}: it has 0 bytes, not even a header, as after an interrupted write or copy; restore the "
        "file, remove it, or set input.expected_row_count",
        quote_text(file.uri));
  }
  const auto truncated_file = std::ranges::find(files, CsvEnding::kInsideField, &InputFile::csv_ending);
  if (truncated_file == files.end()) return;
  const auto complete_count = std::ranges::count(files, CsvEnding::kLineEnd, &InputFile::csv_ending);
  if (complete_count < std::ranges::count(files, CsvEnding::kInsideField, &InputFile::csv_ending)) return;
  throw_invalid_input(
      "cannot read file {}: it lacks the final line end that {} other files have, as after an interrupted write or "
      "copy; restore the file, append a line end if it is complete, or set input.expected_row_count",
      quote_text(truncated_file->uri), complete_count);
}

}  // namespace exactsplit
