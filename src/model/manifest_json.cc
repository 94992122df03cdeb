#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "model/enum_names.h"
#include "model/json_field.h"
#include "model/manifest_encoding.h"
#include "model/text.h"

namespace exactsplit {
namespace {

nlohmann::json convert_column_to_json(const ManifestColumn& column) {
  nlohmann::json elements = column.categories;
  for (const double edge : column.edges) elements.push_back(format_number(edge));
  return {{"name", column.name},
          {"kind", get_name(column.kind)},
          {column.kind == ColumnKind::kNumeric ? "edges" : "categories", std::move(elements)}};
}

ManifestColumn parse_column(const JsonField& field) {
  const std::string name = field.get_member("name").get_string();
  if (static_cast<ColumnKind>(field.get_member("kind").get_name_index(kColumnKindNames)) == ColumnKind::kNumeric) {
    field.check_keys({"name", "kind", "edges"});
    std::vector<double> edges;
    for (const JsonField& element : field.get_member("edges").list_elements(0, kMaxEdgeCount)) {
      edges.push_back(element.get_number());
    }
    return create_numeric_column(name, std::move(edges));
  }
  field.check_keys({"name", "kind", "categories"});
  std::vector<std::string> categories;
  for (const JsonField& element : field.get_member("categories").list_elements(0, kMaxEdgeCount)) {
    const std::string& category = categories.emplace_back(element.get_string());
    if (trim_text(category) != category) element.throw_unexpected("text without surrounding spaces or tabs");
  }
  return create_categorical_column(name, std::move(categories));
}

}  // namespace

std::optional<std::string> export_manifest_json(size_t column_count, size_t chunk_index,
                                                const std::function<ManifestColumn()>& read_column) {
  if (chunk_index > column_count) return std::nullopt;
  const std::string prefix = chunk_index == 0 ? "{\"columns\":[\n" : "\n";
  if (chunk_index == column_count) return prefix + "],\"format\":1}\n";
  return prefix + encode_canonical_json(convert_column_to_json(read_column())) +
         (chunk_index + 1 < column_count ? "," : "");
}

Manifest import_manifest_json(std::string_view text) {
  const nlohmann::json document = parse_strict_json(text, "manifest");
  const JsonField root(document, "manifest");
  root.check_format(1);
  root.check_keys({"format", "columns"});
  std::vector<ManifestColumn> columns;
  for (const JsonField& element : root.get_member("columns").list_elements()) columns.push_back(parse_column(element));
  return create_manifest(std::move(columns));
}

}  // namespace exactsplit
