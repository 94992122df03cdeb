#pragma once

#include <filesystem>
#include <string>
#include <vector>

// Finds an output among a job's inputs. Files are compared by identity, so links, mounts and the spelling of a path
// make no difference.
namespace exactsplit {

// Neither file need exist.
bool is_same_file(const std::filesystem::path& first, const std::filesystem::path& second);

// Replaces each local:// URI by its path below `data_directory`, unless that is empty.
std::vector<std::string> resolve_local_paths(std::vector<std::string> paths,
                                             const std::filesystem::path& data_directory);

// Throws kRefused if `output` is one of `input_paths` or if a listing of one would include it, and as
// check_output_outside_tables does. Each is a path or a URI. An output that `is_directory` will hold Parquet files.
void check_output_outside_inputs(const std::string& output, const std::vector<std::string>& input_paths,
                                 bool is_directory);

// Throws kRefused if the path `output` is in the directory of any Delta or Iceberg table. Accepts each URI.
void check_output_outside_tables(const std::string& output);

[[noreturn]] void throw_output_in_table(std::string_view output);

}  // namespace exactsplit
