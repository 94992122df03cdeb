#pragma once

#include <cstdint>

namespace exactsplit {

// Returns the feature bits in ECX of CPUID leaf 1.
uint32_t read_processor_features();

// Refuses a processor without SSE4.2 and POPCNT, on which Arrow would end the process with SIGILL.
void check_processor_features(uint32_t features);

}  // namespace exactsplit
