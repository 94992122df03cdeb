#pragma once

#include <string>
#include <vector>

#include "blocks/segment_format.h"
#include "store/store.h"

// The cluster's store has a record prepared/MANIFEST/INPUT for each output of `prepare`, by which later jobs find it.
// All functions throw kUnavailable as the store does, and skip a corrupt record.
namespace exactsplit {

struct ArchiveRecord {
  std::string manifest;
  InputLabel input;
  std::string uri;
  uint64_t size_bytes = 0;
};

std::string format_input_id(uint64_t input_id);

// Returns where `prepare --output OUTPUT` writes the blocks of a manifest.
std::string get_archive_uri(const std::string& output, const std::string& manifest);

void put_archive_record(Store& store, const ArchiveRecord& record);
void remove_archive_record(Store& store, const ArchiveRecord& record);
std::vector<ArchiveRecord> list_archive_records(Store& store);

// Returns the URI that was recorded for `manifest` and this input, or else the manifest's latest one, or "".
std::string find_archive_uri(Store& store, const std::string& manifest, uint64_t input_id);

}  // namespace exactsplit
