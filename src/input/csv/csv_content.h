#pragma once

#include <memory>

#include "input/csv/decoded_content.h"
#include "input/io/file_reader.h"

namespace exactsplit {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// The decompressed UTF-8 bytes of a CSV file. Thread-safe.
struct CsvContent {
  const FileReader& reader;
  std::shared_ptr<const DecodedContent> decoded;  // Null if the file needs no decoding.
  uint64_t footer_size = 0;                       // Bytes at the end that are not part of the content.
  uint64_t prefetched_offset = 0;
  ByteView prefetched_bytes;  // A part of the content that is in memory already.

  [[nodiscard]] uint64_t get_size() const {
    return (decoded ? decoded->get_content_size() : reader.get_size()) - footer_size;
  }

  // Returns `max_size` bytes from `offset` on, or fewer at the end of the content.
  [[nodiscard]] Bytes read_bytes(uint64_t offset, uint64_t max_size) const;
};

// Returns whether the file is CSV rather than Parquet, by its name and, if that leaves it open, by its first bytes.
// Throws kRefused for the name of an archive or a workbook.
bool is_csv_file(const FileReader& reader);

bool needs_decoding(const FileReader& reader, const std::string& encoding);

// The file's name selects the codec. Decoded content may be cut after `prefix_size` bytes.
CsvContent open_csv_content(const FileReader& reader, const std::string& encoding, uint64_t prefix_size = UINT64_MAX);

// Returns `content` without its last `line_count` lines. Lines of only spaces and delimiters do not count.
CsvContent remove_footer(CsvContent content, uint32_t line_count);

// Returns whether `content` has nothing but line ends and a byte-order mark.
bool is_blank_content(const CsvContent& content);

}  // namespace exactsplit
