#include "jobs/policy/training_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "common/hash.h"
#include "input/inventory/content_digest.h"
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

// Calls visit(location) for the paths and patterns that selected the files, and for the URIs of those with rows, each
// with a final slash. The metadata file of a table stands for the table's root.
void visit_locations(const Inventory& inventory, const auto& visit) {
  for (std::string path : inventory.selection ? inventory.selection->paths : std::vector<std::string>()) {
    if (inventory.table && is_iceberg_metadata_name(std::filesystem::path(path).filename()))
      path = std::filesystem::path(path).parent_path().parent_path();
    visit(path.ends_with('/') ? path : path + '/');
  }
  for (const InputFile& file : inventory.files) {
    if (file.row_count > 0) visit(file.uri + '/');
  }
}

}  // namespace

std::string_view get_name(FileOverlap overlap) {
  constexpr std::array<std::string_view, 4> kNames = {"unknown", "hidden_files", "replaced_files", "shared_files"};
  return kNames.at(static_cast<size_t>(overlap));
}

TrainingFiles::TrainingFiles(const Inventory& inventory, bool is_replay) : is_replay_(is_replay) {
  visit_identities(inventory, /*is_training_input=*/true, [this](uint64_t hash) { hashes_.push_back(hash); });
  std::string previous_location;
  visit_locations(inventory, [&](const std::string& location) {
    const size_t shared_size = std::ranges::mismatch(location, previous_location).in1 - location.begin();
    for (size_t index = shared_size; index < location.size(); ++index) {
      if (location[index] == '/') hashes_.push_back(compute_checksum(std::string_view(location).substr(0, index + 1)));
    }
    previous_location = location;
  });
  std::ranges::sort(hashes_);
  hashes_.erase(std::ranges::unique(hashes_).begin(), hashes_.end());
}

TrainingFiles::TrainingFiles(ByteView encoded) {
  ByteReader reader(encoded);
  is_replay_ = reader.read_varint() != 0;
  while (!reader.is_at_end()) hashes_.push_back(reader.read_fixed<uint64_t>());
}

Bytes TrainingFiles::encode_files() const {
  ByteWriter writer;
  writer.write_varint(is_replay_ ? 1 : 0);
  for (const uint64_t hash : hashes_) writer.write_fixed(hash);
  return writer.take_bytes();
}

FileOverlap TrainingFiles::compare_files(const Inventory& inventory) const {
  FileOverlap overlap = FileOverlap::kUnknown;
  visit_locations(inventory, [&](const std::string& location) {
    if (std::ranges::binary_search(hashes_, compute_checksum(location))) overlap = FileOverlap::kReplaced;
  });
  visit_identities(inventory, /*is_training_input=*/false, [&](uint64_t hash) {
    if (std::ranges::binary_search(hashes_, hash)) overlap = FileOverlap::kShared;
  });
  return overlap;
}

}  // namespace exactsplit
