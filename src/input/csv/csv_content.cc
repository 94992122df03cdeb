#include "input/csv/csv_content.h"

#include "input/io/file_uri.h"

namespace exactsplit {

Bytes CsvContent::read_bytes(uint64_t offset, uint64_t max_size) const {
  offset = std::min(offset, get_size());
  const uint64_t size = std::min(max_size, get_size() - offset);
  if (!gzip_index) return reader.read_bytes(offset, size);
  Bytes bytes(size, '\0');
  gzip_index->read_content(reader, offset, bytes);
  return bytes;
}

CsvContent open_csv_content(const FileReader& reader, uint64_t prefix_size) {
  if (get_file_format(reader.get_uri()) != FileFormat::kGzipCsv) return {reader, nullptr};
  return {reader, std::make_shared<GzipIndex>(reader, prefix_size)};
}

}  // namespace exactsplit
