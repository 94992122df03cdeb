#include "input/cells/integer_conversion.h"

#include <bit>
#include <cstddef>
#include <type_traits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/cells/integer_conversion.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

// The compiler vectorizes these loops for each target.
HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

template <typename Integer>
int measure_magnitudes(std::span<const Integer> values) {
  std::make_unsigned_t<Integer> bits = 0;
  for (const Integer value : values)
    bits |= std::is_signed_v<Integer> ? value ^ (value >> (8 * sizeof(value) - 1)) : value;
  return std::bit_width(bits);
}

template <typename Integer>
void write_floats(std::span<const Integer> values, float* HWY_RESTRICT output) {
  for (size_t index = 0; index < values.size(); ++index)
    output[index] = static_cast<float>(static_cast<int32_t>(values[index]));
}

template <typename Integer>
void write_doubles(std::span<const Integer> values, double divisor, double* HWY_RESTRICT output) {
  for (size_t index = 0; index < values.size(); ++index) output[index] = static_cast<double>(values[index]);
  if (divisor == 1) return;
  for (size_t index = 0; index < values.size(); ++index) output[index] /= divisor;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

template <typename Integer>
int find_magnitude_bit_width(std::span<const Integer> values) {
  HWY_EXPORT_T(Table, measure_magnitudes<Integer>);
  return HWY_DYNAMIC_DISPATCH_T(Table)(values);
}

template <typename Integer>
void convert_to_floats(std::span<const Integer> values, float* output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(write_floats<Integer>)(values, output);
}

template <typename Integer>
void convert_to_doubles(std::span<const Integer> values, double divisor, double* output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(write_doubles<Integer>)(values, divisor, output);
}

template int find_magnitude_bit_width(std::span<const int32_t>);
template void convert_to_floats(std::span<const int32_t>, float*);
template void convert_to_doubles(std::span<const int32_t>, double, double*);
template int find_magnitude_bit_width(std::span<const uint32_t>);
template void convert_to_floats(std::span<const uint32_t>, float*);
template void convert_to_doubles(std::span<const uint32_t>, double, double*);
template int find_magnitude_bit_width(std::span<const int64_t>);
template void convert_to_floats(std::span<const int64_t>, float*);
template void convert_to_doubles(std::span<const int64_t>, double, double*);
template int find_magnitude_bit_width(std::span<const uint64_t>);
template void convert_to_floats(std::span<const uint64_t>, float*);
template void convert_to_doubles(std::span<const uint64_t>, double, double*);

}  // namespace exactsplit
#endif
