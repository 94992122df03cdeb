#pragma once

#include <arrow/util/type_fwd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

namespace exactsplit {

struct CompressionExtension {
  std::string_view extension;
  // Absent if the CSV reader lacks the codec. Such a file is still data, and Parquet files are named after theirs.
  std::optional<arrow::Compression::type> csv_codec = std::nullopt;
};

// Returns null unless the lower-case `extension`, such as ".gz", names a compression.
inline const CompressionExtension* find_compression_extension(std::string_view extension) {
  using arrow::Compression;
  static constexpr auto kExtensions = std::to_array<CompressionExtension>({{".gz", Compression::GZIP},
                                                                           {".bz2", Compression::BZ2},
                                                                           {".zst", Compression::ZSTD},
                                                                           {".lz4", Compression::LZ4_FRAME},
                                                                           {".br", Compression::BROTLI},
                                                                           {".gzip"},
                                                                           {".zstd"},
                                                                           {".lzo"},
                                                                           {".brotli"},
                                                                           {".snappy"},
                                                                           {".deflate"},
                                                                           {".xz"},
                                                                           {".zip"}});
  const auto* const entry = std::ranges::find(kExtensions, extension, &CompressionExtension::extension);
  return entry == kExtensions.end() ? nullptr : entry;
}

}  // namespace exactsplit
