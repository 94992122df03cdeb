#include "store/object_format.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr std::string_view kMagic = "exactsplit-object ";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxSegmentSize = 200;

bool is_key_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') ||
         std::string_view("._:@=,+-").find(character) != std::string_view::npos;
}

bool is_valid_key(std::string_view key) {
  return !key.empty() && std::ranges::all_of(std::views::split(key, '/'), [](const auto& segment) {
    return !segment.empty() && segment.size() <= kMaxSegmentSize && segment.front() != '.' &&
           std::ranges::all_of(segment, is_key_character);
  });
}

std::string format_first_line(ByteView payload) {
  return fmt::format("{}{} {:016x}\n", kMagic, kFormatVersion, compute_checksum(payload));
}

}  // namespace

void validate_key(const std::string& key) {
  if (is_valid_key(key)) return;
  throw_refused(
      "cannot use store key {:?}: expected '/'-separated segments of 1 to {} characters from [A-Za-z0-9._:@=,+-] that "
      "do not start with '.'",
      key, kMaxSegmentSize);
}

void validate_key_prefix(const std::string& prefix) {
  if (!prefix.empty()) validate_key(prefix.ends_with('/') ? prefix.substr(0, prefix.size() - 1) : prefix);
}

Bytes encode_object(ByteView payload) {
  Bytes object = format_first_line(payload);
  object.append(payload);
  return object;
}

Bytes decode_object(const std::string& key, Bytes object) {
  const size_t line_size = object.find('\n') + 1;
  uint32_t version = 0;
  if (line_size == 0 || !object.starts_with(kMagic) ||
      std::from_chars(object.data() + kMagic.size(), object.data() + line_size, version).ec != std::errc()) {
    throw_internal("cannot read store object \"{}\": its header is corrupt", key);
  }
  if (version != kFormatVersion) {
    throw Error(ErrorKind::kRefused,
                fmt::format("cannot read store object \"{}\": format_version={}, expected {}; upgrade exactsplit", key,
                            version, kFormatVersion),
                ErrorCause::kNewerFormat);
  }
  if (!object.starts_with(format_first_line(ByteView(object).substr(line_size)))) {
    throw_internal("cannot read store object \"{}\": its content does not match its checksum", key);
  }
  object.erase(0, line_size);
  return object;
}

}  // namespace exactsplit
