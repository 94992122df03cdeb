#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace exactsplit {

// An array in a document's root object whose elements are too many to hold as JSON values.
struct StreamedArray {
  std::string_view key;
  std::function<void(const nlohmann::json&)> consume_element;
};

// As parse_strict_json of json_field.h, but passes each array or object in `array` to its consumer once it is
// complete, and omits it from the result.
nlohmann::json parse_strict_json(std::string_view text, std::string_view document_name, const StreamedArray& array);

}  // namespace exactsplit
