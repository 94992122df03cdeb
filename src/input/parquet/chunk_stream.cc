#include "input/parquet/chunk_stream.h"

#include <parquet/platform.h>

#include <algorithm>

namespace exactsplit {
namespace {

// PageReader peeks at 16 KiB for each page header, and doubles that until the header fits. Most headers have under 100
// bytes, so a sixteenth suffices, and a skipped page costs a small read.
constexpr uint64_t kPeekDivisor = 16;
// Reading this far past a page fetches the next header with the same system call.
constexpr uint64_t kReadAheadBytes = 4096;

}  // namespace

ChunkStream::ChunkStream(const FileReader& reader, Range bytes, ByteView content)
    : reader_(reader), remaining_(bytes), buffered_(content) {}

arrow::Result<std::string_view> ChunkStream::Peek(int64_t size) {
  fill_buffer(size / kPeekDivisor);
  return buffered_.substr(0, size);
}

arrow::Result<std::shared_ptr<arrow::Buffer>> ChunkStream::Read(int64_t size) {
  if (!std::exchange(is_skipping_, false)) fill_buffer(size);
  return std::make_shared<arrow::Buffer>(advance_position(size));
}

arrow::Result<int64_t> ChunkStream::Read(int64_t size, void* destination) {
  fill_buffer(size);
  return static_cast<int64_t>(advance_position(size).copy(static_cast<char*>(destination), size));
}

void ChunkStream::fill_buffer(uint64_t size) {
  if (buffered_.size() >= std::min(size, remaining_.size())) return;
  size = std::min(std::max<uint64_t>(size + kReadAheadBytes, reader_.get_efficient_read_size()), remaining_.size());
  const std::shared_ptr<arrow::ResizableBuffer> previous_buffer = buffer_;
  if (!buffer_ || std::cmp_less(buffer_->size(), size)) {
    buffer_ = parquet::AllocateBuffer(arrow::default_memory_pool(), static_cast<int64_t>(size + size / 8));
  }
  char* data = buffer_->mutable_data_as<char>();
  if (!buffered_.empty()) std::memmove(data, buffered_.data(), buffered_.size());
  reader_.read_into(remaining_.begin + buffered_.size(), {data + buffered_.size(), data + size});
  buffered_ = {data, size};
}

std::string_view ChunkStream::advance_position(uint64_t size) {
  const std::string_view bytes = buffered_.substr(0, size);
  buffered_.remove_prefix(bytes.size());
  remaining_.begin += std::min(size, remaining_.size());
  return bytes;
}

}  // namespace exactsplit
