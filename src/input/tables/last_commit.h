#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

// Which file of a table is its last commit. The client program uses this file, so it must need neither Arrow nor S3.
namespace exactsplit {

inline constexpr std::string_view kVersionHintName = "version-hint.text";

// A Hadoop catalog commits vN.metadata.json by renaming it. Other catalogs write N-UUID.metadata.json before a commit,
// which may fail.
struct MetadataVersion {
  std::optional<uint64_t> number;
  bool is_hadoop = false;

  [[nodiscard]] MetadataVersion get_successor() const { return {*number + 1, is_hadoop}; }
  auto operator<=>(const MetadataVersion&) const = default;
};

// Returns the part of `name` before ".metadata.json", ".gz.metadata.json" or ".metadata.json.gz".
std::string_view get_metadata_stem(std::string_view name);

MetadataVersion parse_metadata_version(std::string_view name);

// Returns whether the content of a version-hint.text is the version, the path, the name or the stem of the file `name`.
bool is_hinted_file(std::string_view hint, std::string_view name);

// Finds the last commit among the names in a table's commit directory. Only the hint orders the files of an Iceberg
// table whose catalog has changed, that was created again, or whose writer does not number them.
class LastCommitFinder {
 public:
  // `hint` is the content of the directory's version-hint.text, or empty.
  explicit LastCommitFinder(std::string hint) : hint_(std::move(hint)) {}

  void add_name(std::string_view name);

  // Returns an empty string if no name is that of a commit.
  [[nodiscard]] const std::string& get_last_name() const;

  // Returns the name of the file that the hint names, or an empty string.
  [[nodiscard]] const std::string& get_hinted_name() const { return hinted_name_; }

 private:
  std::string hint_;
  std::string hinted_name_;
  std::string highest_name_;
  std::string highest_hadoop_name_;
};

// Reads the hint and the names in the plain `directory`. Sets `error` if it cannot be listed.
LastCommitFinder search_commit_directory(const std::string& directory, std::error_code& error);

}  // namespace exactsplit
