#pragma once

#include <exception>
#include <vector>

#include "common/bytes.h"
#include "input/inventory/input_file.h"

// The canonical JSON of an inventory's files. An entry's optional members precede the four that all entries have, and
// are usually those of the previous file. So only the first entry of such a run needs a JSON value, which takes ten
// times as long.
namespace exactsplit {

class FileEntryWriter {
 public:
  // Appends the canonical JSON of `file`, which must outlive the writer.
  void append_entry(const InputFile& file, Bytes& bytes);

 private:
  const InputFile* run_file_ = nullptr;  // Null for the run without optional members.
  Bytes run_prefix_ = "{";
};

// Removes the comma-separated objects from the start of `bytes`, and appends their files. Returns the refusal of the
// first invalid one, or null. It does not check that they are canonical.
[[nodiscard]] std::exception_ptr decode_file_entries(ByteView& bytes, std::vector<InputFile>& files);

}  // namespace exactsplit
