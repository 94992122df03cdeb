#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace exactsplit {

inline constexpr std::string_view kLocalScheme = "local://";
inline constexpr std::string_view kS3Scheme = "s3://";

inline bool is_local_uri(std::string_view uri) { return uri.starts_with(kLocalScheme); }

// Removes empty and "." components from a local:// URI. Throws kRefused for a ".." component.
std::string normalize_local_uri(const std::string& uri);

// Returns the path of a local:// URI under `data_directory`, or else `uri` itself. Throws kUnavailable for a local://
// URI if `data_directory` is empty.
std::filesystem::path resolve_file_path(const std::string& uri, const std::filesystem::path& data_directory);

// Returns `uri` through its last "/".
inline std::string_view get_directory(std::string_view uri) { return uri.substr(0, uri.rfind('/') + 1); }

}  // namespace exactsplit
