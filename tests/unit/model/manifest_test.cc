#include "model/manifest.h"

#include <bit>
#include <cmath>
#include <random>
#include <set>

#include "common/hash.h"
#include "model/manifest_encoding.h"
#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

Manifest create_small_manifest() {
  return create_manifest({create_numeric_column("x", {-HUGE_VAL, -1, 0, 0.5}), create_numeric_column("y", {0.1}),
                          create_categorical_column("c", {"a", "é"}), create_numeric_column("z", {})});
}

TEST(ManifestTest, ComputesSpecifiedDigest) {
  EXPECT_EQ(create_small_manifest().compute_digest(),
            "9f02258ff0c7666da701821a23511480b536ef7f944b3a7033bb38147d91234f");
}

TEST(ManifestTest, ComputesJobDigestOverUsedColumnsOnly) {
  const std::vector<JobColumn> columns = {{"y"}};
  EXPECT_EQ(create_small_manifest().compute_digest(columns),
            create_manifest({create_numeric_column("y", {0.1})}).compute_digest());
}

TEST(ManifestTest, RejectsAbsentColumnAndOtherKind) {
  const Manifest manifest = create_small_manifest();
  EXPECT_THAT([&] { return manifest.select_columns(std::vector<JobColumn>{{"w"}}); },
              throws_error(ErrorKind::kRefused, "no column \"w\""));
  EXPECT_THAT([&] { return manifest.select_columns(std::vector<JobColumn>{{"c"}}); },
              throws_error(ErrorKind::kRefused, "is categorical"));
}

TEST(ManifestTest, RejectsInvalidColumns) {
  for (const std::vector<double>& edges : std::vector<std::vector<double>>{{1, 1}, {2, 1}, {NAN}, {-0.0}, {HUGE_VAL}}) {
    EXPECT_THAT([&] { create_numeric_column("x", edges); }, throws_error(ErrorKind::kRefused, "strictly ascending"));
  }
  EXPECT_THROW(create_categorical_column("c", {""}), Error);
  EXPECT_THROW(create_categorical_column("c", {"\xff"}), Error);
  EXPECT_THROW(create_manifest({create_numeric_column("x", {}), create_numeric_column("x", {})}), Error);
  EXPECT_THROW(get_manifest_key("../leases"), Error);
}

TEST(ManifestTest, KeepsStoredEncodingOfFormat1) {
  EXPECT_EQ(compute_sha256(encode_manifest(create_small_manifest())),
            "99f5119b5dd90f41b6a02317d5fc6ea7190c415a301bb11eba8e234bb3d39a69");
}

TEST(ManifestTest, RoundTripsRandomEdgesInBothEncodings) {
  std::mt19937_64 random(1);
  std::vector<ManifestColumn> columns = create_small_manifest().columns;
  for (const size_t edge_count : {1, 31, 32, 33, 4095}) {
    std::set<double> narrow_edges;
    std::set<double> wide_edges;
    while (narrow_edges.size() < edge_count) narrow_edges.insert(std::normal_distribution<float>()(random));
    while (wide_edges.size() < edge_count) {
      if (const auto edge = std::bit_cast<double>(random()); std::isfinite(edge)) wide_edges.insert(edge);
    }
    for (const auto& edges : {narrow_edges, wide_edges}) {
      columns.push_back(create_numeric_column(std::to_string(columns.size()), {edges.begin(), edges.end()}));
    }
  }
  const Manifest manifest = create_manifest(columns);
  EXPECT_EQ(decode_manifest(encode_manifest(manifest)), manifest);
  EXPECT_EQ(compute_canonical_digest(encode_manifest(manifest), [](ByteView) {}), manifest.compute_digest());
  const Manifest unsorted{{manifest.columns.rbegin(), manifest.columns.rend()}};
  EXPECT_EQ(compute_canonical_digest(encode_manifest(unsorted), [](ByteView) {}), std::nullopt);
  std::string text;
  size_t index = 0;
  const auto read_column = [&] { return manifest.columns[index]; };
  for (; const auto chunk = export_manifest_json(manifest.columns.size(), index, read_column); ++index) text += *chunk;
  EXPECT_EQ(import_manifest_json(text), manifest);
}

TEST(ManifestTest, KeepsColumnOrderWhenSeveralThreadsEncode) {
  std::vector<ManifestColumn> columns;
  ByteWriter expected_columns;
  for (int index = 1000; index < 1300; ++index) {
    columns.push_back(create_numeric_column(std::to_string(index), {0.5, index / 3.0}));
    expected_columns.write_string(encode_manifest_column(columns.back()));
  }
  const Manifest manifest = create_manifest(columns);
  const Bytes bytes = encode_manifest(manifest);
  EXPECT_NE(bytes.find(expected_columns.take_bytes()), Bytes::npos);
  EXPECT_EQ(decode_manifest(bytes), manifest);
}

TEST(ManifestTest, RejectsEveryTruncationAndCorruptByte) {
  const Bytes bytes = encode_manifest(create_small_manifest());
  for (size_t index = 0; index < bytes.size(); ++index) {
    Bytes corrupt_bytes = bytes;
    corrupt_bytes[index] ^= 1;
    EXPECT_THROW(decode_manifest(corrupt_bytes), Error) << index;
    EXPECT_THROW(decode_manifest(bytes.substr(0, index)), Error) << index;
  }
}

TEST(ManifestTest, NamesJsonPathOfInvalidImportedEdge) {
  const char* text = R"({"format": 1, "columns": [{"name": "x", "kind": "numeric", "edges": [1, "two"]}]})";
  EXPECT_THAT([&] { import_manifest_json(text); }, throws_error(ErrorKind::kRefused, "$.columns[0].edges[1]"));
}

}  // namespace
}  // namespace exactsplit
