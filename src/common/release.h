#pragma once

#include <string_view>

namespace exactsplit {

// Returns the program's version, "MAJOR.MINOR.PATCH". Partial sums and checkpoints are valid only within one release.
std::string_view get_release();

}  // namespace exactsplit
