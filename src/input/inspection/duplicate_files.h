#pragma once

#include <vector>

#include "common/task_runner.h"
#include "input/inventory/input_file.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Returns whether the file's partial_checksum is its CsvIndex::text_checksum.
bool has_text_checksum(const InputFile& file, uint32_t reader_version);

// Throws kRefused if two shared files or S3 objects with rows have the same bytes and the same partition values. From
// reader version 4, so it does if one has the bytes of a local:// file that is pinned by content, unless their
// directories give a column different values. `files` are results of inspect_file. Of files with equal sizes and
// footers it reads a sample, and of those with equal samples all bytes. From reader version 6, CSV files of any scheme
// are first compared by their decoded text, without a read. Throws as FileReader does.
void check_no_duplicates(const InputStorage& storage, const std::vector<InputFile>& files, uint32_t reader_version,
                         TaskRunner& task_runner);

// Returns the ascending indices of the local:// files that must be pinned by content but are not: those that may equal
// another of `files`, as its replica or under another path. Throws as FileReader does.
std::vector<size_t> select_files_to_hash(const InputStorage& storage, const std::vector<InputFile>& files,
                                         uint32_t reader_version);

}  // namespace exactsplit
