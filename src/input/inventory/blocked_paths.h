#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// Relates the results of list_blocked_uris to a job's input paths. Thread-safe. Performs no I/O.
namespace exactsplit {

// Returns the first of `blocked_uris` that one of `paths` contains.
std::optional<std::string> find_blocked_uri(const std::vector<std::string>& blocked_uris,
                                            const std::vector<std::string>& paths, uint32_t reader_version);

// Returns the text for errors, statuses and logs.
std::string describe_blocked_uri(const std::string& uri, std::chrono::milliseconds timeout);

}  // namespace exactsplit
