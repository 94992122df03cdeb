#include "cli/client/replaced_file.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "input/listing/skipped_files.h"
#include "input/paths/compression_extensions.h"
#include "input/paths/text_extensions.h"
#include "model/job.h"
#include "model/text.h"
#include "store/object_format.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPrefixSize = 1 << 20;

Bytes read_prefix(const fs::path& path, size_t max_size) {
  Bytes bytes(max_size, '\0');
  std::ifstream stream(path, std::ios::binary);
  bytes.resize(stream.read(bytes.data(), std::ssize(bytes)).gcount());
  return bytes;
}

bool has_json_value(ByteView text, const char* pointer) {
  const auto document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return document.contains(nlohmann::json::json_pointer(pointer));
}

// A header such as {id},x also begins with a brace.
bool begins_with_json_object(ByteView prefix) {
  return prefix.starts_with('{') && prefix.find_first_not_of(" \t\r\n", 1) == prefix.find_first_of("\"}");
}

// Returns whether the first line and the remaining text have the same delimiter, as a header and its rows do.
bool is_delimited_text(ByteView prefix) {
  const size_t line_size = prefix.find_first_of("\r\n");
  return std::ranges::any_of(ByteView(",;|\t"), [&](char delimiter) {
    return prefix.find(delimiter) < line_size && prefix.find(delimiter, line_size) != ByteView::npos;
  });
}

// Returns whether delimited text follows title lines. A query, a page and a bundle have such lines too.
bool has_title_and_rows(ByteView prefix) {
  const auto begins_with = [&](ByteView signature) { return prefix.starts_with(signature); };
  constexpr auto kOutputSignatures = std::to_array<ByteView>({"-- The decisions", "<!DOCTYPE", "exactsplit-bundle"});
  return std::ranges::none_of(kOutputSignatures, begins_with) &&
         is_delimited_text(prefix.substr(std::min(prefix.find_first_of(",;|\t"), prefix.size())));
}

std::optional<std::string_view> find_protected_type(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error || size == 0) return std::nullopt;
  const Bytes prefix = read_prefix(path, std::min<uint64_t>(size, kPrefixSize));
  if (prefix.starts_with(kObjectMagic)) return "an object of a store";
  if (has_json_value(prefix.substr(0, prefix.find('\n')), "/token")) return "a credentials file";
  if (size <= kMaxJobBytes && has_json_value(read_prefix(path, size), "/input/paths")) return "a job file";
  if (begins_with_json_object(prefix)) return std::nullopt;  // No reader accepts JSON, under any name.
  const fs::path target = fs::weakly_canonical(path, error);
  const std::string extension = convert_to_lower_case(target.extension().native());
  // Readers decompress a file such as rows.txt.gz or part-0.gz, and no command compresses its output.
  if (has_data_extension(target.native()) || find_compression_extension(extension) != nullptr ||
      prefix.starts_with("PAR1") || is_delimited_text(prefix) ||
      (is_text_extension(extension) && has_title_and_rows(prefix))) {
    return "a data file";
  }
  return std::nullopt;
}

}  // namespace

void check_replaceable_file(const fs::path& path) {
  if (const auto type = find_protected_type(path))
    throw_refused("cannot write {:?}: it is {}; name another output, or remove the file", path.string(), *type);
}

}  // namespace exactsplit
