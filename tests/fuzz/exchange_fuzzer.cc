#include <cstdlib>
#include <vector>

#include "shard/class_planes.h"
#include "worker/exchange/exchange_header.h"

namespace exactsplit {
namespace {

constexpr size_t kRowCount = 100;

void check_header(ByteView bytes) {
  const ExchangeHeader header = decode_exchange_header(bytes);
  if (decode_exchange_header(encode_exchange_header(header)) != header) std::abort();
}

void check_classes(ByteView bytes) {
  static Cache cache({.memory_bytes = uint64_t{1} << 24});
  JobCache job_cache(cache);
  std::vector<uint8_t> classes(kChunkRowCount);
  ClassPlanes(bytes, kRowCount, job_cache).read_classes({0, kChunkWordCount}, classes.data());
}

// The input is a mask, and then the bits that it selects.
void check_bits(ByteView bytes) {
  ByteReader reader(bytes);
  const std::vector<uint64_t> mask{reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()};
  std::vector<uint64_t> plane(mask.size());
  expand_plane(reader.get_remaining(), mask, plane);
  std::vector<uint64_t> copy(mask.size());
  expand_plane(compress_plane(plane, mask), mask, copy);
  if (copy != plane) std::abort();
}

}  // namespace
}  // namespace exactsplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  for (const auto check_input : {exactsplit::check_header, exactsplit::check_classes, exactsplit::check_bits}) {
    try {
      check_input({reinterpret_cast<const char*>(data), size});
    } catch (const exactsplit::Error&) {
      continue;
    }
  }
  return 0;
}
