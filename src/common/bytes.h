#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "common/error.h"

namespace exactsplit {

static_assert(std::endian::native == std::endian::little, "encodings are little-endian");

using Bytes = std::string;
using ByteView = std::string_view;

// Appends little-endian values, LEB128 integers and length-prefixed strings to a byte string.
class ByteWriter {
 public:
  template <typename Value>
    requires std::is_arithmetic_v<Value>
  void write_fixed(Value value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<char>(value | 0x80));
    bytes_.push_back(static_cast<char>(value));
  }
  void write_raw(ByteView bytes) { bytes_.append(bytes); }
  void write_string(ByteView bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }
  [[nodiscard]] Bytes take_bytes() { return std::exchange(bytes_, {}); }

 private:
  Bytes bytes_;
};

// Reads what ByteWriter wrote. Throws kInternal instead of reading past the end. `bytes` must outlive the reader.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : remaining_(bytes) {}

  template <typename Value>
    requires std::is_arithmetic_v<Value>
  Value read_fixed() {
    Value value;
    read_raw(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }
  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_fixed<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7F) << shift;
      if (byte < 0x80) return value;
    }
    throw_internal("cannot decode varint: more than 10 bytes");
  }
  ByteView read_raw(size_t size) {
    if (size > remaining_.size()) throw_internal("cannot decode {} bytes: only {} remain", size, remaining_.size());
    const ByteView result = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return result;
  }
  ByteView read_string() { return read_raw(read_varint()); }
  [[nodiscard]] ByteView get_remaining() const { return remaining_; }
  [[nodiscard]] bool is_at_end() const { return remaining_.empty(); }

 private:
  ByteView remaining_;
};

}  // namespace exactsplit
