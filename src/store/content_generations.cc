#include "store/content_generations.h"

#include <algorithm>
#include <charconv>

namespace exactsplit {
namespace {

constexpr std::string_view kMarkerSuffix = ",ended";

std::string get_marker_key(const std::string& content_key, uint64_t generation) {
  return GenerationCopy{content_key, generation}.get_store_key().append(kMarkerSuffix);
}

}  // namespace

std::string GenerationCopy::get_store_key() const {
  return fmt::format("{}{},{}", kGenerationPrefix, content_key, generation);
}

std::optional<GenerationCopy> parse_generation_copy(const std::string& store_key) {
  const size_t separator_index = store_key.find(',');
  if (!store_key.starts_with(kGenerationPrefix) || separator_index == std::string::npos) return std::nullopt;
  GenerationCopy copy{store_key.substr(kGenerationPrefix.size(), separator_index - kGenerationPrefix.size())};
  std::from_chars(store_key.data() + separator_index + 1, store_key.data() + store_key.size(), copy.generation);
  return copy.get_store_key() == store_key ? std::optional(copy) : std::nullopt;
}

std::vector<GenerationCopy> list_generation_copies(Store& store, const std::string& content_key) {
  std::vector<GenerationCopy> copies;
  for (const StoreEntry& entry : store.probe_prefix(kGenerationPrefix + content_key + ",")) {
    if (std::optional<GenerationCopy> copy = parse_generation_copy(entry.key)) copies.push_back(std::move(*copy));
  }
  return copies;
}

uint64_t find_current_generation(Store& store, const std::string& content_key) {
  if (!store.probe_object(get_marker_key(content_key, 0))) return 0;
  uint64_t generation = 1;
  for (const StoreEntry& entry : store.list(kGenerationPrefix + content_key + ",")) {
    if (!entry.key.ends_with(kMarkerSuffix)) continue;
    if (const auto ended = parse_generation_copy(entry.key.substr(0, entry.key.size() - kMarkerSuffix.size())))
      generation = std::max(generation, ended->generation + 1);
  }
  return generation;
}

uint64_t end_current_generation(Store& store, const std::string& content_key) {
  const uint64_t generation = find_current_generation(store, content_key);
  store.put_if_absent(get_marker_key(content_key, generation), "");
  return generation;
}

}  // namespace exactsplit
