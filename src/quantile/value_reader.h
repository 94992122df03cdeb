#pragma once

#include <functional>
#include <span>
#include <variant>

namespace exactsplit {

// NaN is a missing value.
using NumericValueSpan = std::variant<std::span<const float>, std::span<const double>>;

using ValueConsumer = std::function<void(NumericValueSpan)>;

// Passes the same values to its argument on every call, in any order and in spans of any size and type. There are fewer
// than 2^32 values.
using ValueReader = std::function<void(const ValueConsumer&)>;

inline ValueReader create_value_reader(NumericValueSpan values) {
  return [values](const ValueConsumer& consume) { consume(values); };
}

}  // namespace exactsplit
