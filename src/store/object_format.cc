#include "store/object_format.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr std::string_view kMagic = "exactsplit-object ";
constexpr uint32_t kLatestFormatVersion = 2;
constexpr size_t kMaxSegmentSize = 200;

bool is_key_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') ||
         std::string_view("._:@=,+-").find(character) != std::string_view::npos;
}

std::string format_checksum(ByteView payload, uint32_t format_version) {
  return fmt::format("{:016x}\n", compute_checksum(payload, format_version - 1));
}

std::string format_first_line(ByteView payload, uint32_t format_version) {
  return fmt::format("{}{} {}", kMagic, format_version, format_checksum(payload, format_version));
}

// The checksum depends on the version, so that of a known version shows that the version field is corrupt.
bool is_later_version(uint32_t format_version, ByteView first_line, ByteView payload) {
  return format_version > kLatestFormatVersion &&
         std::ranges::none_of(std::views::iota(1U, kLatestFormatVersion + 1), [&](uint32_t known_version) {
           return first_line.ends_with(format_checksum(payload, known_version));
         });
}

}  // namespace

bool is_valid_key(std::string_view key) {
  return !key.empty() && std::ranges::all_of(std::views::split(key, '/'), [](const auto& segment) {
    return !segment.empty() && segment.size() <= kMaxSegmentSize && segment.front() != '.' &&
           std::ranges::all_of(segment, is_key_character);
  });
}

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

Bytes encode_object(ByteView payload, uint32_t format_version) {
  Bytes object = format_first_line(payload, format_version);
  object.append(payload);
  return object;
}

Bytes encode_object_in_place(Bytes payload) {
  payload.insert(0, format_first_line(payload, 1));
  return payload;
}

Bytes decode_object(const std::string& key, Bytes object) {
  const size_t line_size = object.find('\n') + 1;
  uint32_t version = 0;
  if (line_size == 0 || !object.starts_with(kMagic) ||
      std::from_chars(object.data() + kMagic.size(), object.data() + line_size, version).ec != std::errc()) {
    throw_internal("cannot read store object \"{}\": its header is corrupt", key);
  }
  const ByteView payload = ByteView(object).substr(line_size);
  if (is_later_version(version, ByteView(object).substr(0, line_size), payload)) {
    throw Error(
        ErrorKind::kRefused,
        fmt::format("cannot read store object \"{}\": format_version={}, expected at most {}; upgrade exactsplit", key,
                    version, kLatestFormatVersion),
        ErrorCause::kNewerFormat);
  }
  if (!object.starts_with(format_first_line(payload, version))) {
    throw_internal("cannot read store object \"{}\": its content does not match its checksum", key);
  }
  object.erase(0, line_size);
  return object;
}

}  // namespace exactsplit
