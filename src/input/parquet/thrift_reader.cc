#include "input/parquet/thrift_reader.h"

#include <parquet/exception.h>

namespace exactsplit {
namespace {

constexpr int kMaxSkippedDepth = 32;

[[noreturn, gnu::noinline]] void throw_invalid(const char* reason, int64_t value) {
  throw parquet::ParquetException("invalid Thrift metadata: ", reason, value);
}

}  // namespace

int64_t ThriftIntegers::get_field(size_t id) const {
  if (!has_field(id)) throw_invalid("a struct lacks the required field_id=", id);
  return values_[id];
}

int32_t ThriftIntegers::get_size(size_t id) const {
  const int64_t value = get_field(id);
  if (value < 0 || value > INT32_MAX) throw_invalid("expected 0 to 2147483647, but a field has value=", value);
  return static_cast<int32_t>(value);
}

uint64_t ThriftReader::read_struct_count() {
  const auto [type, count] = read_list_header();
  if (count > 0 && type != ThriftType::kStruct)
    throw_invalid("expected structs, but a list has type=", static_cast<int>(type));
  return count;
}

ByteView ThriftReader::read_encoded_value(ThriftType type) {
  const char* const begin = position_;
  skip_value(type);
  return {begin, position_};
}

[[gnu::flatten]] ThriftIntegers ThriftReader::read_struct() {
  return read_struct([](ThriftField) {});
}

bool ThriftReader::read_field_header(ThriftField& field) {
  const uint8_t header = read_byte();
  field.type = static_cast<ThriftType>(header & 15);
  if (field.type == ThriftType::kStop) return false;
  field.id = header < 16 ? read_integer() : field.id + (header >> 4);
  return true;
}

[[gnu::flatten]] bool ThriftReader::read_until_other_field(ThriftField& field, ThriftIntegers& integers) {
  using enum ThriftType;
  while (read_field_header(field)) {
    if (field.type == kByte || field.type > kInt64) return true;
    integers.set_field(field.id, field.type <= kFalse ? static_cast<int64_t>(field.type == kTrue) : read_integer());
  }
  return false;
}

ThriftReader::ListHeader ThriftReader::read_list_header() {
  const uint64_t header = read_byte();
  return {static_cast<ThriftType>(header & 15), header >> 4 == 15 ? read_varint() : header >> 4};
}

// Every value has at least one byte, so the time is linear in the input's size.
void ThriftReader::skip_value(ThriftType type, int depth) {
  using enum ThriftType;
  if (type == kBinary) {
    read_binary();
  } else if (type >= kInt16 && type <= kInt64) {
    read_varint();
  } else if (type >= kTrue && type <= kByte) {
    read_byte();
  } else if (type == kDouble || type == kUuid) {
    read_bytes(type == kDouble ? 8 : 16);
  } else {
    skip_container(type, depth + 1);
  }
}

[[gnu::flatten, gnu::noinline]] void ThriftReader::skip_container(ThriftType type, int depth) {
  using enum ThriftType;
  if (depth > kMaxSkippedDepth) throw_invalid("containers are nested to depth=", depth);
  if (type == kStruct) {
    // A boolean field has its value in its header.
    for (ThriftField field; read_field_header(field);) {
      if (field.type > kFalse) skip_value(field.type, depth);
    }
  } else if (type == kList || type == kSet) {
    for (auto [element_type, count] = read_list_header(); count > 0; --count) skip_value(element_type, depth);
  } else if (type == kMap) {
    uint64_t count = read_varint();
    for (const uint8_t types = count > 0 ? read_byte() : 0; count > 0; --count) {
      skip_value(static_cast<ThriftType>(types >> 4), depth);
      skip_value(static_cast<ThriftType>(types & 15), depth);
    }
  } else {
    throw_invalid("a value has the unknown type=", static_cast<int>(type));
  }
}

ByteView ThriftReader::read_bytes(uint64_t size) {
  if (size > static_cast<uint64_t>(end_ - position_)) throw_truncated(size);
  position_ += size;
  return {position_ - size, size};
}

uint8_t ThriftReader::read_byte() {
  if (position_ == end_) throw_truncated(1);
  return *position_++;
}

uint64_t ThriftReader::read_varint() {
  uint64_t value = read_byte();
  if (value < 0x80) return value;
  value &= 0x7F;
  for (int shift = 7; shift < 64; shift += 7) {
    const uint64_t byte = read_byte();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) return value;
  }
  throw_invalid("an integer exceeds bit_count=", 64);
}

int64_t ThriftReader::read_integer() {
  const uint64_t zigzag = read_varint();
  return static_cast<int64_t>((zigzag >> 1) ^ -(zigzag & 1));
}

[[gnu::noinline]] void ThriftReader::throw_truncated(uint64_t size) {
  is_truncated_ = true;
  throw_invalid("it ends inside a value of size_bytes=", size);
}

}  // namespace exactsplit
