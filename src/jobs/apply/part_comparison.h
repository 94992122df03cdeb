#pragma once

#include "common/bytes.h"

namespace exactsplit {

// Returns whether both are Parquet files with the same schema and rows. The bytes of a part also depend on the release
// and on the Parquet library that wrote it.
bool have_equal_rows(ByteView first_file, ByteView second_file);

}  // namespace exactsplit
