#include "common/canonical_json.h"

#include <double-conversion/double-conversion.h>

#include <array>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace exactsplit {
namespace {

void check_numbers_are_integers(const nlohmann::json& value) {
  if (value.is_number_float()) throw_internal("cannot encode canonical JSON: {} is not an integer", value.dump());
  if (!value.is_structured()) return;
  for (const nlohmann::json& element : value) check_numbers_are_integers(element);
}

}  // namespace

std::string encode_canonical_json(const nlohmann::json& document) {
  check_numbers_are_integers(document);
  try {
    return document.dump();
  } catch (const nlohmann::json::type_error& error) {
    throw_internal("cannot encode canonical JSON: {}", error.what());
  }
}

std::string format_number(double value) {
  using Converter = double_conversion::DoubleToStringConverter;
  std::array<char, Converter::kMaxCharsEcmaScriptShortest + 1> buffer{};
  double_conversion::StringBuilder builder(buffer.data(), buffer.size());
  Converter::EcmaScriptConverter().ToShortest(value, &builder);
  return builder.Finalize();
}

double parse_formatted_number(std::string_view text) {
  double value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  if (std::isnan(value) || format_number(value) != text) {
    throw_refused("cannot parse {}: expected a number in its shortest round-trip form", quote_text(text));
  }
  return value;
}

std::string quote_text(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace exactsplit
