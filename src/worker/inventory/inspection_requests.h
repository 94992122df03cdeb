#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "input/inventory/input_file.h"
#include "input/listing/path_listing.h"
#include "input/listing/view_comparison.h"

// What a worker that builds an inventory asks of the others. Each request has the name of its route, and the type of
// its response. `job` is a job document that names its reader version.
namespace exactsplit {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PosixTime, seconds, nanoseconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ListingOrigin, viewer, time)

// Unlike an inventory's entries, these keep their partial_checksum and csv_ending.
struct InspectedFiles {
  std::vector<InputFile> files;
};
void to_json(nlohmann::json& document, const InspectedFiles& inspected);
void from_json(const nlohmann::json& document, InspectedFiles& inspected);

// Calls compare_view.
struct CompareViewRequest {
  static constexpr std::string_view kName = "view";
  using Response = ViewComparison;

  Bytes listing;
  PosixTime listing_time;
  bool is_outline = false;
  std::vector<std::string> allowed_prefixes;  // Those of the job's input. Release 0.6.0 sends none.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CompareViewRequest, listing, listing_time, is_outline, allowed_prefixes)

// Returns an encoded inventory.
struct BuildInventoryRequest {
  static constexpr std::string_view kName = "inventory";
  using Response = Bytes;

  nlohmann::json job;
  Bytes listing;  // Has been compared with all views. If it is empty, the receiver is the viewer.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BuildInventoryRequest, job, listing)

// Returns the files in the order of `uris`. A local:// file is pinned by its content.
struct InspectFilesRequest {
  static constexpr std::string_view kName = "files";
  using Response = InspectedFiles;

  nlohmann::json job;
  std::vector<std::string> uris;
  // Empty, or the listed version and size of each file. The response omits a plain path whose version the receiver
  // lacks.
  std::vector<std::string> versions;
  std::vector<uint64_t> sizes;
  bool is_optional = false;     // The sender can inspect the files itself, so the receiver waits for nothing.
  bool stores_footers = false;  // `uris` are whole batches of a FooterRecorder.
  uint64_t worker_count = 1;    // Of those that inspect at the same time.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(InspectFilesRequest, job, uris, versions, sizes, is_optional,
                                                stores_footers, worker_count)

// Calls read_column_order for a file that the sender cannot read.
struct ColumnOrderRequest {
  static constexpr std::string_view kName = "column-order";
  using Response = std::vector<std::string>;

  nlohmann::json job;
  InputFile file;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnOrderRequest, job, file)

// Returns the local:// paths with wildcard characters that exist on the receiver.
struct LiteralPathsRequest {
  static constexpr std::string_view kName = "literal-paths";
  using Response = std::set<std::string>;

  nlohmann::json job;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LiteralPathsRequest, job)

// One worker's files under the local:// paths. Another worker may have a replica of those that it cannot inspect.
struct HeldFiles {
  InspectedFiles inspected;
  std::set<std::string> deferred_uris;  // They may be staged, which only the union of all listings shows.
  std::set<std::string> denied_uris;    // The worker may not read them.
  std::set<std::string> crashing_uris;  // Their versions have crashed their readers.
  std::string listing_denial;           // The error message for a directory that the worker may not read.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HeldFiles, inspected, deferred_uris, denied_uris, crashing_uris, listing_denial)

struct HeldFilesRequest {
  static constexpr std::string_view kName = "held-files";
  using Response = HeldFiles;

  nlohmann::json job;
  std::set<std::string> literal_paths;  // These exist on some worker, so they are patterns on none.
  bool defers_staged_files = false;
  std::set<std::string> staged_uris;  // To be omitted.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HeldFilesRequest, job, literal_paths, defers_staged_files, staged_uris)

// The part of an inventory's entry that identifies a local:// file.
struct PinnedVersion {
  std::string uri;
  std::string version;
  uint64_t size_bytes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PinnedVersion, uri, version, size_bytes)

// Makes the only holder of `files` store their content digests. If they are large, it does so after its response.
struct RecordDigestsRequest {
  static constexpr std::string_view kName = "record-digests";
  using Response = nlohmann::json;

  std::vector<PinnedVersion> files;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordDigestsRequest, files)

}  // namespace exactsplit
