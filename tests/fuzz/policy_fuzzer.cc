#include "common/error.h"
#include "model/policy.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    exactsplit::encode_policy(exactsplit::parse_policy({reinterpret_cast<const char*>(data), size}));
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
