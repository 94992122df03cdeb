#include "common/release.h"

namespace exactsplit {

std::string_view get_release() { return EXACTSPLIT_VERSION; }

}  // namespace exactsplit
