#pragma once

#include "input/file_reader.h"

namespace exactsplit {

// Reads `content`, which must outlive the reader.
class MemoryFileReader final : public FileReader {
 public:
  MemoryFileReader(std::string uri, ByteView content)
      : FileReader(std::move(uri), {"1", content.size()}), content_(content) {}

 private:
  void read_range(uint64_t offset, std::span<char> destination) const override {
    content_.copy(destination.data(), destination.size(), offset);
  }

  ByteView content_;
};

}  // namespace exactsplit
