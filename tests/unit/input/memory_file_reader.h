#pragma once

#include <atomic>

#include "input/io/file_reader.h"

namespace exactsplit {

// Reads `content`, which must outlive the reader.
class MemoryFileReader final : public FileReader {
 public:
  MemoryFileReader(std::string uri, ByteView content)
      : FileReader(std::move(uri), {"1", content.size()}), content_(content) {}

  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    ++read_count_;
    content_.copy(destination.data(), destination.size(), offset);
  }

  ByteView content_;
  mutable std::atomic<uint64_t> read_count_ = 0;
};

}  // namespace exactsplit
