#include "common/error.h"
#include "model/manifest_encoding.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    exactsplit::encode_manifest(exactsplit::import_manifest_json({reinterpret_cast<const char*>(data), size}));
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
