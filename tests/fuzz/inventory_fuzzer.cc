#include <cstdlib>

#include "input/inventory/inventory.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const exactsplit::ByteView bytes(reinterpret_cast<const char*>(data), size);
  try {
    if (encode_inventory(exactsplit::decode_inventory(bytes)) != bytes) std::abort();
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
