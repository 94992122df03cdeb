#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/store.h"

// A removal may take effect at any time after it was sent, so a key that was ever removed protects nothing. A content
// object therefore has generations. Generation 0 is its key and the retained copy, and each later one is a copy under a
// key of its own. `gc` ends a generation with a permanent marker before it removes any of its keys, and writers rely
// only on one that has not ended. journal/late-requests.md has the argument. All functions block and throw as Store
// does.
namespace exactsplit {

// Followed by "KEY,GENERATION" for a copy, and by "KEY,GENERATION,ended" for a marker. See kRetainedPrefix.
inline const std::string kGenerationPrefix = "outcomes/objects/generations/";

struct GenerationCopy {
  std::string content_key;
  uint64_t generation = 0;

  [[nodiscard]] std::string get_store_key() const;
};

// Returns nothing unless `store_key` is a result of GenerationCopy::get_store_key.
std::optional<GenerationCopy> parse_generation_copy(const std::string& store_key);

// Returns the object's copies of all generations after 0.
std::vector<GenerationCopy> list_generation_copies(Store& store, const std::string& content_key);

// Returns the first generation that has not ended. Takes one lookup if that is 0.
uint64_t find_current_generation(Store& store, const std::string& content_key);

// Ends the current generation durably, and returns it.
uint64_t end_current_generation(Store& store, const std::string& content_key);

}  // namespace exactsplit
