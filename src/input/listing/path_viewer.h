#pragma once

#include <filesystem>
#include <string>

#include "input/inventory/file_list_memory.h"
#include "input/listing/path_listing.h"
#include "model/job.h"

// Takes the listing that defines a job's plain paths. The client program uses this file, so it must need neither Arrow
// nor S3.
namespace exactsplit {

// Returns whether `input` has plain paths.
bool has_plain_paths(const JobInput& input);

struct PathView {
  ListingOrigin origin;
  PathListing listing;
};

// Returns one state of the plain paths of `input`, as this process sees them. It starts again if a directory changes
// meanwhile. If files are only being added, it returns a recent state. Throws as list_input_files does, and kRefused if
// the input keeps changing. `memory` may be null. `data_directory` locates local:// entries of input.allowed_prefixes.
PathView view_plain_paths(const JobInput& input, std::string viewer, FileListMemory* memory = nullptr,
                          const std::filesystem::path& data_directory = {});

}  // namespace exactsplit
