#include "input/listing/file_listing.h"

#include "unit/input/input_fixture.h"
#include "unit/store/minio_server.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

using FileListingTest = InputTest;

TEST_F(FileListingTest, RecursesThroughLinksAndSkipsHiddenNames) {
  for (const char* name : {"b.csv", "a/c.csv", "a/.c.crc", "_SUCCESS", "_other/d.csv"}) write_file(name, "content");
  fs::create_directory_symlink("_other", get_path("link"));
  EXPECT_EQ(list_input_files({get_path("a/../")}, {}),
            (Texts{get_path("a/c.csv"), get_path("b.csv"), get_path("link/d.csv")}));
  EXPECT_EQ(list_input_files({"local://./a//", "local://absent"}, storage_), Texts{"local://a/c.csv"});
}

TEST_F(FileListingTest, RefusesInvalidPaths) {
  write_file("a/b.csv", "content");
  fs::create_symlink("a/b.csv", get_path("link.csv"));
  fs::create_directories(get_path("cycle"));
  fs::create_directory_symlink(".", get_path("cycle/self"));
  fs::create_directories(get_path("broken"));
  fs::create_symlink("absent", get_path("broken/c.csv"));
  const std::vector<std::pair<Texts, std::string>> cases = {
      {{get_path("a"), get_path("link.csv")}, "reached twice"},
      {{"synthetic://loans?rows=1&features=9", "synthetic://loans?features=9&rows=1"}, "reached twice"},
      {{get_path("cycle")}, "link cycle"},
      {{get_path("broken")}, "c.csv\": No such file"},
      {{get_path("absent")}, "absent\": No such file"},
      {{"local://a/../../b"}, "\"..\" component"},
      {{"unknown://a.csv"}, "unknown scheme"}};
  for (const auto& [paths, message] : cases)
    EXPECT_THAT([&] { list_input_files(paths, storage_); }, is_refused(message));
}

TEST_F(FileListingTest, RefusesLinkToDirectoryInsideTableButAllowsLinksToItsFiles) {
  for (const char* name : {"table/_delta_log/0.json", "table/day=1/a", "links/.keep", "snapshot/.keep"})
    write_file(name, "content");
  fs::create_directory_symlink("../table/day=1", get_path("links/day=1"));
  fs::create_symlink("../table/day=1/a", get_path("snapshot/a"));
  EXPECT_THAT([&] { list_input_files({get_path("links")}, {}); }, is_refused("Delta Lake"));
  EXPECT_THAT([&] { list_input_files({get_path("links/day=1")}, {}); }, is_refused("Delta Lake"));
  EXPECT_EQ(list_input_files({get_path("snapshot")}, {}), Texts{get_path("snapshot/a")});
}

// The parameter is the scheme. Names are relative to a root that is new for each test.
class SchemeListingTest : public InputTest, public testing::WithParamInterface<std::string> {
 protected:
  void create_files(const Texts& names, ByteView content = "content") const {
    if (GetParam() == "s3") start_minio_server();
    for (const std::string& name : names) {
      if (GetParam() == "s3") {
        get_test_s3_client()->put_object(parse_s3_uri(get_root() + name), content);
      } else {
        write_file(name, content);
      }
    }
  }

  Texts list_names(Texts paths, uint32_t reader_version = kLatestReaderVersion) const {
    for (std::string& path : paths) path.insert(0, get_root());
    Texts names = list_input_files(paths, storage_, reader_version);
    for (std::string& name : names) name.erase(0, get_root().size());
    return names;
  }

  [[nodiscard]] std::string get_root() const {
    if (GetParam() == "s3") return fmt::format("s3://{}/{}/", kTestBucket, directory_.get_path().filename().string());
    return GetParam() == "local" ? "local://" : get_path("").string();
  }
};

INSTANTIATE_TEST_SUITE_P(, SchemeListingTest, testing::Values("path", "local", "s3"),
                         [](const auto& info) { return info.param; });

