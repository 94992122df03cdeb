#include "binning/categorical_binner.h"

#include <bit>

#include "common/hash.h"

namespace exactsplit {

CategoricalBinner::CategoricalBinner(std::span<const std::string> categories)
    : categories_(categories), slots_(std::bit_ceil(4 * categories.size() + 1), categories.size()) {
  for (size_t bin = 0; bin < categories.size(); ++bin) slots_[find_slot(categories[bin])] = bin;
}

uint16_t CategoricalBinner::find_bin(std::string_view text) const {
  return text.empty() ? categories_.size() + 1 : slots_[find_slot(text)];
}

size_t CategoricalBinner::find_slot(std::string_view text) const {
  const size_t mask = slots_.size() - 1;
  size_t slot = compute_checksum(text) & mask;
  while (slots_[slot] != categories_.size() && categories_[slots_[slot]] != text) slot = (slot + 1) & mask;
  return slot;
}

}  // namespace exactsplit
