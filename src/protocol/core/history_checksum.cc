#include "protocol/core/history_checksum.h"

#include "common/hash.h"

namespace exactsplit {

uint64_t extend_history_checksum(uint64_t previous_checksum, ByteView decision) {
  return compute_checksum(decision, previous_checksum);
}

}  // namespace exactsplit
