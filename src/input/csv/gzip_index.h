#pragma once

#include <memory>
#include <span>
#include <vector>

#include "input/csv/decoded_content.h"

namespace exactsplit {

// Random access to the content of a gzip file of one or more members, through a copy of the decompressor's state at
// each multiple of kMaxCsvBlockStride. Thread-safe.
class GzipIndex final : public DecodedContent {
 public:
  // Decompresses the file once, or only until it has at least `prefix_size` bytes. Throws kRefused if it is corrupt or
  // truncated, or exceeds kMaxDecodedContentBytes.
  GzipIndex(const FileReader& reader, uint64_t prefix_size);
  ~GzipIndex() override;

  [[nodiscard]] uint64_t get_content_size() const override { return content_size_; }
  [[nodiscard]] uint64_t estimate_memory_bytes() const override;
  void read_content(const FileReader& reader, uint64_t offset, std::span<char> destination) const override;

 private:
  class Decompressor;

  std::vector<std::unique_ptr<const Decompressor>> checkpoints_;
  uint64_t content_size_ = 0;
};

}  // namespace exactsplit
