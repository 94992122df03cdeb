#include "net/tls/credentials.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  exactsplit::decode_credentials({reinterpret_cast<const char*>(data), size});
  return 0;
} catch (const exactsplit::Error&) {
  return 0;
}
