#include "input/parquet/page_decompression.h"

#include <arrow/util/compression.h>
#include <libdeflate.h>
#include <parquet/exception.h>
#include <parquet/types.h>
#include <zstd.h>

#include <array>
#include <memory>
#include <new>

#include "input/parquet/hadoop_lz4.h"
#include "input/parquet/snappy_decoder.h"

namespace exactsplit {
namespace {

using parquet::ParquetException;

constexpr uint16_t kSnappyCodec = 1;
constexpr uint16_t kGzipCodec = 2;
// Parquet's deprecated codec LZ4. Most writers mean Hadoop's stream format by it, but some mean raw LZ4.
constexpr uint16_t kAmbiguousLz4Codec = 5;
constexpr uint16_t kZstdCodec = 6;

// Creating a context executes CPUID, which traps in a virtual machine and then costs as much as a small page.
template <auto CreateContext, auto FreeContext>
auto* get_thread_context() {
  thread_local std::unique_ptr<std::remove_pointer_t<decltype(CreateContext())>, decltype(FreeContext)> context(
      nullptr, FreeContext);
  if (!context) context.reset(CreateContext());
  if (!context) throw std::bad_alloc();
  return context.get();
}

size_t decompress_zstd(std::span<const uint8_t> input, std::span<uint8_t> output) {
  const size_t size = ZSTD_decompressDCtx(get_thread_context<ZSTD_createDCtx, ZSTD_freeDCtx>(), output.data(),
                                          output.size(), input.data(), input.size());
  if (ZSTD_isError(size) != 0) throw ParquetException("a page is no valid zstd stream: ", ZSTD_getErrorName(size));
  return size;
}

// Returns false unless `input` is exactly one gzip member. A page may also have several, or a zlib stream.
bool try_decompress_gzip_member(std::span<const uint8_t> input, std::span<uint8_t> output) {
  size_t member_size = 0;
  return libdeflate_gzip_decompress_ex(
             get_thread_context<libdeflate_alloc_decompressor, libdeflate_free_decompressor>(), input.data(),
             input.size(), output.data(), output.size(), &member_size, nullptr) == LIBDEFLATE_SUCCESS &&
         member_size == input.size();
}

size_t decompress_with_arrow(uint16_t code, std::span<const uint8_t> input, std::span<uint8_t> output) {
  using Codec = arrow::Compression;
  constexpr std::array kCodecs = {Codec::UNCOMPRESSED, Codec::SNAPPY, Codec::GZIP, Codec::LZO,
                                  Codec::BROTLI,       Codec::LZ4,    Codec::ZSTD, Codec::LZ4};
  if (code == 0 || code >= kCodecs.size()) throw ParquetException("a column chunk has the unknown codec=", code);
  const std::unique_ptr<arrow::util::Codec> codec = parquet::GetCodec(kCodecs[code]);
  if (code == kAmbiguousLz4Codec && try_decompress_hadoop_lz4(*codec, input, output)) return output.size();
  PARQUET_ASSIGN_OR_THROW(const int64_t size,
                          codec->Decompress(std::ssize(input), input.data(), std::ssize(output), output.data()));
  return size;
}

}  // namespace

void decompress_page(uint16_t codec, std::span<const uint8_t> input, std::span<uint8_t> output) {
  if (codec == kSnappyCodec) {
    if (decompress_snappy(input, output)) return;
    throw ParquetException("a page is no Snappy block of ", output.size(), " bytes");
  }
  if (codec == kGzipCodec && try_decompress_gzip_member(input, output)) return;
  const size_t size =
      codec == kZstdCodec ? decompress_zstd(input, output) : decompress_with_arrow(codec, input, output);
  if (size != output.size())
    throw ParquetException("a page decompresses to ", size, " bytes, expected ", output.size());
}

}  // namespace exactsplit
