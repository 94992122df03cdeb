#include "audit/bundle.h"
#include "common/error.h"
#include "common/hash.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    // A correct checksum lets the input reach the sections.
    const std::string content(reinterpret_cast<const char*>(data), size);
    exactsplit::decode_bundle("exactsplit-bundle 1 " + exactsplit::compute_sha256(content) + "\n" + content);
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
