#include "input/tables/iceberg/iceberg_metadata.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <nlohmann/json.hpp>
#include <string>
#include <tuple>
#include <vector>

#include "common/error.h"
#include "input/tables/iceberg/iceberg_files.h"

namespace exactsplit {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// The snapshots 10, 20 and 30 are committed at seconds 1, 2 and 3. Then the column is renamed.
IcebergMetadata create_metadata(const json& patch = json::array(), const std::string& uri = "/t/metadata/v1") {
  json document = json::parse(R"({
    "format-version": 2, "location": "/t", "last-updated-ms": 4000, "current-schema-id": 1, "current-snapshot-id": 30,
    "schemas": [{"schema-id": 0, "fields": [{"id": 1, "name": "old", "type": "int"}]},
                {"schema-id": 1, "fields": [{"id": 1, "name": "new", "type": "long"}]}]})");
  for (int index = 1; index <= 3; ++index) {
    json entry = {{"snapshot-id", 10 * index}, {"timestamp-ms", 1000 * index}};
    document["snapshot-log"].push_back(entry);
    entry.update({{"sequence-number", index}, {"schema-id", 0}, {"manifest-list", "list"}});
    document["snapshots"].push_back(entry);
  }
  return {uri, document.patch(patch).dump()};
}

json create_patch(const std::string& operation, const std::string& path, const json& value = nullptr) {
  return {{"op", operation}, {"path", path}, {"value", value}};
}

IcebergMetadata create_metadata_with(const std::string& path, const json& value) {
  return create_metadata(json::array({create_patch("add", path, value)}));
}

TEST(IcebergMetadataTest, RecordsCurrentSchemaIfItIsLaterThanSnapshot) {
  const IcebergMetadata metadata = create_metadata();
  const TableDescription current = metadata.select_scan({}).description;
  EXPECT_EQ(current.columns.at(0).name, "new");
  EXPECT_EQ(current.snapshot, (SnapshotSelector{.id = 30, .schema_id = 1}));
  EXPECT_EQ(create_metadata_with("/current-schema-id", 0).select_scan(current.snapshot).description, current);
  const TableDescription selected = metadata.select_scan({.id = 30}).description;
  EXPECT_EQ(selected.columns.at(0).name, "old");
  EXPECT_EQ(selected.snapshot, SnapshotSelector{.id = 30});
}

TEST(IcebergMetadataTest, SelectsSnapshotThatWasCurrentAtTime) {
  const IcebergMetadata metadata =
      create_metadata_with("/snapshot-log/-", {{"snapshot-id", 10}, {"timestamp-ms", 4000}});
  for (const auto& [seconds, expected_id] : {std::pair("01.999", 10), {"02", 20}, {"03.5", 30}, {"04", 10}}) {
    const SnapshotSelector selector{.time = fmt::format("1970-01-01T00:00:{}Z", seconds)};
    EXPECT_EQ(metadata.select_scan(selector).description.snapshot.id, expected_id) << seconds;
  }
}

TEST(IcebergMetadataTest, NamesExpiredSnapshot) {
  const IcebergMetadata metadata =
      create_metadata({create_patch("remove", "/snapshots/1"), create_patch("remove", "/snapshot-log/1")});
  EXPECT_THAT([&] { return metadata.select_scan({.id = 20}); },
              ThrowsMessage<Error>(HasSubstr("snapshot 20 has expired")));
  for (const char* time : {"1970-01-01T00:00:00.5", "1970-01-01T00:00:02.5"}) {
    EXPECT_THAT([&] { return metadata.select_scan({.time = time}); }, ThrowsMessage<Error>(HasSubstr("has expired")));
  }
}

TEST(IcebergMetadataTest, ReadsOnlyRequiredKeysOfFormatVersion1) {
  const IcebergScan scan = IcebergMetadata("/t", R"({
    "format-version": 1, "location": "/t", "last-updated-ms": 1, "current-snapshot-id": 5,
    "schema": {"fields": [{"id": 7, "name": "a", "type": "date"}]},
    "partition-spec": [{"source-id": 7, "transform": "void"}, {"source-id": 7, "transform": "identity"}],
    "snapshots": [{"snapshot-id": 5, "timestamp-ms": 1, "manifests": ["/t/m.avro"]}]})")
                               .select_scan({});
  EXPECT_THAT(scan.manifest_paths, ElementsAre("/t/m.avro"));
  ASSERT_EQ(scan.partition_specs.at(0).size(), 1);
  EXPECT_EQ(scan.partition_specs.at(0)[0].field_id, 1001);
  EXPECT_EQ(scan.partition_specs.at(0)[0].column_index, 0);
}

