#pragma once

#include <array>
#include <cstdint>

#include "common/bytes.h"

namespace exactsplit {

// The type codes of Thrift's compact protocol.
enum class ThriftType : uint8_t {
  kStop,
  kTrue,
  kFalse,
  kByte,
  kInt16,
  kInt32,
  kInt64,
  kDouble,
  kBinary,
  kList,
  kSet,
  kMap,
  kStruct,
  kUuid
};

struct ThriftField {
  uint16_t id = 0;
  ThriftType type = ThriftType::kStop;

  bool operator==(const ThriftField&) const = default;
};

// The integer and boolean fields of one struct whose ids are below kIdLimit.
class ThriftIntegers {
 public:
  static constexpr size_t kIdLimit = 12;

  void set_field(size_t id, int64_t value) {
    if (id >= kIdLimit) return;
    values_[id] = value;
    present_bits_ |= 1U << id;
  }

  [[nodiscard]] bool has_field(size_t id) const { return (present_bits_ >> id & 1) != 0; }

  // Throws parquet::ParquetException if the field is absent.
  [[nodiscard]] int64_t get_field(size_t id) const;
  // Also throws unless the value is between 0 and INT32_MAX.
  [[nodiscard]] int32_t get_size(size_t id) const;

 private:
  std::array<int64_t, kIdLimit> values_;
  uint32_t present_bits_ = 0;
};

// Reads Thrift's compact protocol without allocating. libparquet allocates for every statistic of every chunk and page
// (journal/small-files.md). Methods throw parquet::ParquetException for invalid input. Not thread-safe.
class ThriftReader {
 public:
  explicit ThriftReader(ByteView bytes) : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  [[nodiscard]] ByteView get_remaining() const { return {position_, end_}; }
  // Returns whether a method has thrown because the bytes ended.
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }

  // Reads a struct. For each field that is no integer or boolean, `read_field(ThriftField)` may read the value. If it
  // does not, the value is skipped.
  template <typename FieldReader>
  ThriftIntegers read_struct(FieldReader read_field) {
    ThriftIntegers integers;
    for (ThriftField field; read_until_other_field(field, integers);) {
      const char* const position = position_;
      read_field(field);
      if (position_ == position) skip_value(field.type);
    }
    return integers;
  }

  ThriftIntegers read_struct();

  // Reads the header of a list of structs, and returns their number.
  uint64_t read_struct_count();
  ByteView read_binary() { return read_bytes(read_varint()); }
  // Skips a value, and returns its encoding.
  ByteView read_encoded_value(ThriftType type);

 private:
  struct ListHeader {
    ThriftType element_type;
    uint64_t element_count;
  };

  // Stores fields in `integers` until it has read the header of a field of another type. Returns false at the end of
  // the struct. `field` holds the previous header, to which ids are relative.
  bool read_until_other_field(ThriftField& field, ThriftIntegers& integers);
  bool read_field_header(ThriftField& field);
  ListHeader read_list_header();
  void skip_value(ThriftType type, int depth = 0);
  void skip_container(ThriftType type, int depth);
  ByteView read_bytes(uint64_t size);
  uint8_t read_byte();
  uint64_t read_varint();
  int64_t read_integer();
  [[noreturn]] void throw_truncated(uint64_t size);

  // Unlike a size, pointers cannot alias the integers that are stored, so they stay in registers.
  const char* position_;
  const char* end_;
  bool is_truncated_ = false;
};

}  // namespace exactsplit
