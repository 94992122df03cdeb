#include "input/csv/decompression.h"

#include <arrow/util/compression.h>

#include <algorithm>

namespace exactsplit {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{1} << 20;
// Hadoop's io.compression.codec.lz4.buffersize is 256 KiB by default.
constexpr uint64_t kMaxHadoopChunkBytes = uint64_t{16} << 20;

const uint8_t* get_unsigned_bytes(ByteView bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

class FileDecompressor {
 public:
  FileDecompressor(const FileReader& reader, const ChunkConsumer& consume) : reader_(reader), consume_(consume) {}

  void decompress_content(arrow::Compression::type compression) {
    if (compression == arrow::Compression::UNCOMPRESSED) {
      while (fill_input(1) && consume_(std::exchange(input_, {}))) {
      }
    } else if (compression == arrow::Compression::LZ4_FRAME && !begins_with_lz4_frame()) {
      decompress_hadoop_blocks();
    } else {
      decompress_streams(compression);
    }
  }

 private:
  [[noreturn]] void throw_corrupt(const std::string& reason) const {
    reader_.throw_invalid("the compressed stream is corrupt or truncated: " + reason);
  }

  void check_status(const arrow::Status& status) const {
    if (!status.ok()) throw_corrupt(status.message());
  }

  template <typename Value>
  Value take_value(arrow::Result<Value> result) const {
    check_status(result.status());
    return result.MoveValueUnsafe();
  }

  // Reads ahead until `input_` has `min_size` bytes. Returns false if the file ends before.
  bool fill_input(uint64_t min_size) {
    if (input_.size() < min_size && offset_ < reader_.get_size()) {
      const uint64_t read_size = std::min(
          std::max<uint64_t>({min_size, kChunkBytes, reader_.get_efficient_read_size()}), reader_.get_size() - offset_);
      buffer_ = reader_.read_bytes(offset_, read_size).insert(0, input_);
      offset_ += read_size;
      input_ = buffer_;
    }
    return input_.size() >= min_size;
  }

  ByteView take_input(uint64_t size) {
    if (!fill_input(size)) throw_corrupt("it ends inside a Hadoop LZ4 block, or is not LZ4");
    return std::exchange(input_, input_.substr(size)).substr(0, size);
  }

  uint32_t take_size() { return __builtin_bswap32(ByteReader(take_input(sizeof(uint32_t))).read_fixed<uint32_t>()); }

  bool begins_with_lz4_frame() {
    constexpr uint32_t kFrameMagic = 0x184D2204;
    constexpr uint32_t kSkippableFrameMagic = 0x184D2A50;  // With any lowest 4 bits.
    if (!fill_input(sizeof(uint32_t))) return true;
    const auto magic = ByteReader(input_).read_fixed<uint32_t>();
    return magic == kFrameMagic || magic >> 4 == kSkippableFrameMagic >> 4;
  }

  // Arrow's CompressedInputStream fails after a bzip2 stream that has no content.
  void decompress_streams(arrow::Compression::type compression) {
    const auto codec = take_value(arrow::util::Codec::Create(compression));
    const auto decompressor = take_value(codec->MakeDecompressor());
    Bytes output(kChunkBytes, '\0');
    while (fill_input(1) || !decompressor->IsFinished()) {
      if (decompressor->IsFinished()) check_status(decompressor->Reset());
      const auto result = take_value(decompressor->Decompress(input_.size(), get_unsigned_bytes(input_), output.size(),
                                                              reinterpret_cast<uint8_t*>(output.data())));
      input_.remove_prefix(result.bytes_read);
      if (result.bytes_written > 0 && !consume_(ByteView(output).substr(0, result.bytes_written))) return;
      if (result.bytes_read == 0 && result.bytes_written == 0 && (!input_.empty() || !decompressor->IsFinished()))
        throw_corrupt("it has no end marker");
    }
  }

  // Each block has its uncompressed size, followed by size-prefixed raw LZ4 chunks. Hadoop writes an empty block only
  // at the end of a stream, so a run of them is a part of the file that was never written.
  void decompress_hadoop_blocks() {
    const auto codec = take_value(arrow::util::Codec::Create(arrow::Compression::LZ4));
    Bytes output;
    for (bool follows_empty_block = false; fill_input(1);) {
      const uint32_t block_size = take_size();
      if (std::exchange(follows_empty_block, block_size == 0) && block_size == 0)
        throw_corrupt("it has zero bytes in place of an LZ4 frame or a Hadoop LZ4 block");
      for (uint64_t remaining_size = block_size; remaining_size > 0;) {
        const uint32_t chunk_size = take_size();
        if (chunk_size > kMaxHadoopChunkBytes)
          throw_corrupt(fmt::format("it is neither an LZ4 frame nor Hadoop LZ4 in chunks of at most {} bytes",
                                    kMaxHadoopChunkBytes));
        output.resize(std::min(remaining_size, kMaxHadoopChunkBytes));
        const int64_t size = take_value(codec->Decompress(chunk_size, get_unsigned_bytes(take_input(chunk_size)),
                                                          output.size(), reinterpret_cast<uint8_t*>(output.data())));
        if (size > 0 && !consume_(ByteView(output).substr(0, size))) return;
        remaining_size -= size;
      }
    }
  }

  const FileReader& reader_;
  const ChunkConsumer& consume_;
  uint64_t offset_ = 0;  // Of the end of `buffer_` in the file.
  Bytes buffer_;
  ByteView input_;  // The unconsumed end of `buffer_`.
};

}  // namespace

void decompress_file(const FileReader& reader, arrow::Compression::type compression, const ChunkConsumer& consume) {
  FileDecompressor(reader, consume).decompress_content(compression);
}

}  // namespace exactsplit
