#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace exactsplit {

// Maps the text of a categorical value to its bin. Const methods are thread-safe.
class CategoricalBinner {
 public:
  // `categories` must outlive the binner: k <= 65,534 distinct non-empty texts.
  explicit CategoricalBinner(std::span<const std::string> categories);

  // Returns the index of the trimmed `text` in `categories`, k if it is absent, or k + 1 if it is empty.
  [[nodiscard]] uint16_t find_bin(std::string_view text) const;

  // Returns the bytes of heap memory that the binner owns.
  [[nodiscard]] size_t get_memory_size() const { return slots_.size() * sizeof(uint16_t); }

 private:
  // Returns the index of the slot that holds `text`, or of the empty slot that ends its probe sequence.
  [[nodiscard]] size_t find_slot(std::string_view text) const;

  std::span<const std::string> categories_;
  std::vector<uint16_t> slots_;  // A linear-probing hash table of bins. An empty slot holds k.
};

}  // namespace exactsplit
