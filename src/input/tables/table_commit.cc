#include "input/tables/table_commit.h"

#include <charconv>
#include <utility>

#include "input/tables/table_root.h"

namespace exactsplit {

std::optional<uint64_t> parse_commit_number(std::string_view name) {
  if (name.starts_with('.')) return std::nullopt;
  const char* const begin = name.data() + (name.starts_with('v') ? 1 : 0);
  const char* const end = name.data() + name.size();
  uint64_t number = 0;
  const char* const suffix = std::from_chars(begin, end, number).ptr;
  constexpr int kDeltaDigitCount = 20;
  const bool is_delta_commit = suffix - name.data() == kDeltaDigitCount && std::string_view(suffix, end) == ".json";
  return is_delta_commit || is_iceberg_metadata_file(name) ? std::optional(number) : std::nullopt;
}

bool is_later_commit(std::string_view name, std::string_view other_name) {
  const std::optional<uint64_t> number = parse_commit_number(name);
  return number && std::pair(number, name) > std::pair(parse_commit_number(other_name), other_name);
}

bool has_unique_commit_name(std::string_view name) {
  return is_iceberg_metadata_file(name) && name.find('-') != std::string_view::npos;
}

}  // namespace exactsplit
