#pragma once

#include <memory>

#include "input/csv/gzip_index.h"
#include "input/io/file_reader.h"

namespace exactsplit {

// The decompressed bytes of a CSV file. Thread-safe.
struct CsvContent {
  const FileReader& reader;
  std::shared_ptr<const GzipIndex> gzip_index;  // Null if the file is not compressed.

  [[nodiscard]] uint64_t get_size() const { return gzip_index ? gzip_index->get_content_size() : reader.get_size(); }

  // Returns `max_size` bytes from `offset` on, or fewer at the end of the content.
  [[nodiscard]] Bytes read_bytes(uint64_t offset, uint64_t max_size) const;
};

// Indexes the file if its name ends in .gz. The content of such a file may be cut after `prefix_size` bytes.
CsvContent open_csv_content(const FileReader& reader, uint64_t prefix_size = UINT64_MAX);

}  // namespace exactsplit
