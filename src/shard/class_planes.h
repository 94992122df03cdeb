#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "cache/cache.h"
#include "counting/row_routing.h"

namespace exactsplit {

// Returns the encoded classes and strata of a shard's rows. `strata` is empty if the job has none. In counting order
// only the label and the filter take a bit for each row.
Bytes encode_class_planes(std::span<const uint8_t> classes, std::span<const uint8_t> strata);

// The classes and strata of a shard's rows, as bit planes. Immutable.
class ClassPlanes {
 public:
  // Throws kInternal unless `encoded` is from encode_class_planes for `row_count` rows.
  ClassPlanes(ByteView encoded, size_t row_count, JobCache& cache);

  // Writes the class of each row of `words`. That of a filtered row exceeds every class index.
  void read_classes(Range words, uint8_t* classes) const { combine_planes(class_planes_, words, classes); }

  // Returns the paths to the roots, which have the lowest `plane_count` bits of each row's stratum index.
  [[nodiscard]] RowPaths get_root_paths(uint32_t plane_count) const;

 private:
  Buffer buffer_;
  std::array<const uint64_t*, 8> class_planes_{};  // Null if all bits are 0. The last marks the filtered rows.
  std::array<const uint64_t*, 8> stratum_planes_{};
};

}  // namespace exactsplit
