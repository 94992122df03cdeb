#pragma once

#include <cstdint>

#include "common/bytes.h"

namespace exactsplit {

// Returns the checksum of the decisions that have `previous_checksum`, followed by `decision`. It has a translation
// unit of its own so that the simulator's mutation tests can link a version that only counts the decisions.
uint64_t extend_history_checksum(uint64_t previous_checksum, ByteView decision);

}  // namespace exactsplit
