#include "jobs/policy/training_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/path_index.h"
#include "input/tables/directory_markers.h"

namespace exactsplit {
namespace {

// Calls visit(hash) for the identities of each file with rows. That of a stored file does not depend on its path.
void visit_identities(const Inventory& inventory, bool is_training_input, const auto& visit) {
  for (const InputFile& file : inventory.files) {
    if (file.row_count == 0) continue;
    visit(compute_checksum(fmt::format("version {} {} {}", remove_holder_suffix(file.version), file.size_bytes,
                                       file.size_bytes == 0 ? file.uri : "")));
    // A local:// file's kind of version changes with its replicas. This identity matches only that of the other kind.
    if (!file.uri.starts_with("local://")) continue;
    visit(compute_checksum(fmt::format("file {} {} {} {}", file.uri, file.size_bytes, file.row_count,
                                       is_content_digest(file.version) == is_training_input)));
  }
}

std::span<const std::string> get_paths(const Inventory& inventory) {
  return inventory.selection ? inventory.selection->paths : std::span<const std::string>();
}

// Calls visit(location) for the paths and patterns that selected the files, and for the URIs of those with rows, each
// from normalize_spelling. The metadata file of a table stands for the table's root.
void visit_locations(const Inventory& inventory, const auto& visit) {
  for (std::string path : get_paths(inventory)) {
    if (inventory.table && is_iceberg_metadata_name(std::filesystem::path(path).filename()))
      path = std::filesystem::path(path).parent_path().parent_path();
    visit(normalize_spelling(path));
  }
  for (const InputFile& file : inventory.files) {
    if (file.row_count > 0) visit(normalize_spelling(file.uri));
  }
}

}  // namespace

std::string_view get_name(FileOverlap overlap) {
  constexpr std::array<std::string_view, 4> kNames = {"unknown", "hidden_files", "replaced_files", "shared_files"};
  return kNames.at(static_cast<size_t>(overlap));
}

TrainingFiles::TrainingFiles(const Inventory& inventory, bool is_replay) : is_replay_(is_replay) {
  visit_identities(inventory, /*is_training_input=*/true, [this](uint64_t hash) { hashes_.push_back(hash); });
  visit_locations(inventory, [this](const std::string& location) { locations_.push_back(location); });
  std::ranges::sort(hashes_);
  std::ranges::sort(locations_);
}

TrainingFiles::TrainingFiles(ByteView encoded) {
  ByteReader reader(encoded);
  is_replay_ = reader.read_varint() != 0;
  for (uint64_t count = reader.read_varint(); count > 0; --count) hashes_.push_back(reader.read_fixed<uint64_t>());
  for (std::string location; !reader.is_at_end(); locations_.push_back(location)) {
    location.resize(std::min<uint64_t>(reader.read_varint(), location.size()));
    location += reader.read_string();
  }
}

// Each location is the size of the prefix that it shares with the previous one, and its remainder.
Bytes TrainingFiles::encode_files() const {
  ByteWriter writer;
  writer.write_varint(is_replay_ ? 1 : 0);
  writer.write_varint(hashes_.size());
  for (const uint64_t hash : hashes_) writer.write_fixed(hash);
  std::string_view previous_location;
  for (const std::string_view location : locations_) {
    const size_t shared_size = std::ranges::mismatch(location, previous_location).in1 - location.begin();
    writer.write_varint(shared_size);
    writer.write_string(location.substr(shared_size));
    previous_location = location;
  }
  return writer.take_bytes();
}

std::span<const std::string> TrainingFiles::find_locations(std::string_view prefix) const {
  return std::ranges::equal_range(locations_, prefix, {},
                                  [&](std::string_view location) { return location.substr(0, prefix.size()); });
}

FileOverlap TrainingFiles::compare_files(const Inventory& inventory) const {
  FileOverlap overlap = FileOverlap::kUnknown;
  visit_locations(inventory, [&](const std::string& location) {
    if (!find_locations(location).empty()) overlap = FileOverlap::kReplaced;
  });
  for (const std::string& path : get_paths(inventory)) {
    if (overlap == FileOverlap::kReplaced || !has_wildcard(path)) continue;
    const std::string spelling = normalize_spelling(path);
    const PathPattern pattern(std::string_view(spelling).substr(0, spelling.size() - 1));
    if (std::ranges::any_of(find_locations(spelling.substr(0, spelling.find_first_of(kWildcardCharacters))),
                            [&](const std::string& location) { return pattern.selects(location); }))
      overlap = FileOverlap::kReplaced;
  }
  visit_identities(inventory, /*is_training_input=*/false, [&](uint64_t hash) {
    if (std::ranges::binary_search(hashes_, hash)) overlap = FileOverlap::kShared;
  });
  return overlap;
}

}  // namespace exactsplit
