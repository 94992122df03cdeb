#include "store/object_format.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const exactsplit::Bytes bytes(reinterpret_cast<const char*>(data), size);
  if (exactsplit::decode_object("key", exactsplit::encode_object(bytes)) != bytes) std::abort();
  try {
    exactsplit::decode_object("key", bytes);
  } catch (const exactsplit::Error&) {
    return 0;
  }
  return 0;
}
