#include <cstdint>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <string>
#include <tuple>

#include "common/bytes.h"
#include "common/error.h"
#include "input/tables/iceberg/iceberg_files.h"
#include "input/tables/iceberg/iceberg_metadata.h"

namespace exactsplit {
namespace {

using nlohmann::json;

constexpr std::string_view kMetadata = R"json({
  "format-version": 3, "location": "w/t", "last-updated-ms": 3, "current-schema-id": 0, "current-snapshot-id": 2,
  "properties": {"schema.name-mapping.default": "[{\"field-id\": 1, \"names\": [\"a\"]}]", "write.metadata.path": ""},
  "schemas": [{"schema-id": 0, "fields": [
    {"id": 1, "name": "a", "type": "decimal(9,2)", "initial-default": "1.50"},
    {"id": 2, "name": "b", "type": "uuid", "initial-default": "f79c3e09-677c-4bbd-a479-3f349cb785e7"},
    {"id": 3, "name": "c", "type": "time", "initial-default": "00:00:01"},
    {"id": 4, "name": "d", "type": "float", "initial-default": 1.5}]}],
  "partition-specs": [{"spec-id": 0, "fields": [{"source-ids": [1], "field-id": 1000, "transform": "identity"}]}],
  "snapshots": [{"snapshot-id": 1, "timestamp-ms": -1, "sequence-number": 1, "manifests": ["w/m"]},
    {"snapshot-id": 2, "parent-snapshot-id": 1, "timestamp-ms": 2, "schema-id": 0, "manifest-list": "w/t/list"}],
  "snapshot-log": [{"snapshot-id": 1, "timestamp-ms": -1}, {"snapshot-id": 2, "timestamp-ms": 2}],
  "metadata-log": [{"metadata-file": "w/t/metadata/v1.metadata.json"}]})json";

// Random bytes rarely form metadata. So the first byte selects a value of valid metadata, and the rest replaces it.
std::string create_text(uint8_t index, ByteView input) {
  json document = json::parse(kMetadata);
  static const json leaves = document.flatten();
  if (index >= 2 * leaves.size()) return std::string(input);
  json::json_pointer pointer(std::next(leaves.begin(), index / 2).key());
  if (index % 2 == 0) {
    document[pointer] = input;
    return document.dump(-1, ' ', false, json::error_handler_t::replace);
  }
  document[input.ends_with(' ') ? pointer.parent_pointer() : pointer] = "@";
  std::string text = document.dump();
  return text.replace(text.find("\"@\""), 3, input);
}

}  // namespace
}  // namespace exactsplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  if (size == 0) return 0;
  try {
    const IcebergMetadata metadata("/w/t/metadata/v2.metadata.json",
                                   create_text(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1}));
    const IcebergScan scan = metadata.select_scan({});
    std::ignore = IcebergFiles({}, "/w/t", {}, metadata).resolve_path(scan.manifest_list_path.value_or(""));
    std::ignore = metadata.select_scan({.time = "1970-01-01"});
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) std::abort();
  }
  return 0;
}
