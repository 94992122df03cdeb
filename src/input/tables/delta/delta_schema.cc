#include "input/tables/delta/delta_schema.h"

#include <arrow/util/decimal.h>
#include <strings.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "common/canonical_json.h"
#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "input/parquet/parquet_schema.h"
#include "input/tables/decimal_value.h"
#include "input/tables/delta/log_fields.h"

namespace exactsplit {
namespace {

// The variant features add only a column type, which is refused when it is read.
constexpr auto kReaderFeatures = std::to_array<std::string_view>(
    {"columnMapping", "deletionVectors", "timestampNtz", "typeWidening", "typeWidening-preview", "v2Checkpoint",
     "vacuumProtocolCheck", "variantType", "variantType-preview", "variantShredding", "variantShredding-preview"});

enum class MappingMode : uint8_t { kNone, kName, kId };

std::set<std::string> parse_reader_features(const JsonField& protocol) {
  constexpr uint64_t kFeatureReaderVersion = 3;
  const uint64_t version = protocol.get_member("minReaderVersion").get_integer(1);
  if (version > kFeatureReaderVersion)
    throw_refused("minReaderVersion={} is unsupported; expected at most {}", version, kFeatureReaderVersion);
  std::set<std::string> features;
  if (version == 2) features.insert("columnMapping");
  if (const auto names = find_value(protocol, "readerFeatures")) {
    for (const JsonField& name : names->list_elements()) features.insert(name.get_string());
  }
  for (const std::string& feature : features) {
    if (std::ranges::count(kReaderFeatures, feature) == 0)
      throw_refused("the reader feature {} is unsupported; export the table to plain Parquet", quote_text(feature));
  }
  return features;
}

std::optional<JsonField> find_property(const JsonField& metadata, std::string_view name) {
  const auto configuration = find_value(metadata, "configuration");
  return configuration ? find_value(*configuration, name) : std::nullopt;
}

// Spark stores the mode as its user has spelled it.
MappingMode parse_mapping_mode(const JsonField& metadata) {
  constexpr std::array kModeNames = {"none", "name", "id"};
  const auto mode = find_property(metadata, "delta.columnMapping.mode");
  if (!mode) return MappingMode::kNone;
  for (size_t index = 0; index < kModeNames.size(); ++index) {
    if (::strcasecmp(mode->get_string().c_str(), kModeNames[index]) == 0) return static_cast<MappingMode>(index);
  }
  mode->throw_unexpected(R"("none", "name" or "id")");
}

bool publishes_iceberg_metadata(const JsonField& metadata) {
  const auto formats = find_property(metadata, "delta.universalFormat.enabledFormats");
  return formats && ::strcasestr(get_text(*formats).c_str(), "iceberg") != nullptr;
}

// Omits the fields of nested columns, which may have any depth and are never read.
nlohmann::json parse_top_level_fields(const std::string& text) {
  constexpr int kMaxDepth = 4;  // That of $.fields[0].metadata.KEY.
  const auto is_kept = [](int depth, auto /*event*/, const nlohmann::json& /*value*/) { return depth <= kMaxDepth; };
  nlohmann::json document = nlohmann::json::parse(text, is_kept, /*allow_exceptions=*/false);
  if (document.is_discarded()) throw_refused("invalid schemaString: cannot parse JSON: {}", quote_excerpt(text));
  return document;
}

template <typename Number>
std::optional<Number> parse_whole_text(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

// Returns 2 for "decimal(10,2)".
std::optional<int32_t> find_decimal_scale(std::string_view type_name) {
  if (!type_name.starts_with("decimal(") || !type_name.ends_with(')')) return std::nullopt;
  type_name.remove_suffix(1);
  const std::optional<uint8_t> scale = parse_whole_text<uint8_t>(type_name.substr(type_name.find_last_of(", ") + 1));
  return scale <= arrow::Decimal128::kMaxScale ? scale : std::nullopt;
}

ValueType convert_type(const std::string& type_name) {
  using enum ValueType;
  static const std::map<std::string_view, ValueType> types_by_name = {{"string", kText},
                                                                      {"binary", kText},
                                                                      {"boolean", kBoolean},
                                                                      {"byte", kSigned},
                                                                      {"short", kSigned},
                                                                      {"integer", kSigned},
                                                                      {"long", kSigned},
                                                                      {"float", kFloat},
                                                                      {"double", kFloat},
                                                                      {"date", kDate},
                                                                      {"timestamp", kUtcTimestampMicros},
                                                                      {"timestamp_ntz", kLocalTimestampMicros}};
  if (const std::optional<int32_t> scale = find_decimal_scale(type_name)) return *scale == 0 ? kWholeDecimal : kDecimal;
  const auto type = types_by_name.find(type_name);
  return type == types_by_name.end() ? kUnsupported : type->second;
}

std::optional<TableValue> parse_value(ValueType type, const std::string& type_name, const std::string& text) {
  if (text.empty() || type == ValueType::kUnsupported) return TableValue();
  if (type == ValueType::kText) return text;
  if (type == ValueType::kSigned) return parse_whole_text<int64_t>(text);
  if (type == ValueType::kBoolean)
    return text == "true" || text == "false" ? std::optional(text == "true") : std::nullopt;
  if (type_name == "double") return parse_whole_text<double>(text);
  if (type_name == "float") return std::optional<double>(parse_whole_text<float>(text));
  if (const std::optional<int32_t> scale = find_decimal_scale(type_name)) return parse_decimal(text, *scale);
  const std::optional<Timestamp> time = parse_timestamp(text);
  const int64_t unit = get_nanoseconds_per_unit(type);
  if (!time || *time % unit != 0) return std::nullopt;
  constexpr size_t kDateSize = 10;
  if (type == ValueType::kUtcTimestampMicros && text.find_first_of("Z+-", kDateSize) == std::string::npos) return text;
  return static_cast<int64_t>(*time / unit);
}

}  // namespace

DeltaSchema parse_delta_schema(const nlohmann::json& protocol, const nlohmann::json& metadata) {
  const std::set<std::string> features = parse_reader_features(JsonField(protocol, "protocol action"));
  const JsonField root(metadata, "metaData action");
  if (const JsonField provider = root.get_member("format").get_member("provider"); provider.get_string() != "parquet")
    provider.throw_unexpected(R"("parquet")");
  const MappingMode mode = features.contains("columnMapping") ? parse_mapping_mode(root) : MappingMode::kNone;
  const nlohmann::json document = parse_top_level_fields(root.get_member("schemaString").get_string());
  DeltaSchema schema{.allows_deletion_vectors = features.contains("deletionVectors"),
                     .publishes_iceberg_metadata = publishes_iceberg_metadata(root)};
  std::vector<DeltaPartitionColumn> candidates;
  for (const JsonField& field : JsonField(document, "schemaString").get_member("fields").list_elements()) {
    const JsonField type = field.get_member("type");
    const std::string type_name = type.get_json().is_string() ? type.get_string() : "";
    TableColumn column{.name = get_text(field.get_member("name")), .type = convert_type(type_name)};
    const std::string physical_name =
        mode == MappingMode::kNone
            ? column.name
            : field.get_member("metadata").get_member("delta.columnMapping.physicalName").get_string();
    if (mode == MappingMode::kId) {
      column.field_id = field.get_member("metadata").get_member("delta.columnMapping.id").get_integer(0, INT32_MAX);
    } else {
      column.stored_names = {physical_name};
    }
    candidates.push_back({static_cast<uint32_t>(schema.columns.size()), physical_name, type_name});
    schema.columns.push_back(std::move(column));
  }
  for (const JsonField& name : root.get_member("partitionColumns").list_elements()) {
    const auto column = std::ranges::find_if(schema.columns, [&](const TableColumn& other) {
      return ::strcasecmp(other.name.c_str(), name.get_string().c_str()) == 0;
    });
    if (column == schema.columns.end()) name.throw_unexpected("a column of the schema");
    schema.partition_columns.push_back(candidates[column - schema.columns.begin()]);
  }
  return schema;
}

TableValue parse_partition_value(const DeltaSchema& schema, const DeltaPartitionColumn& column,
                                 const std::string& text) {
  const TableColumn& table_column = schema.columns[column.column_index];
  if (std::optional<TableValue> value = parse_value(table_column.type, column.type_name, text))
    return std::move(*value);
  throw_refused("the partition value {} of column {} is not a valid {}", quote_excerpt(text),
                quote_text(table_column.name), column.type_name);
}

}  // namespace exactsplit
