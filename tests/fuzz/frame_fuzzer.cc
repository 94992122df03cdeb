#include "net/peer/frame.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const Bytes bytes(reinterpret_cast<const char*>(data), size);
  const Hello hello{.sender = {size, bytes, bytes.substr(size / 2)}};
  if (decode_hello(encode_hello(hello, "token", bytes), "token", bytes) != hello) std::abort();
  try {
    if (size <= kFramePrefixSize) decode_frame_prefix(bytes, kHelloLimits);
    decode_hello({bytes.substr(0, size / 2), bytes.substr(size / 2)}, "token", "");
  } catch (const Error&) {
    return 0;
  }
  std::abort();  // The input was authenticated without the token.
}