TEST_P(SchemeListingTest, RefusesDirectoriesOfTablesButNotTheirFiles) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"delta", "_delta_log/00000000000000000000.json", "Delta Lake"},
      {"hudi", ".hoodie/hoodie.properties", "Hudi"},
      {"hadoop", "metadata/v2.metadata.json", "Iceberg"},
      {"catalog", "metadata/00001-9c12d441-03fe-4693-9a96-a0705ddf69c1.gz.metadata.json", "Iceberg"}};
  for (const auto& [parent, marker, format] : cases) {
    const std::string table = parent + "/table/";
    const std::string file = table + "data/day=1/a.parquet";
    create_files({table + marker, file, parent + "/table2/b.csv"});
    for (const std::string& path :
         {parent, table, table + "data", table + "data/day=1/", table + "data/*/*.parquet", parent + "/*/data"}) {
      EXPECT_THAT([&] { list_names({path}); }, is_refused(format + " table")) << path;
    }
    EXPECT_EQ(list_names({file}), Texts{file});
    EXPECT_EQ(list_names({table + "data"}, 1), Texts{file});
    EXPECT_EQ(list_names({parent + "/table2"}), Texts{parent + "/table2/b.csv"});
    EXPECT_EQ(list_names({parent + "/**/*.csv"}), Texts{parent + "/table2/b.csv"});
  }
}

TEST_P(SchemeListingTest, AcceptsUnrelatedMetadataAndStagingDirectories) {
  create_files({"metadata/loans.metadata.json", "_temporary/0/a", "loans/a", "loans/_started_7", "loans/_committed_7"});
  EXPECT_EQ(list_names({"loans"}), Texts{"loans/a"});
}

TEST_P(SchemeListingTest, PatternsMatchCharactersFromVersion4) {
  const Texts names = {"s=NÖ/a", "s=OÖ/a", "s=ST/a"};
  create_files(names);
  for (const char* pattern : {"s=\?\?/*", "s=[NOS][OÖT]"}) EXPECT_EQ(list_names({pattern}), names) << pattern;
  EXPECT_EQ(list_names({"s=\?\?/*"}, 3), Texts{"s=ST/a"});
}

TEST_P(SchemeListingTest, SkipsHiddenCopiesOfPartitionsFromVersion4) {
  create_files({"t/.day=1.tmp/a", "t/_batch=1/a", "t/day=1/a"});
  EXPECT_EQ(list_names({"t"}), (Texts{"t/_batch=1/a", "t/day=1/a"}));
  EXPECT_EQ(list_names({"t/.day=*"}), Texts{"t/.day=1.tmp/a"});
  EXPECT_EQ(list_names({"t"}, 3).size(), 3);
}

TEST_P(SchemeListingTest, PatternWithFinalSlashSelectsOnlyDirectoriesFromVersion4) {
  create_files({"t/day=1/a", "t/summary.csv"});
  EXPECT_EQ(list_names({"t/*/"}), Texts{"t/day=1/a"});
  for (const char* path : {"t/*", "t/**/", "t/"}) EXPECT_EQ(list_names({path}).size(), 2) << path;
  EXPECT_EQ(list_names({"t/*/"}, 3).size(), 2);
}

TEST_P(SchemeListingTest, RefusesUnfinishedWrites) {
  create_files({"a/day=1/part", "a/_temporary/0/part", "append/part", "append/_SUCCESS", "append/_temporary/0/part",
                "b/part", "b/.spark-staging-1/part", "c/part", "c/_started_8", "c/_committed_7"});
  for (const char* path : {"a", "a/day=1", "a/*/part", "append", "b", "c"}) {
    EXPECT_THAT([&] { list_names({path}); }, is_refused("was interrupted")) << path;
  }
  EXPECT_EQ(list_names({"a"}, 1), Texts{"a/day=1/part"});
}

TEST_P(SchemeListingTest, RefusesPartitionsBelowUnfinishedWrite) {
  create_files(
      {"a/day=1/part", "a/.spark-staging-1/day=2/part", "a/other/part", "b/day=1/hour=2/part", "b/__magic_job-1/part"});
  for (const char* path : {"a/day=1", "a/day=1/*", "b/day=1/hour=2"})
    EXPECT_THAT([&] { list_names({path}); }, is_refused("was interrupted")) << path;
  EXPECT_EQ(list_names({"a/other"}), Texts{"a/other/part"});
  EXPECT_EQ(list_names({"a/day=1"}, 5), Texts{"a/day=1/part"});
}

TEST_P(SchemeListingTest, RefusesUnfinishedWriteToSubdirectoryThatHasNoFilesYet) {
  create_files({"t/day=1/part", "t/day=2/_temporary/0/part", "u/day=1/part", "u/day=2/_started_5"});
  for (const char* path : {"t", "t/*/part", "u"})
    EXPECT_THAT([&] { list_names({path}); }, is_refused("was interrupted")) << path;
  EXPECT_EQ(list_names({"t/day=1*/part"}), Texts{"t/day=1/part"});
  EXPECT_EQ(list_names({"t"}, 1), Texts{"t/day=1/part"});
}

