#include "audit/differences.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

std::string format_edge(const ManifestColumn& column, size_t index) {
  if (index >= column.get_edge_count()) return "none";
  return column.kind == ColumnKind::kNumeric ? format_number(column.edges[index])
                                             : fmt::format("{:?}", column.categories[index]);
}

std::string format_excerpt(const Json& value) {
  return fmt::format("{:.200}", value.dump(-1, ' ', /*ensure_ascii=*/true));
}

// `expected` and `actual` are unequal.
std::string describe_json_difference(const Json& expected, const Json& actual, const std::string& path) {
  if (expected.is_array() && actual.is_array()) {
    for (size_t index = 0; index < std::min(expected.size(), actual.size()); ++index) {
      if (expected[index] != actual[index])
        return describe_json_difference(expected[index], actual[index], fmt::format("{}[{}]", path, index));
    }
    return describe_difference("the length of " + path, expected.size(), actual.size());
  }
  if (expected.is_object()) {
    for (const auto& [key, value] : expected.items()) {
      if (actual.contains(key) && actual[key] != value)
        return describe_json_difference(value, actual[key], append_json_key(path, key));
    }
  }
  return describe_difference(path, format_excerpt(expected), format_excerpt(actual));
}

}  // namespace

std::string describe_manifest_difference(const Manifest& expected, const Manifest& actual) {
  for (const ManifestColumn& column : actual.columns) {
    const ManifestColumn* expected_column = expected.find_column(column.name);
    if (expected_column == nullptr || expected_column->sha256 == column.sha256) continue;
    for (size_t index = 0; index <= column.get_edge_count(); ++index) {
      const std::string expected_edge = format_edge(*expected_column, index);
      if (const std::string edge = format_edge(column, index); edge != expected_edge) {
        return describe_difference(fmt::format("bin edge {} of column {:?}", index, column.name), expected_edge, edge);
      }
    }
  }
  return describe_difference("the manifest digest", expected.compute_digest(), actual.compute_digest());
}

std::string describe_policy_difference(ByteView expected, ByteView actual) {
  const Json expected_document = Json::parse(expected);
  const Json actual_document = Json::parse(actual);
  if (expected_document == actual_document) {
    return describe_difference("the policy digest", compute_sha256(expected), compute_sha256(actual));
  }
  for (const std::string key : {"settings", "nodes"}) {
    if (expected_document.at(key) != actual_document.at(key))
      return describe_json_difference(expected_document[key], actual_document[key], "$." + key);
  }
  return describe_json_difference(expected_document, actual_document, "$");
}

}  // namespace exactsplit
