#include "common/processor.h"

#include "common/error.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

namespace exactsplit {
namespace {

constexpr uint32_t kSse42Bit = 1U << 20;
constexpr uint32_t kPopcntBit = 1U << 23;
constexpr uint32_t kRequiredFeatures = kSse42Bit | kPopcntBit;

}  // namespace

uint32_t read_processor_features() {
  uint32_t ecx = kRequiredFeatures;
#ifdef __x86_64__
  uint32_t eax = 0;
  uint32_t ebx = 0;
  uint32_t edx = 0;
  __get_cpuid(1, &eax, &ebx, &ecx, &edx);
#endif
  return ecx;
}

void check_processor_features(uint32_t features) {
  if ((features & kRequiredFeatures) == kRequiredFeatures) return;
  throw_refused(
      "this processor lacks SSE4.2 or POPCNT, which reading and writing data needs; in a virtual machine, select a CPU "
      "model of x86-64-v2 or later");
}

}  // namespace exactsplit
