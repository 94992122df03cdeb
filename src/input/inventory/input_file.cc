#include "input/inventory/input_file.h"

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/hash.h"
#include "input/inventory/csv_limits.h"
#include "input/inventory/file_entry.h"
#include "input/inventory/table_encoding.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

nlohmann::json encode_layout(const CsvLayout& layout) {
  nlohmann::json blocks = nlohmann::json::array();
  for (const CsvBlock& block : layout.blocks) blocks.push_back({block.size_bytes, block.row_count});
  const CsvDialect& dialect = layout.dialect;
  nlohmann::json object = encode_csv_syntax(dialect.syntax);
  object["delimiter"] = std::string(1, dialect.delimiter);
  if (dialect.unnamed_field != UnnamedField::kNone)
    object["unnamed_field"] = kUnnamedFieldNames[static_cast<size_t>(dialect.unnamed_field)];
  object["header_offset"] = layout.header_offset;
  object["header_size"] = layout.header_size;
  object["blocks"] = std::move(blocks);
  return object;
}

char decode_character(const JsonField& field) {
  if (field.get_string().size() != 1) field.throw_unexpected("one ASCII character");
  return field.get_string().front();
}

CsvLayout decode_layout(const JsonField& field, uint64_t expected_row_count) {
  CsvLayout layout{.dialect = {decode_character(field.get_member("delimiter")), parse_csv_syntax(field)},
                   .header_offset = field.get_member("header_offset").get_integer(0),
                   .header_size = field.get_member("header_size").get_integer(1, kMaxCsvRecordBytes)};
  if (const auto member = field.find_member("unnamed_field"))
    layout.dialect.unnamed_field = static_cast<UnnamedField>(member->get_name_index(kUnnamedFieldNames));
  uint64_t row_count = 0;
  for (const JsonField& block : field.get_member("blocks").list_elements()) {
    const std::vector<JsonField> pair = block.list_elements(2, 2);
    const uint64_t size_bytes = pair[0].get_integer(1, kMaxCsvBlockStride + kMaxCsvRecordBytes);
    layout.blocks.push_back({size_bytes, pair[1].get_integer(0, size_bytes)});
    row_count += layout.blocks.back().row_count;
  }
  if (row_count != expected_row_count) {
    field.throw_invalid(fmt::format("the blocks have {} rows, expected row_count={}", row_count, expected_row_count));
  }
  return layout;
}

}  // namespace

void to_json(nlohmann::json& document, const InputFile& file) {
  document = {
      {"uri", file.uri}, {"version", file.version}, {"size_bytes", file.size_bytes}, {"row_count", file.row_count}};
  if (file.csv) document["csv"] = encode_layout(*file.csv);
  if (file.row_count == 0) document["column_names"] = file.column_names;
  if (!file.constants.empty()) document["constants"] = encode_table_constants(file.constants);
  if (!file.deleted_rows.empty()) document["deleted_rows"] = file.deleted_rows.encode();
  if (file.lacks_partition_columns) document["lacks_partition_columns"] = true;
}

std::string compute_file_identity(const InputFile& file) {
  Bytes entry;
  FileEntryWriter().append_entry(file, entry);
  return compute_sha256(entry);
}

void from_json(const nlohmann::json& document, InputFile& file) {
  const JsonField root(document, "inventory entry");
  root.check_keys({"uri", "version", "size_bytes", "row_count", "csv", "column_names", "constants", "deleted_rows",
                   "lacks_partition_columns"});
  file = InputFile();
  file.uri = root.get_member("uri").get_string();
  file.version = root.get_member("version").get_string();
  file.size_bytes = root.get_member("size_bytes").get_integer(0);
  file.row_count = root.get_member("row_count").get_integer(0);
  if (const auto layout = root.find_member("csv")) file.csv = decode_layout(*layout, file.row_count);
  if (const auto constants = root.find_member("constants")) file.constants = decode_table_constants(*constants);
  if (const auto rows = root.find_member("deleted_rows")) file.deleted_rows = DeletedRows::decode(rows->get_string());
  if (const auto flag = root.find_member("lacks_partition_columns")) file.lacks_partition_columns = flag->get_boolean();
  if (file.row_count > 0) return;
  for (const JsonField& name : root.get_member("column_names").list_elements()) {
    if (!name.get_json().is_string()) name.throw_unexpected("a string");
    file.column_names.push_back(name.get_json());
  }
}

}  // namespace exactsplit
