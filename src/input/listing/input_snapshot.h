#pragma once

#include <functional>
#include <string>
#include <vector>

#include "input/inventory/input_file.h"
#include "input/io/input_storage.h"
#include "input/listing/file_listing.h"

namespace exactsplit {

// Returns the results of inspect_file for `uris`, in the same order.
using FilePinner =
    std::function<std::vector<InputFile>(const std::vector<std::string>& uris, const ListedStatuses& statuses)>;

// Returns the pinned files of one state of `paths`. It lists them before and after `pin_files`, and starts again if a
// name or a version has changed. If files are only being added, it returns those of a recent listing. Throws as
// list_input_files and `pin_files` do, and kRefused if the input keeps changing or an S3 object has no ETag.
// Listed URIs for which `is_omitted` returns true are neither pinned nor compared. `options.statuses` is ignored.
std::vector<InputFile> pin_input_snapshot(const std::vector<std::string>& paths, const InputStorage& storage,
                                          uint32_t reader_version, const FilePinner& pin_files,
                                          ListingOptions options = {},
                                          const std::function<bool(const std::string&)>& is_omitted = {});

}  // namespace exactsplit
