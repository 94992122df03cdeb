#pragma once

#include <memory>
#include <utility>

namespace exactsplit {

// Like std::optional, but takes only a pointer while it is empty.
template <typename Value>
class HeapOptional {
 public:
  HeapOptional() = default;
  HeapOptional(Value value) : value_(std::make_unique<Value>(std::move(value))) {}  // NOLINT(*-explicit-*)
  HeapOptional(const HeapOptional& other) : value_(other ? std::make_unique<Value>(*other) : nullptr) {}
  HeapOptional(HeapOptional&&) noexcept = default;
  HeapOptional& operator=(HeapOptional other) noexcept {
    value_ = std::move(other.value_);
    return *this;
  }

  [[nodiscard]] bool has_value() const { return value_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  Value& operator*() { return *value_; }
  const Value& operator*() const { return *value_; }
  Value* operator->() { return value_.get(); }
  const Value* operator->() const { return value_.get(); }

  bool operator==(const HeapOptional& other) const {
    return has_value() && other.has_value() ? *value_ == *other : has_value() == other.has_value();
  }

 private:
  std::unique_ptr<Value> value_;
};

}  // namespace exactsplit
