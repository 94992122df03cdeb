#pragma once

#include "common/bytes.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// Appends the canonical JSON of `file` to `bytes`.
void append_file_entry(const InputFile& file, Bytes& bytes);

// Returns the number of such entries in `bytes`, without parsing them. It is inline because the client executable
// calls it, and must not link the readers that file_entry.cc refers to.
inline size_t count_file_entries(ByteView bytes) {
  constexpr std::string_view kKey = R"("uri":)";
  size_t entry_count = 0;
  for (size_t index = bytes.find(kKey); index != ByteView::npos; index = bytes.find(kKey, index + 1)) ++entry_count;
  return entry_count;
}

}  // namespace exactsplit
