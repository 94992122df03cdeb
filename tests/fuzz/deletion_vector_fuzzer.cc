#include <cstdint>
#include <cstdlib>

#include "common/bytes.h"
#include "common/error.h"
#include "input/tables/deletion_vector.h"

// The first byte is the expected cardinality.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  exactsplit::ByteView bytes(reinterpret_cast<const char*>(data) + 1, size - 1);
  try {
    if (bytes.starts_with('\0')) bytes = exactsplit::unframe_deletion_vector(bytes, "fuzz");
    exactsplit::FileListMemory list_memory;
    exactsplit::TableMemory memory(list_memory, 0, 0);
    if (exactsplit::decode_deletion_vector(bytes, data[0], "fuzz", memory).get_row_count() != data[0]) std::abort();
  } catch (const exactsplit::Error& error) {
    if (error.get_kind() != exactsplit::ErrorKind::kRefused) std::abort();
  }
  return 0;
}