TEST_P(SchemeListingTest, RecognizesTablesByTheirFileNames) {
  const std::string uuid = "0198c3a1-7b2e-7c11-9a55-0f3d2b1c4e51";
  create_files({"e/day=1/.hoodie_partition_metadata", "f/_spark_metadata/0", "plain/base_20230701/0_1.csv"});
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a/ducklake-" + uuid + ".parquet", "DuckLake"},
      {"b/base_0000002_v0000019/000000_0", "Hive ACID"},
      {"c/delta_0000001_0000001_0000/000000_0", "Hive ACID"},
      {"d/bucket-0/data-" + uuid + "-0.parquet", "Paimon"},
      {"e/day=1/part", "Hudi"},
      {"f/day=1/part", "Spark streaming"}};
  for (const auto& [file, format] : cases) {
    create_files({file});
    const std::string directory = fs::path(file).parent_path();
    EXPECT_THAT([&] { list_names({directory}); }, is_refused(format + " table"));
    EXPECT_EQ(list_names({directory}, 1), Texts{file});
    EXPECT_EQ(list_names({file}), Texts{file});
  }
  EXPECT_EQ(list_names({"plain"}).size(), 1);
}

TEST_P(SchemeListingTest, RecognizesAcidTablesOfImpalaAndUnionsFromReaderVersion4) {
  const std::string name = "c14b3f7a9d2e6b10-5e8f1a2c00000000_1804289383_data.0.parq";
  for (const std::string& file : {"a/base_2/" + name, "b/delta_1_1/" + name,
                                  std::string("c/delta_0000001_0000001_0000/HIVE_UNION_SUBDIR_1/000000_0")}) {
    create_files({file});
    EXPECT_THAT([&] { list_names({file.substr(0, 1)}); }, is_refused("Hive ACID table"));
    EXPECT_EQ(list_names({file.substr(0, 1)}, 3), Texts{file});
    EXPECT_EQ(list_names({file}), Texts{file});
  }
  create_files({"plain/day=1/" + name, "plain/HIVE_UNION_SUBDIR_1/000000_0", "plain/delta_2024_01/loan_data.1.csv",
                "plain/base_2024/us-east_1_data.2024.parquet", "plain/base_2024/20240101-20240131_1_data.0.csv"});
  EXPECT_EQ(list_names({"plain"}).size(), 5);
}

TEST_P(SchemeListingTest, RefusesFileThatDatabricksCommitRemoved) {
  create_files(
      {"append/part-0-tid-1-a", "append/part-0-tid-2-a", "overwrite/part-0-tid-1-a", "overwrite/part-0-tid-2-a"});
  create_files({"append/_committed_2"}, R"({"added":["part-0-tid-2-a"],"removed":["vacuumed"]})");
  create_files({"overwrite/_committed_2"}, R"({"added":["part-0-tid-2-a"],"removed":["part-0-tid-1-a"]})");
  EXPECT_EQ(list_names({"append", "overwrite/*-tid-2-*"}).size(), 3);
  EXPECT_THAT([&] { list_names({"overwrite"}); }, is_refused(R"(removed the file "part-0-tid-1-a")"));
  EXPECT_EQ(list_names({"overwrite"}, 1).size(), 2);
}

TEST_P(SchemeListingTest, RefusesPathWithoutFilesUnlessAnotherWorkerMayHaveThem) {
  create_files({"full/a.csv", "empty/_SUCCESS"});
  EXPECT_EQ(list_names({"full", "empty"}, 1), Texts{"full/a.csv"});
  create_files({"volume/NOT_MOUNTED"}, "");
  EXPECT_EQ(list_names({"full", "volume/NOT_MOUNTED"}).size(), 2);
  if (GetParam() != "local") {
    EXPECT_THAT([&] { list_names({"full", "volume"}); }, is_refused("no files to read"));
  }
  for (const char* path : {"empty", "full/*.parquet"}) {
    if (GetParam() == "local") {
      EXPECT_EQ(list_names({"full", path}), Texts{"full/a.csv"});
    } else {
      EXPECT_THAT([&] { list_names({"full", path}); }, is_refused("no files to read"));
    }
  }
}

