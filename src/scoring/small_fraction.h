#pragma once

#include <compare>
#include <cstdint>

namespace exactsplit {

// An exact unreduced fraction of 128-bit integers. An overflow gives an undefined value, which propagates and is
// unordered, like NaN.
class SmallFraction {
 public:
  explicit SmallFraction(int64_t integer = 0) : numerator_(integer), denominator_(1) {}
  static SmallFraction create_undefined() { return {0, 0}; }

  [[nodiscard]] bool is_defined() const { return denominator_ != 0; }

  SmallFraction operator*(uint64_t count) const {
    Integer product = 0;
    if (__builtin_mul_overflow(numerator_, Integer{static_cast<int64_t>(count)}, &product)) return create_undefined();
    return {product, denominator_};
  }

  SmallFraction operator/(uint64_t count) const {
    Integer product = 0;
    if (__builtin_mul_overflow(denominator_, Integer{static_cast<int64_t>(count)}, &product)) return create_undefined();
    return {numerator_, product};
  }

  friend SmallFraction operator+(SmallFraction first, SmallFraction second) {
    const bool has_overflow = !equalize_denominators(first, second) ||
                              __builtin_add_overflow(first.numerator_, second.numerator_, &first.numerator_);
    return has_overflow ? create_undefined() : first;
  }

  friend SmallFraction operator-(SmallFraction first, SmallFraction second) {
    const bool has_overflow = !equalize_denominators(first, second) ||
                              __builtin_sub_overflow(first.numerator_, second.numerator_, &first.numerator_);
    return has_overflow ? create_undefined() : first;
  }

  // Unordered if an operand is undefined or the comparison overflows.
  friend std::partial_ordering operator<=>(SmallFraction first, SmallFraction second) {
    if (!equalize_denominators(first, second)) return std::partial_ordering::unordered;
    return first.numerator_ <=> second.numerator_;
  }
  friend bool operator==(const SmallFraction& first, const SmallFraction& second) {
    return std::is_eq(first <=> second);
  }

  friend SmallFraction find_maximum(const SmallFraction& first, const SmallFraction& second) {
    const std::partial_ordering order = first <=> second;
    if (order == std::partial_ordering::unordered) return create_undefined();
    return std::is_lt(order) ? second : first;
  }

 private:
  using Integer = __int128;

  SmallFraction(Integer numerator, Integer denominator) : numerator_(numerator), denominator_(denominator) {}

  // Returns false if an operand is undefined or a product overflows.
  static bool equalize_denominators(SmallFraction& first, SmallFraction& second) {
    if (first.denominator_ == second.denominator_) return first.is_defined();
    if (__builtin_mul_overflow(first.numerator_, second.denominator_, &first.numerator_) ||
        __builtin_mul_overflow(second.numerator_, first.denominator_, &second.numerator_) ||
        __builtin_mul_overflow(first.denominator_, second.denominator_, &first.denominator_)) {
      return false;
    }
    second.denominator_ = first.denominator_;
    return first.is_defined();
  }

  Integer numerator_;
  Integer denominator_;  // Positive, or 0 if the value is undefined.
};

}  // namespace exactsplit
