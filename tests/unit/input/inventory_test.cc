#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "input/inventory/file_entry.h"
#include "input/listing/file_listing.h"
#include "input/synthetic/synthetic_loans.h"
#include "unit/input/input_fixture.h"
#include "unit/input/parquet_encoding.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

Bytes encode_x(std::string_view json) { return encode_parquet({{"x", parse_array(arrow::int32(), json)}}); }

TEST(InventoryTest, EncodesPermanentFormat1InUriOrder) {
  const Inventory inventory = assemble_inventory(
      {{"/b.csv", "v1", 12, 2, CsvLayout{{';', {{','}}}, 0, 4, {{8, 2}}}}, {"/a", "v2", 50, 0, {}, {"x"}}},
      {.reader_version = 1});
  const Bytes expected =
      R"({"files":[{"column_names":["x"],"row_count":0,"size_bytes":50,"uri":"/a","version":"v2"},)"
      R"({"csv":{"blocks":[[8,2]],"decimal_separator":",","delimiter":";","header_offset":0,"header_size":4},)"
      R"("row_count":2,"size_bytes":12,"uri":"/b.csv","version":"v1"}],"format":1,"row_count":2})";
  EXPECT_EQ(encode_inventory(inventory), expected);
  EXPECT_EQ(inventory.digest, compute_sha256(expected));
  EXPECT_EQ(decode_inventory(expected).files, inventory.files);
  for (const char* pointer : {"/format", "/row_count", "/files/1/row_count", "/files/1/csv/delimiter"}) {
    nlohmann::json document = nlohmann::json::parse(expected);
    document[nlohmann::json::json_pointer(pointer)] = kLatestReaderVersion + 1;
    EXPECT_THAT([&] { decode_inventory(document.dump()); }, is_refused("invalid inventory")) << pointer;
  }
}

TEST(InventoryTest, CountsReplicasOnceAndAllowsEqualEmptyFiles) {
  const InputFile replica{"local://a", "sha256:1", 9, 5};
  EXPECT_EQ(assemble_inventory({replica, {"local://b", "sha256:0"}, replica, {"local://c", "sha256:0"}},
                               {.expected_row_count = 5})
                .files.size(),
            3);
}

TEST(InventoryTest, RefusesConflictsAndUnexpectedRowCounts) {
  const InputFile file{"local://a", "sha256:1", 9, 5};
  const std::vector<std::pair<InputFile, std::string>> cases = {
      {{"local://a", "sha256:2", 9, 5}, "two contents"},
      {{"local://b", "sha256:1", 9, 5}, "the same content"},
      {{"local://b", "sha256:2", 9, 4}, "row_count=9 in 2 files, but input.expected_row_count=10"}};
  for (const auto& [other, message] : cases)
    EXPECT_THAT([&] { assemble_inventory({file, other}, {.expected_row_count = 10}); }, is_refused(message));
  EXPECT_THAT([] { assemble_inventory({}, {}); }, is_refused("the input is empty"));
}

using DatasetTest = InputTest;

TEST_F(DatasetTest, RefusesRewriteThatKeepsSizeAndModificationTime) {
  const std::vector<std::array<Bytes, 3>> cases = {{"a.parquet", encode_x("[1]"), encode_x("[2]")},
                                                   {"a.csv", "x,y\n1,a\n", "x,y\n2,a\n"}};
  job_.columns = {{"x"}};
  for (const auto& [name, first_content, second_content] : cases) {
    ASSERT_EQ(first_content.size(), second_content.size());
    job_.input.paths = {get_path(name)};
    write_file(name, first_content);
    const auto modification_time = fs::last_write_time(get_path(name));
    const Dataset dataset = open_dataset();
    EXPECT_EQ(read_numbers(dataset, "x"), Numbers{1});
    write_file(name, second_content);
    fs::last_write_time(get_path(name), modification_time);
    EXPECT_THAT([&] { read_numbers(dataset, "x"); }, is_refused(name + "\": it changed"));
    EXPECT_THAT([&] { dataset.check_versions({0, 1}); }, is_refused(name + "\": it changed"));
    EXPECT_EQ(read_numbers(open_dataset(), "x"), Numbers{2});
  }
}

TEST_F(DatasetTest, ReportsTruncationDuringAReadAsAChange) {
  write_file("a.parquet", encode_parquet({{"x", parse_array(arrow::int32(), "[1, 2]")}},
                                         parquet::WriterProperties::Builder().max_row_group_length(1)->build()));
  const auto truncate_file = [&](uint64_t, NumericBatch) { fs::resize_file(get_path("a.parquet"), 4); };
  const Dataset dataset = open_dataset();
  EXPECT_THAT([&] { dataset.read_numbers("x", {0, 2}, truncate_file); }, is_refused("it changed"));
}

