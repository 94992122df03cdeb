#pragma once

#include "common/bytes.h"
#include "input/inventory/deleted_rows.h"

namespace exactsplit {

// Builds DeletedRows from one run of stored indices after the other, without listing them. Not thread-safe.
class DeletedRowsBuilder {
 public:
  // `run` is not empty, and a live row lies between it and the previous one. Throws kRefused if an index is too large.
  void append_run(Range run);
  [[nodiscard]] DeletedRows build_rows() &&;

 private:
  ByteWriter lengths_;
  uint64_t end_index_ = 0;
};

}  // namespace exactsplit
