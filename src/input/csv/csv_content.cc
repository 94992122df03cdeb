#include "input/csv/csv_content.h"

#include <algorithm>

#include "input/csv/decoded_file.h"
#include "input/csv/gzip_index.h"
#include "input/paths/compression_extensions.h"
#include "input/paths/text_extensions.h"
#include "model/text.h"

namespace exactsplit {
namespace {

using arrow::Compression;

struct FileType {
  std::string extension;  // In lower case, and without that of the compression.
  Compression::type compression = Compression::UNCOMPRESSED;

  [[nodiscard]] bool has_extension(std::initializer_list<std::string_view> extensions) const {
    return std::ranges::find(extensions, extension) != extensions.end();
  }
};

FileType get_file_type(const FileReader& reader) {
  const std::filesystem::path name = convert_to_lower_case(reader.get_uri());
  const CompressionExtension* compression = find_compression_extension(name.extension().native());
  if (compression != nullptr && compression->csv_codec) return {name.stem().extension(), *compression->csv_codec};
  return {name.extension()};
}

}  // namespace

Bytes CsvContent::read_bytes(uint64_t offset, uint64_t max_size) const {
  offset = std::min(offset, get_size());
  const uint64_t size = std::min(max_size, get_size() - offset);
  if (size == 0) return {};
  if (offset == prefetched_offset && size == prefetched_bytes.size()) return Bytes(prefetched_bytes);
  if (!decoded) return reader.read_bytes(offset, size);
  Bytes bytes(size, '\0');
  decoded->read_content(reader, offset, bytes);
  return bytes;
}

bool is_csv_file(const FileReader& reader) {
  const FileType type = get_file_type(reader);
  if (type.has_extension({".csv", ".tsv"})) return true;
  // Other extensions are never CSV, so that a copy such as a.csv.bak is refused instead of counted.
  const bool may_be_text = is_text_extension(type.extension);
  const bool is_archive = type.has_extension({".zip", ".tar", ".tgz", ".7z", ".rar", ".xz"});
  const bool is_workbook = type.has_extension({".xlsx", ".xls", ".ods"});
  if (!may_be_text && !is_archive && !is_workbook) return false;
  const Bytes magic = CsvContent{reader}.read_bytes(0, 4);
  if (magic == "PAR1") return false;
  if (is_archive) reader.throw_invalid("it is an archive; unpack it, and name the files that it contains");
  if (is_workbook) reader.throw_invalid("it is a workbook; save its sheet as CSV");
  return true;
}

bool needs_decoding(const FileReader& reader, const std::string& encoding) {
  return !encoding.empty() || get_file_type(reader).compression != Compression::UNCOMPRESSED;
}

CsvContent open_csv_content(const FileReader& reader, const std::string& encoding, uint64_t prefix_size) {
  const Compression::type compression = get_file_type(reader).compression;
  if (reader.get_size() == 0 && compression != Compression::UNCOMPRESSED)
    reader.throw_invalid("the compressed stream is truncated to 0 bytes");
  if (!needs_decoding(reader, encoding)) return {reader, nullptr};
  reader.keep_fetched_bytes();
  if (encoding.empty() && compression == Compression::GZIP)
    return {reader, std::make_shared<GzipIndex>(reader, prefix_size)};
  return {reader, decode_to_temporary_file(reader, compression, encoding, prefix_size)};
}

CsvContent remove_footer(CsvContent content, uint32_t line_count) {
  if (line_count == 0) return content;
  const Bytes tail =
      content.read_bytes(content.get_size() - std::min(content.get_size(), kMaxCsvRecordBytes), UINT64_MAX);
  size_t line_end = tail.size();
  for (uint32_t index = 0; index < line_count; ++index) {
    const size_t last_character = tail.find_last_not_of("\r\n \t,;|", line_end);
    line_end = tail.find_last_of("\r\n", last_character);
    if (last_character == Bytes::npos || line_end == Bytes::npos) {
      content.reader.throw_invalid(fmt::format(
          "its last {} bytes have too few lines for input.csv.footer_line_count={}", tail.size(), line_count));
    }
  }
  content.footer_size += tail.size() - line_end - 1;
  return content;
}

bool is_blank_content(const CsvContent& content) {
  constexpr uint64_t kMaxBlankBytes = 16;
  if (content.get_size() > kMaxBlankBytes) return false;
  const Bytes text = content.read_bytes(0, kMaxBlankBytes);
  return text.find_first_not_of("\r\n", text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0) == Bytes::npos;
}

}  // namespace exactsplit
