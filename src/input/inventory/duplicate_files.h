#pragma once

#include <vector>

#include "common/task_runner.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// Throws kRefused if two shared files or S3 objects with rows have the same bytes and the same partition directories.
// `files` are results of inspect_file. Of files with equal sizes and footers it reads a sample, and of those with equal
// samples all bytes. Throws as FileReader does.
void check_no_duplicates(const std::vector<InputFile>& files, TaskRunner& task_runner);

// Returns the ascending indices of the local:// files that must be pinned by content but are not: those that may equal
// another of `files`, as its replica or under another path.
std::vector<size_t> select_files_to_hash(const std::vector<InputFile>& files);

}  // namespace exactsplit
