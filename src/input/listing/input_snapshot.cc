#include "input/listing/input_snapshot.h"

#include <algorithm>
#include <optional>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/io_task_runner.h"
#include "input/paths/file_uri.h"
#include "input/paths/synthetic_uri.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxAttemptCount = 3;

struct Listing {
  std::vector<std::string> uris;  // Sorted.
  ListedStatuses statuses;
};

// The URI and the version of each pinned file, sorted by URI.
using PinnedVersions = std::vector<std::pair<std::string, std::string>>;

// A local:// file is pinned by another version than that of its status, which is therefore read before it is pinned.
PinnedVersions fetch_local_versions(const std::vector<std::string>& uris, const InputStorage& storage) {
  PinnedVersions versions;
  for (const std::string& uri : uris) versions.emplace_back(uri, "");
  if (std::ranges::none_of(uris, is_local_uri)) return versions;
  IoTaskRunner().run_parallel(uris.size(), [&](size_t index) {
    if (!is_local_uri(uris[index])) return;
    check_read_permission(uris[index], storage);
    versions[index].second = fetch_file_status(uris[index], storage).version;
  });
  return versions;
}

// Returns a pinned file that `listing` lacks, or that has another version now.
std::optional<std::string> find_changed_file(const PinnedVersions& versions, const Listing& listing,
                                             const InputStorage& storage) {
  std::vector<const PinnedVersions::value_type*> unconfirmed_files;
  for (const auto& entry : versions) {
    const auto& [uri, version] = entry;
    if (!std::ranges::binary_search(listing.uris, uri)) return uri;
    // A server may spell an ETag differently in a listing.
    const auto status = listing.statuses.find(uri);
    const bool is_confirmed = status != listing.statuses.end() && status->second.version == version;
    if (!is_confirmed && !uri.starts_with(kSyntheticScheme)) unconfirmed_files.push_back(&entry);
  }
  IoTaskRunner().run_parallel(unconfirmed_files.size(), [&](size_t index) {
    const auto& [uri, version] = *unconfirmed_files[index];
    if (is_same_version(fetch_file_status(uri, storage).version, version)) unconfirmed_files[index] = nullptr;
  });
  std::erase(unconfirmed_files, nullptr);
  return unconfirmed_files.empty() ? std::nullopt : std::optional(unconfirmed_files.front()->first);
}

void check_has_version(const InputFile& file) {
  if (!is_provisional_version(file.version)) return;
  throw_refused(
      "cannot pin file {}: the server sends no ETag, so a change of the object would go unnoticed; check that no proxy "
      "removes that header",
      quote_text(file.uri));
}

}  // namespace

std::vector<InputFile> pin_input_snapshot(const std::vector<std::string>& paths, const InputStorage& storage,
                                          uint32_t reader_version, const FilePinner& pin_files, ListingOptions options,
                                          const std::function<bool(const std::string&)>& is_omitted) {
  const auto list_files = [&] {
    Listing listing;
    options.statuses = &listing.statuses;
    listing.uris = list_input_files(paths, storage, reader_version, options);
    if (is_omitted) std::erase_if(listing.uris, is_omitted);
    return listing;
  };
  Listing listing = list_files();
  PinnedVersions previous_versions;
  for (int attempt = 1;; ++attempt) {
    PinnedVersions versions;
    std::vector<InputFile> files;
    try {
      versions = fetch_local_versions(listing.uris, storage);
      files = pin_files(listing.uris, listing.statuses);
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kRefused || attempt == kMaxAttemptCount) throw;
      // The refused file may be no part of the input any more.
      const std::vector<std::string> uris = std::exchange(listing, list_files()).uris;
      if (std::ranges::includes(listing.uris, uris)) throw;
      previous_versions.clear();
      continue;
    }
    for (size_t index = 0; index < files.size(); ++index) {
      if (reader_rules::kRequiredEtag.applies_to(reader_version)) check_has_version(files[index]);
      if (!is_local_uri(files[index].uri)) versions[index].second = files[index].version;
    }
    listing = list_files();
    const std::optional<std::string> changed_uri = find_changed_file(versions, listing, storage);
    if (!changed_uri && listing.uris.size() == files.size()) return files;
    if (attempt == kMaxAttemptCount) {
      // A rewrite between a listing and its pins also looks like added files, but it changes the earlier pins.
      const auto rewritten_uri = changed_uri ? changed_uri : find_changed_file(previous_versions, listing, storage);
      if (!rewritten_uri && !previous_versions.empty()) return files;
      throw_refused(
          "cannot pin the input: it changed during each of {} attempts, last at file {}; run the job when the writer "
          "has finished",
          kMaxAttemptCount, quote_text(rewritten_uri.value_or(listing.uris.back())));
    }
    previous_versions = std::move(versions);
  }
}

}  // namespace exactsplit
