#include "input/tables/delta/log_actions.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

// A checkpoint's `remove` actions matter only to a vacuum.
constexpr auto kCheckpointColumns =
    std::to_array<std::string_view>({"add.path", "add.partitionValues", "add.stats", "add.stats_parsed.numRecords",
                                     "add.deletionVector", "metaData", "protocol", "sidecar.path"});

nlohmann::json convert_value(const arrow::Array& array, int64_t row);

template <typename List>
nlohmann::json convert_list(const arrow::Array& array, int64_t row) {
  const auto& list = static_cast<const List&>(array);
  nlohmann::json elements = nlohmann::json::array();
  for (int64_t index = 0; index < list.value_length(row); ++index)
    elements.push_back(convert_value(*list.values(), list.value_offset(row) + index));
  return elements;
}

nlohmann::json convert_map(const arrow::MapArray& map, int64_t row) {
  nlohmann::json object = nlohmann::json::object();
  for (int64_t index = map.value_offset(row); index < map.value_offset(row + 1); ++index) {
    const nlohmann::json key = convert_value(*map.keys(), index);
    if (key.is_string()) object[key.get<std::string>()] = convert_value(*map.items(), index);
  }
  return object;
}

nlohmann::json convert_struct(const arrow::StructArray& array, int64_t row) {
  nlohmann::json object = nlohmann::json::object();
  for (int index = 0; index < array.num_fields(); ++index) {
    if (array.field(index)->IsValid(row))
      object[array.type()->field(index)->name()] = convert_value(*array.field(index), row);
  }
  return object;
}

// A type that no action has becomes a binary value, which every accessor rejects.
nlohmann::json convert_value(const arrow::Array& array, int64_t row) {
  if (array.IsNull(row)) return nullptr;
  switch (array.type_id()) {
    case arrow::Type::INT32:
      return static_cast<const arrow::Int32Array&>(array).Value(row);
    case arrow::Type::INT64:
      return static_cast<const arrow::Int64Array&>(array).Value(row);
    case arrow::Type::STRING:
      return static_cast<const arrow::StringArray&>(array).GetString(row);
    case arrow::Type::LARGE_STRING:
      return static_cast<const arrow::LargeStringArray&>(array).GetString(row);
    case arrow::Type::STRING_VIEW:
      return static_cast<const arrow::StringViewArray&>(array).GetString(row);
    case arrow::Type::LIST:
      return convert_list<arrow::ListArray>(array, row);
    case arrow::Type::LARGE_LIST:
      return convert_list<arrow::LargeListArray>(array, row);
    case arrow::Type::MAP:
      return convert_map(static_cast<const arrow::MapArray&>(array), row);
    case arrow::Type::STRUCT:
      return convert_struct(static_cast<const arrow::StructArray&>(array), row);
    default:
      return nlohmann::json::binary({});
  }
}

}  // namespace

void parse_json_actions(ByteView text, const std::string& uri, const ActionConsumer& consume,
                        size_t first_line_number) {
  for (size_t line_number = first_line_number; !text.empty(); ++line_number) {
    const ByteView line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (line.find_first_not_of(" \t\r") == ByteView::npos) continue;
    auto action = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!action.is_object()) throw_refused("line {} of {} is not a JSON object", line_number, quote_text(uri));
    consume(std::move(action));
  }
}

void read_json_actions(const FileReader& reader, Bytes prefix, const std::function<void(uint64_t)>& reserve_bytes,
                       const ActionConsumer& consume) {
  constexpr uint64_t kBlockBytes = uint64_t{2} << 20;
  constexpr uint64_t kMemoryPerLineByte = 10;
  Bytes text = std::move(prefix);
  size_t line_number = 1;
  for (uint64_t offset = text.size(); offset < reader.get_size();) {
    const ByteView lines = ByteView(text).substr(0, text.rfind('\n') + 1);
    parse_json_actions(lines, reader.get_uri(), consume, line_number);
    line_number += std::ranges::count(lines, '\n');
    text.erase(0, lines.size());
    const uint64_t size_bytes = std::min(kBlockBytes, reader.get_size() - offset);
    reserve_bytes(2 * size_bytes + kMemoryPerLineByte * text.size());
    text += reader.read_bytes(offset, size_bytes);
    offset += size_bytes;
  }
  parse_json_actions(text, reader.get_uri(), consume, line_number);
}

void read_parquet_actions(const FileReader& reader, const ChargeResizer& resize_charge, const ActionConsumer& consume) {
  read_record_batches(reader, kCheckpointColumns, resize_charge, [&](const arrow::RecordBatch& batch) {
    for (int index = 0; index < batch.num_columns(); ++index) {
      const std::shared_ptr<arrow::Array> column = batch.column(index);
      for (int64_t row = 0; row < batch.num_rows(); ++row) {
        if (column->IsValid(row))
          consume(nlohmann::json::object({{batch.column_name(index), convert_value(*column, row)}}));
      }
    }
  });
}

}  // namespace exactsplit
