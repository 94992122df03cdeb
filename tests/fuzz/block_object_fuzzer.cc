#include <cstdlib>

#include "blocks/block_archive.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const Bytes bytes = encode_block_object({}) + Bytes(reinterpret_cast<const char*>(data), size);
  std::vector<ArchivedBlock> blocks;
  try {
    blocks = decode_block_object(bytes);
  } catch (const Error&) {
    return 0;
  }
  if (decode_block_object(encode_block_object(blocks)).size() != blocks.size()) std::abort();
  return 0;
}
