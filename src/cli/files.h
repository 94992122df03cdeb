#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string_view>

#include "common/bytes.h"

// The files that commands read and write.
namespace exactsplit {

// Returns the directory of the user's default credentials and store: $EXACTSPLIT_HOME, $XDG_STATE_HOME/exactsplit or
// ~/.local/state/exactsplit.
std::filesystem::path get_home_directory();
inline std::filesystem::path get_default_store() { return get_home_directory() / "store"; }

// Creates `directory` with mode 0700, and its ancestors, unless it exists. Throws kRefused.
void create_private_directory(const std::filesystem::path& directory);

// Reads a file or pipe that the user named. Throws kRefused if it is unreadable or exceeds `max_bytes`.
Bytes read_user_file(const std::filesystem::path& path, size_t max_bytes = SIZE_MAX);

// Returns a validated job document whose input paths are absolute. Throws kRefused.
nlohmann::json load_job_file(const std::filesystem::path& path);

// Returns the open descriptor of this process that `path` names, as /dev/stdout does.
std::optional<int> find_descriptor(std::filesystem::path path);

// Writes to standard output if `path` is empty. Replaces a regular file atomically and durably.
void write_output(const std::filesystem::path& path, ByteView bytes);

// Replaces each character that could move a terminal's cursor or reorder its text with an escape that is valid in JSON.
std::string escape_control_characters(std::string_view text, std::string_view kept_characters = {});

// Write to standard output, with a newline. They escape all control characters except newlines and tabs.
void print_line(std::string_view text);
void print_json(const nlohmann::json& document);

}  // namespace exactsplit