TEST_F(DatasetTest, IsUnavailableWhileTheDirectoryIsMissing) {
  write_file("mount/a.parquet", encode_x("[1]"));
  const Dataset dataset = open_dataset();
  fs::rename(get_path("mount"), get_path("moved"));
  EXPECT_THAT([&] { read_numbers(dataset, "x"); }, is_unavailable("a.parquet"));
  EXPECT_THAT([&] { dataset.check_versions({0, 1}); }, is_unavailable("a.parquet"));
  fs::rename(get_path("moved"), get_path("mount"));
  EXPECT_EQ(read_numbers(dataset, "x"), Numbers{1});
}

TEST_F(DatasetTest, ReadsOnlyLocalReplicasWithThePinnedContent) {
  job_.input = {.paths = {"local://"}, .reader_version = 2};
  for (const int value : {0, 1, 2}) write_file(std::to_string(value), encode_x(fmt::format("[{}]", value)));
  const Inventory inventory = pin_input();
  EXPECT_EQ(inventory.files[0].version, "sha256:" + compute_sha256(encode_x("[0]")));
  fs::remove(get_path("0"));
  write_file("1", encode_x("[9]"));
  const Dataset dataset = open_dataset(inventory);
  EXPECT_EQ(dataset.find_readable_rows(), RangeSet({2, 3}));
  EXPECT_THAT([&] { read_numbers(dataset, "x", RowRange{0, 1}); }, is_unavailable("local://0"));
  EXPECT_THAT([&] { read_numbers(dataset, "x", RowRange{1, 2}); }, is_unavailable("local://1"));
  write_file("1", encode_x("[1]"));
  EXPECT_EQ(read_numbers(dataset, "x", RowRange{1, 3}), (Numbers{1, 2}));
}

TEST_F(DatasetTest, DoesNotTakeALaterCopyWithThePinnedInodeNumberForAChangedFile) {
  job_.input.paths = {"local://"};
  write_file("0", encode_x("[0]"));
  Inventory inventory = pin_input();
  // Release 0.4.1 named no holder. Its file was pinned before this one was created.
  std::string& version = inventory.files[0].version;
  version = version.substr(0, version.find("mtime=")) + "mtime=1.000000000,ctime=1.000000000,sample=0000000000000000";
  EXPECT_TRUE(open_dataset(inventory).find_changed_rows(RangeSet({0, 1})).empty());
}

TEST_F(DatasetTest, ReadsOnlyThePinnedCopyOfALocalFileWithoutReplicas) {
  job_.input.paths = {"local://"};
  for (const int value : {0, 1, 2}) write_file(std::to_string(value), encode_x(fmt::format("[{}]", value)));
  Inventory inventory = pin_input();
  // The status of file 0 with another sample, as on a cloned machine.
  std::string& version = inventory.files[0].version;
  version.at(version.find(",holder=") - 1) ^= 1;
  write_file("1", encode_x("[1]"));
  const Dataset dataset = open_dataset(inventory);
  EXPECT_EQ(dataset.find_readable_rows(), RangeSet({2, 3}));
  EXPECT_THAT([&] { read_numbers(dataset, "x", RowRange{0, 1}); }, is_unavailable("local://0"));
  EXPECT_THAT([&] { read_numbers(dataset, "x", RowRange{1, 2}); }, is_unavailable("local://1"));
  EXPECT_EQ(read_numbers(dataset, "x", RowRange{2, 3}), Numbers{2});
}

TEST_F(DatasetTest, KeepsIdentityOfLocalFileUntilItChanges) {
  job_.input.paths = {"local://"};
  write_file("b", encode_x("[1]"));
  const std::string identity = compute_file_identity(pin_input().files.back());
  write_file("a", encode_x("[2]"));
  EXPECT_EQ(compute_file_identity(decode_inventory(encode_inventory(pin_input())).files.back()), identity);
  write_file("b", encode_x("[3]"));
  EXPECT_NE(compute_file_identity(pin_input().files.back()), identity);
}

TEST(FileEntryTest, EqualsCanonicalJsonForEveryAsciiCharacterAndMember) {
  std::vector<InputFile> files = {{.uri = "/\u00e9", .version = "1", .row_count = 1},
                                  {.uri = "/a", .version = "1"},
                                  {.uri = "/a", .version = "1", .row_count = 1, .lacks_partition_columns = true}};
  for (int code = 0; code < 128; ++code) {
    const std::string text(1, static_cast<char>(code));
    files.push_back({.uri = text, .version = "1", .size_bytes = 7, .row_count = 2});
    files.push_back({.uri = "/a", .version = text, .size_bytes = 7, .row_count = 2});
  }
  for (const InputFile& file : files) {
    Bytes entry;
    FileEntryWriter().append_entry(file, entry);
    EXPECT_EQ(entry, encode_canonical_json(file));
  }
}

