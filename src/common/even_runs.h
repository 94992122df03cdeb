#pragma once

#include <cstddef>

namespace exactsplit {

// Cuts `count` consecutive indices into `run_count` runs, whose sizes differ by at most 1 and descend. Returns the
// offset of `index`, which is less than `count`, in its run.
constexpr size_t compute_run_offset(size_t index, size_t count, size_t run_count) {
  const size_t short_size = count / run_count;
  const size_t long_runs_end = count % run_count * (short_size + 1);
  return index < long_runs_end ? index % (short_size + 1) : (index - long_runs_end) % short_size;
}

}  // namespace exactsplit
