#include "store/object_format.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr uint32_t kLatestFormatVersion = 4;
constexpr size_t kMaxSegmentSize = 200;

bool is_key_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') ||
         std::string_view("._:@=,+-").find(character) != std::string_view::npos;
}

uint64_t get_checksum_seed(uint32_t format_version) { return format_version - 1; }

std::string format_checksum(uint64_t checksum) { return fmt::format("{:016x}\n", checksum); }

std::string format_first_line(uint64_t checksum, uint32_t format_version) {
  return fmt::format("{}{} {}", kObjectMagic, format_version, format_checksum(checksum));
}

std::string format_first_line(ByteView payload, uint32_t format_version) {
  return format_first_line(compute_checksum(payload, get_checksum_seed(format_version)), format_version);
}

// Versions of one digit share the header's layout, so their checksum tells a later version from a corrupt one. A
// corrupt separator can add digits to the version, but leaves the line's size.
bool has_known_layout(uint32_t format_version, size_t line_size) {
  constexpr uint32_t kMaxOneDigitVersion = 9;
  return format_version <= kMaxOneDigitVersion || line_size == format_first_line(uint64_t{0}, 1).size();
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

Bytes encode_object_in_place(Bytes payload, uint32_t format_version) {
  payload.insert(0, format_first_line(payload, format_version));
  return payload;
}

size_t check_object(const std::string& key, ByteView prefix, const PayloadChecksum& compute_payload_checksum) {
  const size_t line_size = prefix.find('\n') + 1;
  uint32_t version = 0;
  if (line_size == 0 || !prefix.starts_with(kObjectMagic) ||
      std::from_chars(prefix.data() + kObjectMagic.size(), prefix.data() + line_size, version).ec != std::errc()) {
    throw_internal("cannot read store object \"{}\": its header is corrupt", key);
  }
  if (has_known_layout(version, line_size) &&
      !prefix.starts_with(
          format_first_line(compute_payload_checksum(line_size, get_checksum_seed(version)), version))) {
    throw_internal("cannot read store object \"{}\": its content does not match its checksum", key);
  }
  if (version > kLatestFormatVersion) {
    throw Error(
        ErrorKind::kRefused,
        fmt::format("cannot read store object \"{}\": format_version={}, expected at most {}; upgrade exactsplit", key,
                    version, kLatestFormatVersion),
        ErrorCause::kNewerFormat);
  }
  return line_size;
}

Bytes decode_object(const std::string& key, Bytes object) {
  object.erase(0, check_object(key, object, [&](size_t payload_offset, uint64_t seed) {
                 return compute_checksum(ByteView(object).substr(payload_offset), seed);
               }));
  return object;
}

}  // namespace exactsplit