std::vector<InputFile> create_runs_of_files() {
  const std::vector<std::vector<TableConstant>> constants = {
      {}, {{0, 0.0}}, {{0, -0.0}}, {{0, std::string(R"("row_count":1},{"files":[\)")}}, {{0, int64_t{1}}, {1, true}}};
  constexpr size_t kFileCount = 40;
  std::vector<InputFile> files;
  files.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    files.push_back({.uri = fmt::format("/{:02}{}", index, index % 7 == 0 ? R"(","row_count":})" : ""),
                     .version = "1",
                     .size_bytes = index,
                     .row_count = index + 1,
                     .constants = constants[index / 3 % constants.size()],
                     .deleted_rows = index % 11 == 4 ? DeletedRows(std::vector<uint64_t>{0}) : DeletedRows(),
                     .lacks_partition_columns = index / 17 == 1});
  }
  return files;
}

Bytes encode_entries(const std::vector<InputFile>& files) {
  FileEntryWriter writer;
  Bytes bytes;
  for (const InputFile& file : files) writer.append_entry(file, bytes += bytes.empty() ? "" : ",");
  return bytes;
}

TEST(FileEntryTest, RunsEqualCanonicalJsonAndDecodeToTheirFiles) {
  const std::vector<InputFile> files = create_runs_of_files();
  const Bytes bytes = encode_entries(files) + ']';
  EXPECT_EQ('[' + bytes, encode_canonical_json(files));
  std::vector<InputFile> decoded;
  ByteView remainder = bytes;
  EXPECT_EQ(decode_file_entries(remainder, decoded), nullptr);
  EXPECT_EQ(remainder, "]");
  EXPECT_EQ(decoded, files);
  EXPECT_EQ(encode_entries(decoded) + ']', bytes);
}

TEST(FileEntryTest, ChangedBytesThatEncodeAgainHaveTheFilesOfTheJsonParser) {
  const Bytes original = encode_entries(create_runs_of_files());
  size_t accepted_count = 0;
  for (size_t offset = 0; offset < original.size(); ++offset) {
    for (const char byte : std::string_view("0\"\\}")) {
      Bytes bytes = original;
      bytes[offset] = byte;
      std::vector<InputFile> files;
      ByteView remainder = bytes;
      if (decode_file_entries(remainder, files) || bytes == original || encode_entries(files) != bytes) continue;
      ++accepted_count;
      ASSERT_EQ(files, nlohmann::json::parse('[' + bytes + ']').get<std::vector<InputFile>>()) << offset << byte;
    }
  }
  EXPECT_GT(accepted_count, 100);
}

TEST_F(DatasetTest, ReadsS3ObjectsAndRefusesAReplacedOne) {
  start_minio_server();
  const auto put_object = [](const std::string& key, ByteView content) {
    get_test_s3_client()->put_object({kTestBucket, key}, content);
  };
  put_object("loans/day=1/a.parquet", encode_x("[1, 2]"));
  put_object("loans/day=2/b.csv", "x,y\n3,a\n");
  put_object("loans/_logs/c.log", "skipped");
  put_object("loans-old/d.csv", "skipped");
  job_.input.paths = {"s3://test-bucket/loans"};
  const Dataset dataset = open_dataset();
  EXPECT_EQ(read_numbers(dataset, "x"), (Numbers{1, 2, 3}));
  EXPECT_EQ(read_texts(dataset, "day"), (Texts{"1", "1", "2"}));
  put_object("loans/day=1/a.parquet", encode_x("[1, 9]"));
  EXPECT_THAT([&] { read_numbers(dataset, "x"); }, is_refused("a.parquet\": it changed"));
  EXPECT_THAT([&] { dataset.check_versions({0, 3}); }, is_refused("a.parquet\": it changed"));
  EXPECT_THAT([&] { list_input_files({"s3://test-bucket/loans/", "s3://test-bucket/loans/day=2/b.csv"}, storage_); },
              is_refused("reached twice"));
  EXPECT_THAT([&] { list_input_files({"s3://test-bucket/loan"}, storage_); }, is_refused("no such object or prefix"));
}

TEST_F(DatasetTest, StreamsAndGathersTheSameSyntheticValues) {
  job_.input.paths = {"synthetic://loans?rows=40000000000&features=9&treatments=2"};
  const Dataset dataset = open_dataset();
  const RowRange rows{39'999'990'000, 40'000'000'000};
  EXPECT_EQ(read_numbers(dataset, "risk_score", rows).back(),
            read_numbers(dataset, "risk_score", RowRange{rows.end - 1, rows.end}).at(0));
  EXPECT_THAT(dataset.read_texts("offer", rows).texts, testing::UnorderedElementsAre("control", "offer_1"));
  EXPECT_THAT(dataset.read_texts("accepted", rows).texts, testing::UnorderedElementsAre("0", "1"));
}

}  // namespace
}  // namespace exactsplit