TEST(IcebergMetadataTest, NamesUnsupportedOrInvalidMetadata) {
  const std::vector<std::tuple<std::string, json, std::string>> cases = {
      {"/format-version", 4, "format-version=4 is not supported"},
      {"/snapshots/2/key-id", "key", "encryption is not supported"},
      {"/current-snapshot-id", 1e30, "expected an integer"},
      {"/schemas/1/fields/-", {{"id", 1}, {"name", "other"}, {"type", "int"}}, "repeats a name or an id"},
  };
  for (const auto& [path, value, message] : cases) {
    EXPECT_THAT([&] { return create_metadata_with(path, value).select_scan({}); },
                ThrowsMessage<Error>(HasSubstr(message)));
  }
}

TEST(IcebergMetadataTest, MakesOnlyTheColumnWithAnInvalidDefaultUnreadable) {
  const IcebergMetadata metadata = create_metadata_with(
      "/schemas/1/fields/-", {{"id", 2}, {"name", "a"}, {"type", "int"}, {"initial-default", "x"}});
  const std::vector<TableColumn> columns = metadata.select_scan({}).description.columns;
  EXPECT_EQ(columns.at(0).type, ValueType::kSigned);
  EXPECT_EQ(columns.at(1).type, ValueType::kUnsupported);
}

TEST(IcebergTypesTest, GivesDefaultAndPartitionValueOneRepresentation) {
  const ByteView uuid_bytes = "\xF7\x9C\x3E\x09\x67\x7C\x4B\xBD\xA4\x79\x3F\x34\x9C\xB7\x85\xE7";
  const std::string uuid = "f79c3e09-677c-4bbd-a479-3f349cb785e7";
  const std::vector<std::tuple<std::string, json, AvroValue, std::string, TableValue>> cases = {
      {"boolean", true, true, "", true},
      {"long", INT64_MIN, INT64_MIN, "", INT64_MIN},
      {"float", 0.1, double{0.1F}, "", double{0.1F}},
      {"decimal(9, 2)", "-1.50", ByteView("\xFF\x6A"), "decimal", "-1.5"},
      {"decimal(18, 8)", "5.0E-7", ByteView("\x32"), "decimal", "5e-7"},
      {"date", "1969-12-31", int64_t{-1}, "date", int64_t{-1}},
      {"time", "00:00:01.000002", int64_t{1'000'002}, "time-micros", int64_t{1'000'002}},
      {"timestamp", "1970-01-02", int64_t{1}, "date", int64_t{86'400'000'000}},
      {"timestamptz_ns", "1970-01-01T00:00:00.000000007+00:00", int64_t{7}, "timestamp-nanos", int64_t{7}},
      {"uuid", "F79C3E09-677C-4BBD-A479-3F349CB785E7", uuid_bytes, "uuid", uuid},
      {"fixed[2]", "4A4b", ByteView("JK"), "", "JK"},
      {"variant", json::object(), int64_t{1}, "", {}},
  };
  for (const auto& [name, default_value, partition_value, logical_type, expected] : cases) {
    const IcebergType type = parse_iceberg_type(name);
    EXPECT_EQ(convert_default_value(default_value, type), expected) << name;
    EXPECT_EQ(convert_partition_value(partition_value, logical_type, type), expected) << name;
  }
}

TEST(IcebergFilesTest, MovesOnlyPathsUnderRecordedLocation) {
  const std::vector<std::array<std::string, 4>> cases = {
      // The location, the metadata file, a recorded path, and its URI.
      {"s3a://b/t/", "/new/metadata/v1", "s3://b/t/data/p=a%2Fb/0", "/new/data/p=a%2Fb/0"},
      {"gs://b/t", "s3://c/metadata/v1", "gs://b/t/0", "s3://c/0"},
      {"file:/t", "/new/metadata/v1", "file:///t2/0", "/t2/0"},
      {"/t", "/copy/v1", "/t/0", "/t/0"},
      {"w/t", "/home/w/t/metadata/v1", "w/other/0", "/home/w/other/0"},
  };
  for (const auto& [location, uri, path, expected] : cases) {
    const IcebergMetadata metadata = create_metadata(json::array({create_patch("add", "/location", location)}), uri);
    EXPECT_EQ(IcebergFiles({}, uri, {}, metadata).resolve_path(path), expected);
  }
  const IcebergMetadata metadata = create_metadata(
      json::array({create_patch("add", "/properties", {{"write.metadata.path", "/m/metadata"}})}), "/m/metadata/v1");
  EXPECT_EQ(IcebergFiles({}, "/m", {}, metadata).resolve_path("/t/0"), "/t/0");
}

}  // namespace
}  // namespace exactsplit
