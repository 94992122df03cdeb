#pragma once

#include <array>
#include <memory>
#include <span>

#include "common/bytes.h"
#include "net/tls/openssl.h"

namespace exactsplit {

// A bounded byte queue that holds memory only while it is in use: the buffers of one thread recycle one block. So an
// idle connection costs no buffer, and the block stays in the CPU's cache. Not thread-safe.
class StreamBuffer {
 public:
  static constexpr size_t kCapacity = size_t{256} << 10;

  // Returns the space after the content. Follow it with commit_bytes.
  [[nodiscard]] std::span<char> reserve_space();
  void commit_bytes(size_t size);

  [[nodiscard]] ByteView get_content() const;
  void consume_bytes(size_t size);

  // Both copy as many bytes as possible, and return their number.
  size_t write_bytes(ByteView source);
  size_t read_bytes(std::span<char> destination);

  [[nodiscard]] bool empty() const { return begin_ == end_; }

  // Returns a non-blocking BIO that reads from and writes to this buffer, which must outlive it.
  [[nodiscard]] BioPointer create_bio();

 private:
  using Block = std::array<char, kCapacity>;
  static thread_local std::unique_ptr<Block> spare_block_;

  std::unique_ptr<Block> block_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace exactsplit
