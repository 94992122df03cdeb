#pragma once

#include <functional>

#include "input/io/file_reader.h"

namespace exactsplit {

// The size of each part but the last.
inline constexpr size_t kSequentialPartBytes = size_t{512} << 10;

// Passes the whole file to `consume` in consecutive parts, and reads the next parts meanwhile. A call has 6 MiB of
// buffers, and down to 1 MiB if others run. Throws as FileReader does.
void read_sequentially(const FileReader& reader, const std::function<void(ByteView)>& consume);

}  // namespace exactsplit
