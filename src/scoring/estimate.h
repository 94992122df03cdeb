#pragma once

#include <cmath>
#include <cstdint>

namespace exactsplit {

// A float64 value with an error bound: `magnitude_` is the same expression over the absolute values of its terms. The
// bounds hold if each term passes through at most 120 roundings (docs/scoring-filter.md).
class Estimate {
 public:
  explicit Estimate(double value = 0) : value_(value), magnitude_(std::abs(value)) {}

  [[nodiscard]] double get_value() const { return value_; }
  [[nodiscard]] double get_radius() const { return kTolerance * magnitude_; }
  [[nodiscard]] double get_lower_bound() const { return value_ - get_radius(); }
  [[nodiscard]] double get_upper_bound() const { return value_ + get_radius(); }

  Estimate operator*(uint64_t count) const { return scale_by(convert_count(count)); }
  Estimate operator/(uint64_t count) const { return scale_by(1 / convert_count(count)); }
  Estimate operator+(const Estimate& other) const { return {value_ + other.value_, magnitude_ + other.magnitude_}; }
  Estimate operator-(const Estimate& other) const { return {value_ - other.value_, magnitude_ + other.magnitude_}; }

 private:
  static constexpr double kTolerance = 0x1p-46;

  Estimate(double value, double magnitude) : value_(value), magnitude_(magnitude) {}

  // Counts are below 2^53, and the signed conversion is one instruction.
  static double convert_count(uint64_t count) { return static_cast<double>(static_cast<int64_t>(count)); }
  [[nodiscard]] Estimate scale_by(double factor) const { return {value_ * factor, magnitude_ * factor}; }

  double value_;
  double magnitude_;
};

}  // namespace exactsplit
