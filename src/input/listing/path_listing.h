#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "input/io/posix_status.h"
#include "input/tables/table_commit.h"
#include "model/job.h"

// What one viewer has found at the plain paths of a job, and its stored forms (docs/store.md#listings). Performs no
// I/O.
namespace exactsplit {

// Returns whether an entry of input.paths is a path of the file system instead of a URI.
inline bool is_plain_path(std::string_view path) { return !is_uri(path); }

struct ListedEntry {
  bool operator==(const ListedEntry&) const = default;

  std::string path;
  PosixStatus status;
  uint64_t root_index = 0;  // Only for a directory: into PathListing::roots.
};

// A sequence of entries that is held in its encoded form: about 25 bytes for each, and the part of its path that
// differs from the previous one.
class EntryList {
 public:
  void append_entry(const ListedEntry& entry);
  // The argument of `visit` is valid during the call.
  void visit_entries(const std::function<void(const ListedEntry&)>& visit) const;

  void encode_entries(ByteWriter& writer) const { writer.write_string(bytes_); }
  // Throws kInternal for a malformed entry.
  static EntryList decode_entries(ByteReader& reader);

 private:
  Bytes bytes_;
  std::string last_path_;
};

// The directory at which a listing started, and the pattern of the paths below it.
struct ListedRoot {
  std::string directory;  // Ends in "/".
  std::string pattern;    // Empty for the whole directory.
};

struct PathListing {
  // Visits `files`, and then `indirect_files`.
  void visit_files(const std::function<void(const ListedEntry&)>& visit) const;
  // Returns the last commit of the table, if it has one.
  [[nodiscard]] std::optional<TableCommit> find_table_commit() const;

  uint32_t reader_version = kLatestReaderVersion;
  uint64_t paths_checksum = 0;  // See compute_paths_checksum.
  // The only path is a table, which a worker resolves. `indirect_files` then has that path and the table's last
  // commit, which is absent in a listing of release 0.6.0.
  bool is_table = false;
  // All entries are on network file systems, so every machine that has them has the same ones.
  bool is_on_network = false;
  std::vector<ListedRoot> roots;
  // Each directory that was read, with a final "/" and its status from before that. Each skipped broken link, without.
  EntryList directories;
  // The files that a directory of the same version cannot differ in.
  EntryList files;
  // The others: those that input.paths names, and links.
  EntryList indirect_files;
};

// Covers the plain paths of `input`, and all else that decides their listing.
uint64_t compute_paths_checksum(const JobInput& input);

// Without `includes_files`, the result is an outline, whose `files` are empty.
Bytes encode_path_listing(const PathListing& listing, bool includes_files = true);
// Throws kRefused unless `bytes` is a result of encode_path_listing.
PathListing decode_path_listing(ByteView bytes);

// Who has taken a listing, and when. That is no part of its content, so that jobs on unchanged files share it.
struct ListingOrigin {
  std::string viewer;  // As messages name it.
  PosixTime time;      // No file that was created after the listing began has an earlier ctime.
};

// The query parameter `listing` of a submission, which the job's record keeps. It holds a small listing, or names a
// stored one.
struct ListingToken {
  static constexpr size_t kMaxContentBytes = 3072;

  // Sets `content` or `digest`.
  static ListingToken create_token(ListingOrigin origin, ByteView encoded_listing);

  ListingOrigin origin;
  Bytes content;
  std::string digest;  // The SHA-256 of the content.
};

// Returns hexadecimal digits.
std::string format_listing_token(const ListingToken& token);
// Throws kRefused unless `text` is a result of format_listing_token.
ListingToken parse_listing_token(std::string_view text);

}  // namespace exactsplit
