#pragma once

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include "common/range_set.h"
#include "input/file_reader.h"

namespace exactsplit {

// Presents one column chunk to parquet::PageReader through a single reused buffer, so a returned view is valid only
// until the next call. Throws as FileReader does. Not thread-safe.
class ChunkStream final : public arrow::io::InputStream {
 public:
  // `reader` must outlive the stream, and so must `content`, which is empty or holds all of `bytes`.
  ChunkStream(const FileReader& reader, Range bytes, ByteView content);

  // Makes the next Read advance without I/O. InputStream::Advance is not virtual, and calls Read.
  void skip_next_read() { is_skipping_ = true; }

  arrow::Result<std::string_view> Peek(int64_t size) override;
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override;
  arrow::Result<int64_t> Read(int64_t size, void* destination) override;
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return static_cast<int64_t>(remaining_.begin); }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  // Buffers at least `size` bytes, or the rest of the chunk.
  void fill_buffer(uint64_t size);
  // Returns those of the next `size` bytes that are buffered.
  std::string_view advance_position(uint64_t size);

  const FileReader& reader_;
  Range remaining_;
  std::shared_ptr<arrow::ResizableBuffer> buffer_;
  std::string_view buffered_;  // A prefix of `remaining_`.
  bool is_skipping_ = false;
};

}  // namespace exactsplit
