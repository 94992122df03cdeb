#pragma once

#include "common/bytes.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// Appends the canonical JSON of `file` to `bytes`.
void append_file_entry(const InputFile& file, Bytes& bytes);

// Returns the number of such entries in `bytes`, without parsing them.
size_t count_file_entries(ByteView bytes);

}  // namespace exactsplit
