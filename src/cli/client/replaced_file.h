#pragma once

#include <filesystem>

namespace exactsplit {

// Throws kRefused if an output must not replace `path`, whichever job the file belongs to: if it is a data file, a job
// file, credentials or an object of a store. Accepts an absent or empty file.
void check_replaceable_file(const std::filesystem::path& path);

}  // namespace exactsplit