TEST_P(SchemeListingTest, ListsPartitionDirectoriesWithHiddenPrefixes) {
  create_files({"t/.id=2/a", "t/_batch=1/a", "t/_batch=1/_SUCCESS", "t/_started_at=1/a", "t/b", "t/._day=1"});
  EXPECT_EQ(list_names({"t"}), (Texts{"t/.id=2/a", "t/_batch=1/a", "t/_started_at=1/a", "t/b"}));
  EXPECT_EQ(list_names({"t"}, 1), Texts{"t/b"});
}

TEST_P(SchemeListingTest, ListsDirectoriesOfNullPartitionsFromVersion5) {
  const Texts names = {"t/_NULL_/a.parquet", "t/__HIVE_DEFAULT_PARTITION__/a.parquet", "t/north/a.parquet"};
  create_files(names);
  for (const char* path : {"t", "t/*/*.parquet"}) EXPECT_EQ(list_names({path}), names) << path;
  EXPECT_EQ(list_names({"t"}, 4), Texts{"t/north/a.parquet"});
}

TEST_P(SchemeListingTest, RefusesDataUnderHiddenNameFromVersion5) {
  const std::vector<std::array<std::string, 3>> cases = {{"a/", "_other/", "x/b.parquet"},
                                                         {"b/", ".NET/", "b.CSV.gz"},
                                                         {"c/", "day=1/_late/", "000001_0"},
                                                         {"d/", "_2024.csv", ""}};
  for (const auto& [root, hidden_path, name] : cases) {
    const std::string hidden_prefix = root + hidden_path;
    create_files({root + "000000_0", hidden_prefix + name});
    for (const std::string& path : {root, root + "*"}) {
      EXPECT_THAT([&] { list_names({path}); }, is_refused(root + hidden_path + "\" has a hidden name")) << path;
      EXPECT_EQ(list_names({path, root + hidden_path}).size(), 2) << path;
      EXPECT_EQ(list_names({path}, 4).size(), 1) << path;
    }
    EXPECT_EQ(list_names({root + "0*"}).size(), 1);
  }
}

TEST_P(SchemeListingTest, RefusesHiddenDirectoryUntilAllOfItsDataIsListed) {
  create_files({"t/a.csv", "t/_late/0.csv", "t/_late/1.csv"});
  EXPECT_THAT([&] { list_names({"t", "t/_late/0.csv"}); }, is_refused("_late/1.csv\" would be skipped"));
  EXPECT_EQ(list_names({"t", "t/_late/0.csv", "t/_late/1.csv"}).size(), 3);
}

TEST_P(SchemeListingTest, RefusesUnderscoreFileWithListedExtension) {
  create_files({"t/north.parq", "t/000000_0", "t/_SUCCESS", "t/_manifest.json"});
  EXPECT_EQ(list_names({"t"}).size(), 2);
  create_files({"t/_unassigned.parq"});
  EXPECT_THAT([&] { list_names({"t"}); }, is_refused("_unassigned.parq\" has a hidden name"));
  EXPECT_EQ(list_names({"t", "t/_unassigned.parq"}).size(), 3);
}

TEST_P(SchemeListingTest, DistinguishesHiddenSidecarsFromCompressedData) {
  create_files({"t/a.parquet", "t/.cache/download/a.parquet.metadata", "t/_checksums/a.parquet.md5", "t/_a.csv.md5"});
  EXPECT_EQ(list_names({"t"}), Texts{"t/a.parquet"});
  create_files({"t/_late/a.parquet.gzip"});
  EXPECT_THAT([&] { list_names({"t"}); }, is_refused("a.parquet.gzip\" would be skipped"));
}

TEST_P(SchemeListingTest, RefusesDataFileWithNameOfSidecarFromVersion6) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"Java.csv", ".NET.csv", "content"},   {"Java.parq", ".NET.parq", "content"},
      {"a.csv", "._other.csv", "content"},   {"Java", ".NET", "y,x\n1,2\n"},
      {"east", "_other", "Title\ry;x\r1;2"}, {"east", "_other", "PAR1\x15\x04\x15\x10"}};
  for (size_t index = 0; index < cases.size(); ++index) {
    const auto& [name, hidden_name, content] = cases[index];
    const std::string root = fmt::format("t{}/", index);
    create_files({root + name, root + hidden_name}, content);
    EXPECT_THAT([&] { list_names({root}); }, is_refused(hidden_name + "\" has a hidden name")) << root;
    EXPECT_EQ(list_names({root, root + hidden_name}).size(), 2) << root;
    EXPECT_EQ(list_names({root}, 5).size(), 1) << root;
  }
}

