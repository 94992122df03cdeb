#include <cstdlib>

#include "shard/class_summary.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint32_t kClassCount = 4;
  exactsplit::ClassSummary summary(kClassCount);
  try {
    summary.add_encoded_summary({reinterpret_cast<const char*>(data), size});
  } catch (const exactsplit::Error&) {
    return 0;
  }
  exactsplit::ClassSummary copy(kClassCount);
  copy.add_encoded_summary(summary.encode_summary());
  if (copy.encode_summary() != summary.encode_summary()) std::abort();
  return 0;
}
