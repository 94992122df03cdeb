#pragma once

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

namespace exactsplit {

// The largest integer that every JSON reader represents exactly.
inline constexpr uint64_t kMaxJsonInteger = (uint64_t{1} << 53) - 1;

// Parses JSON from a user. A byte-order mark is skipped. Throws kRefused, naming `document_name`, for invalid JSON or
// UTF-8, a duplicate key, or more than 32 levels of nesting. An integer beyond 64 bits becomes a string of its digits.
nlohmann::json parse_strict_json(std::string_view text, std::string_view document_name);

// A value in a JSON document together with its path. An accessor that finds another type or range throws kRefused:
// "invalid job at $.tree.max_depth: expected an integer from 0 to 20, found 21".
// The document and its name must outlive the field.
class JsonField {
 public:
  JsonField(const nlohmann::json& value, std::string_view document_name, std::string path = "$")
      : value_(&value), document_name_(document_name), path_(std::move(path)) {}

  [[nodiscard]] const nlohmann::json& get_json() const { return *value_; }

  // Requires an object without other keys than `known_keys`.
  void check_keys(std::initializer_list<std::string_view> known_keys) const;
  // Requires an object whose key "format" has this value.
  void check_format(uint64_t format) const { std::ignore = get_member("format").get_integer(format, format); }
  [[nodiscard]] JsonField get_member(std::string_view key) const;
  [[nodiscard]] std::optional<JsonField> find_member(std::string_view key) const;
  // Requires the key, and returns nullopt if its value is null.
  [[nodiscard]] std::optional<JsonField> get_nullable_member(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> list_keys() const;
  [[nodiscard]] std::vector<JsonField> list_elements(size_t min_count = 0, size_t max_count = SIZE_MAX) const;

  // Requires a non-empty string.
  [[nodiscard]] const std::string& get_string() const;
  [[nodiscard]] bool get_boolean() const;
  [[nodiscard]] uint64_t get_integer(uint64_t minimum, uint64_t maximum = kMaxJsonInteger) const;
  // Requires a number, or a string that format_number prints.
  [[nodiscard]] double get_number() const;
  // Requires one of `names`, and returns its index.
  [[nodiscard]] size_t get_name_index(std::span<const std::string_view> names) const;

  [[noreturn]] void throw_invalid(std::string_view reason) const;
  // Throws "expected EXPECTATION, found VALUE".
  [[noreturn]] void throw_unexpected(std::string_view expectation) const;

 private:
  const nlohmann::json* value_;
  std::string_view document_name_;
  std::string path_;
};

// Returns `path` followed by .key, or by ["key"] if the key is no identifier.
std::string append_json_key(std::string_view path, std::string_view key);

}  // namespace exactsplit
