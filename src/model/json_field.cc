#include "model/json_field.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/error.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxQuotedBytes = 100;

std::string quote_prefix(std::string_view text) {
  return quote_text(text.substr(0, kMaxQuotedBytes)) + (text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string describe_value(const nlohmann::json& value) {
  if (value.is_object()) return "an object";
  if (value.is_array()) return fmt::format("an array of length {}", value.size());
  return value.is_string() ? quote_prefix(value.get_ref<const std::string&>()) : value.dump();
}

bool is_identifier(std::string_view key) {
  constexpr std::string_view kCharacters = "abcdefghijklmnopqrstuvwxyz_ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
  return !key.empty() && key.size() <= kMaxQuotedBytes && key.find_first_not_of(kCharacters) == std::string_view::npos;
}

}  // namespace

std::string append_json_key(std::string_view path, std::string_view key) {
  return is_identifier(key) ? fmt::format("{}.{}", path, key) : fmt::format("{}[{}]", path, quote_prefix(key));
}

void JsonField::check_keys(std::initializer_list<std::string_view> known_keys) const {
  for (const std::string& key : list_keys()) {
    if (std::ranges::find(known_keys, key) == known_keys.end()) {
      get_member(key).throw_invalid(fmt::format("unknown key; expected one of {}", known_keys));
    }
  }
}

JsonField JsonField::get_member(std::string_view key) const {
  if (auto member = find_member(key)) return *std::move(member);
  JsonField(*value_, document_name_, append_json_key(path_, key)).throw_invalid("required key is missing");
}

std::optional<JsonField> JsonField::find_member(std::string_view key) const {
  if (!value_->is_object()) throw_unexpected("an object");
  const auto member = value_->find(key);
  if (member == value_->end()) return std::nullopt;
  return JsonField(*member, document_name_, append_json_key(path_, key));
}

std::optional<JsonField> JsonField::get_nullable_member(std::string_view key) const {
  JsonField member = get_member(key);
  if (member.get_json().is_null()) return std::nullopt;
  return member;
}

std::vector<std::string> JsonField::list_keys() const {
  if (!value_->is_object()) throw_unexpected("an object");
  std::vector<std::string> keys;
  for (const auto& member : value_->items()) keys.push_back(member.key());
  return keys;
}

std::vector<JsonField> JsonField::list_elements(size_t min_count, size_t max_count) const {
  if (!value_->is_array()) throw_unexpected("an array");
  if (value_->size() < min_count) throw_unexpected(fmt::format("a length of at least {}", min_count));
  if (value_->size() > max_count) throw_unexpected(fmt::format("a length of at most {}", max_count));
  std::vector<JsonField> elements;
  elements.reserve(value_->size());
  for (const nlohmann::json& element : *value_) {
    elements.emplace_back(element, document_name_, fmt::format("{}[{}]", path_, elements.size()));
  }
  return elements;
}

const std::string& JsonField::get_string() const {
  const auto* text = value_->get_ptr<const std::string*>();
  if (text == nullptr || text->empty()) throw_unexpected("a non-empty string");
  return *text;
}

bool JsonField::get_boolean() const {
  if (!value_->is_boolean()) throw_unexpected("true or false");
  return value_->get<bool>();
}

uint64_t JsonField::get_integer(uint64_t minimum, uint64_t maximum) const {
  if (value_->is_number_unsigned() || (value_->is_number_integer() && value_->get<int64_t>() >= 0)) {
    const auto integer = value_->get<uint64_t>();
    if (integer >= minimum && integer <= maximum) return integer;
  }
  throw_unexpected(minimum == maximum ? std::to_string(minimum)
                                      : fmt::format("an integer from {} to {}", minimum, maximum));
}

double JsonField::get_number() const {
  if (value_->is_number()) return value_->get<double>();
  try {
    return parse_formatted_number(get_string());
  } catch (const Error&) {
    throw_unexpected("a number, or a string with its shortest round-trip form");
  }
}

size_t JsonField::get_name_index(std::span<const std::string_view> names) const {
  if (value_->is_string()) {
    const auto name = std::ranges::find(names, value_->get_ref<const std::string&>());
    if (name != names.end()) return name - names.begin();
  }
  throw_unexpected(fmt::format("one of {}", names));
}

void JsonField::throw_invalid(std::string_view reason) const {
  throw_refused("invalid {} at {}: {}", document_name_, path_, reason);
}

void JsonField::throw_unexpected(std::string_view expectation) const {
  throw_invalid(fmt::format("expected {}, found {}", expectation, describe_value(*value_)));
}

}  // namespace exactsplit
