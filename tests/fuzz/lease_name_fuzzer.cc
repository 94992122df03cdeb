#include "worker/membership/lease.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    exactsplit::decode_lease_name({reinterpret_cast<const char*>(data), size});
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