TEST_P(SchemeListingTest, SkipsMarkersAndSummariesBesideDataWithoutExtension) {
  create_files({"t/000000_0"}, "y,x\n1,2\n");
  create_files({"t/_SUCCESS"}, "{\n\"name\": \"a\",\n\"date\": 1,\n\"files\": []\n}");
  create_files({"t/_metadata", "t/_common_metadata"}, "PAR1\x15\x04\x19\x2c");
  create_files({"t/.DS_Store"}, ByteView("\0\0\0\1Bud1,\n,", 11));
  create_files({"t/.gitignore", "t/.000000_0.crc"}, "*\n!.gitignore\n");
  EXPECT_EQ(list_names({"t"}), Texts{"t/000000_0"});
}

TEST_P(SchemeListingTest, SkipsHiddenNamesWithoutData) {
  create_files({"t/a.csv", "t/.a.csv.crc", "t/._a.csv", "t/.b.csv.tmp", "t/_metadata", "t/_logs/history.log",
                "t/.ipynb_checkpoints/a-checkpoint.csv", "t/.hive-staging_1/-ext-1/a.csv", "t/_decisions/_JOB",
                "t/_decisions/part-00000000.parquet"});
  create_files({"t/_empty/a.csv"}, "");
  create_files({"t/__MACOSX/._a.csv"}, ByteView("\0\5\26\7\0\2", 6));
  EXPECT_EQ(list_names({"t"}), Texts{"t/a.csv"});
}

TEST_P(SchemeListingTest, ExpandsWildcardsUnlessThePathExists) {
  create_files({"t/a1.csv", "t/a[1].csv", "t/notes", "t/m=1/c.csv", "t/m=2/d/e.csv", "u [x]/f.csv"});
  EXPECT_EQ(list_names({"t/*.csv"}), (Texts{"t/a1.csv", "t/a[1].csv"}));
  EXPECT_EQ(list_names({"t/a[1].csv"}), Texts{"t/a[1].csv"});
  EXPECT_EQ(list_names({"t/a[0-9].csv"}), Texts{"t/a1.csv"});
  EXPECT_EQ(list_names({"t/m=?/"}), (Texts{"t/m=1/c.csv", "t/m=2/d/e.csv"}));
  EXPECT_EQ(list_names({"t/**/[a-d]?csv"}), Texts{"t/m=1/c.csv"});
  EXPECT_EQ(list_names({"u [x]/*.csv"}), Texts{"u [x]/f.csv"});
  EXPECT_THAT([&] { list_names({"t/*.csv", "t/a1.*"}); }, is_refused("reached twice"));
  create_files({"t/.b.csv"});
  EXPECT_EQ(list_names({"*/.*.csv"}), Texts{"t/.b.csv"});
  EXPECT_EQ(list_names({"t/*.csv"}, 5), (Texts{"t/a1.csv", "t/a[1].csv"}));
}

TEST(S3ListingTest, RefusesObjectThatIsAlsoReachedThroughRepeatedSlash) {
  start_minio_server();
  get_test_s3_client()->put_object({kTestBucket, "twice/a"}, "content");
  const Texts paths = {"s3://test-bucket/twice", "s3://test-bucket/twice//a"};
  EXPECT_THAT([&] { list_input_files(paths, {.s3_client = get_test_s3_client()}, 2); }, is_refused("reached twice"));
  EXPECT_THAT([&] { list_input_files(paths, {.s3_client = get_test_s3_client()}); }, is_refused("twice//"));
}

TEST(S3ListingTest, SkipsDirectoryPlaceholders) {
  start_minio_server();
  for (const char* key : {"emr/day=1_$folder$", "emr/day=2/"}) get_test_s3_client()->put_object({kTestBucket, key}, "");
  get_test_s3_client()->put_object({kTestBucket, "emr/day=1/a"}, "content");
  EXPECT_EQ(list_input_files({"s3://test-bucket/emr"}, {.s3_client = get_test_s3_client()}),
            Texts{"s3://test-bucket/emr/day=1/a"});
}

}  // namespace
}  // namespace exactsplit
