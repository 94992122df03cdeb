#include "input/cells/decimal.h"

#include <fmt/format.h>
#include <gmpxx.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <optional>

#include "input/cells/integer_conversion.h"
#include "input/cells/value_text.h"

namespace exactsplit {
namespace {

constexpr std::array kExactPowersOfTen = {1e0,  1e1,  1e2,  1e3,  1e4,  1e5,  1e6,  1e7,  1e8,  1e9,  1e10, 1e11,
                                          1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22};
constexpr int64_t kMaxExactInteger = int64_t{1} << 53;

double convert_digits(const std::string& digits, int32_t scale) {
  return parse_number(fmt::format("{}e{}", digits, -int64_t{scale})).value();
}

bool is_negative(std::string_view bytes) { return !bytes.empty() && (bytes.front() & 0x80) != 0; }

int64_t load_big_endian(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return static_cast<int64_t>(__builtin_bswap64(word));
}

// Returns nothing if the big-endian two's complement integer needs more than 64 bits.
[[gnu::always_inline]] inline std::optional<int64_t> read_int64(std::string_view bytes) {
  constexpr size_t kWordSize = sizeof(int64_t);
  if (bytes.size() < kWordSize) {
    int64_t value = is_negative(bytes) ? -1 : 0;
    for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }
  const size_t extension_size = bytes.size() - kWordSize;
  const int64_t value = load_big_endian(&bytes[extension_size]);
  // The bytes before the last word must repeat its sign.
  for (size_t offset = 0; offset < extension_size; offset += kWordSize) {
    const size_t excess_size = kWordSize - std::min(kWordSize, extension_size - offset);
    if (load_big_endian(&bytes[offset]) >> (8 * excess_size) != value >> 63) return std::nullopt;
  }
  return value;
}

}  // namespace

double convert_decimal(int64_t unscaled, int32_t scale) {
  // The quotient of two exact operands is correctly rounded.
  if (unscaled >= -kMaxExactInteger && unscaled <= kMaxExactInteger &&
      static_cast<size_t>(scale) < kExactPowersOfTen.size()) {
    return static_cast<double>(unscaled) / kExactPowersOfTen[scale];
  }
  return convert_digits(std::to_string(unscaled), scale);
}

double convert_decimal(std::string_view unscaled_bytes, int32_t scale) {
  const std::optional<int64_t> unscaled = read_int64(unscaled_bytes);
  return unscaled ? convert_decimal(*unscaled, scale) : convert_digits(format_unscaled_decimal(unscaled_bytes), scale);
}

template <typename Integer>
void convert_decimals(std::span<const Integer> unscaled, int32_t scale, double* output) {
  if (static_cast<size_t>(scale) < kExactPowersOfTen.size() &&
      find_magnitude_bit_width(unscaled) <= std::numeric_limits<double>::digits) {
    return convert_to_doubles(unscaled, kExactPowersOfTen[scale], output);
  }
  std::ranges::transform(unscaled, output, [scale](int64_t value) { return convert_decimal(value, scale); });
}

template void convert_decimals(std::span<const int32_t>, int32_t, double*);
template void convert_decimals(std::span<const int64_t>, int32_t, double*);

void convert_decimals(std::span<const std::string_view> unscaled_bytes, int32_t scale, double* output) {
  std::array<int64_t, 256> integers;
  while (!unscaled_bytes.empty()) {
    size_t count = 0;
    for (const size_t max_count = std::min(integers.size(), unscaled_bytes.size()); count < max_count; ++count) {
      const std::optional<int64_t> integer = read_int64(unscaled_bytes[count]);
      if (!integer) break;
      integers[count] = *integer;
    }
    if (count > 0) {
      convert_decimals<int64_t>({integers.data(), count}, scale, output);
    } else {
      output[count++] = convert_decimal(unscaled_bytes.front(), scale);
    }
    output += count;
    unscaled_bytes = unscaled_bytes.subspan(count);
  }
}

std::string format_unscaled_decimal(std::string_view unscaled_bytes) {
  if (const std::optional<int64_t> unscaled = read_int64(unscaled_bytes)) return fmt::to_string(*unscaled);
  mpz_class unscaled;
  mpz_import(unscaled.get_mpz_t(), unscaled_bytes.size(), 1, 1, 0, 0, unscaled_bytes.data());
  if (is_negative(unscaled_bytes)) unscaled -= mpz_class(1) << (8 * unscaled_bytes.size());
  return unscaled.get_str();
}

std::string format_scaled_decimal(std::string unscaled, int32_t scale) {
  if (scale > 0) {
    const size_t sign_size = unscaled.starts_with('-') ? 1 : 0;
    const size_t min_size = sign_size + 1 + scale;
    if (unscaled.size() < min_size) unscaled.insert(sign_size, min_size - unscaled.size(), '0');
    unscaled.insert(unscaled.size() - scale, 1, '.');
  }
  return format_decimal_text(std::move(unscaled));
}

}  // namespace exactsplit
