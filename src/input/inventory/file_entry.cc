#include "input/inventory/file_entry.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

// The first of the members that all entries have.
constexpr std::string_view kRowCountKey = R"("row_count":)";

bool is_own_json_encoding(std::string_view text) {
  uint8_t escaped_flags = 0;  // A loop without an early exit is vectorized.
  for (const unsigned char byte : text)
    escaped_flags |=
        static_cast<uint8_t>(static_cast<uint8_t>(byte - ' ') >= 0x7F - ' ' || byte == '"' || byte == '\\');
  return escaped_flags == 0;
}

// Returns whether the file's optional members are among those that a run may share.
bool can_be_in_run(const InputFile& file) { return file.row_count > 0 && !file.csv && file.deleted_rows.empty(); }

// Unlike operator==, this tells -0.0 from 0.0.
bool is_identical(const TableConstant& left, const TableConstant& right) {
  const double* number = std::get_if<double>(&left.value);
  return left == right && (number == nullptr || std::signbit(*number) == std::signbit(std::get<double>(right.value)));
}

bool remove_prefix(ByteView& bytes, std::string_view prefix) {
  if (!bytes.starts_with(prefix)) return false;
  bytes.remove_prefix(prefix.size());
  return true;
}

bool read_integer(ByteView& bytes, std::string_view prefix, uint64_t& value) {
  if (!remove_prefix(bytes, prefix)) return false;
  const auto [end, error] = std::from_chars(bytes.data(), bytes.data() + bytes.size(), value);
  bytes.remove_prefix(end - bytes.data());
  return error == std::errc() && value <= kMaxJsonInteger;
}

bool read_text(ByteView& bytes, std::string_view prefix, std::string& text) {
  if (!remove_prefix(bytes, prefix)) return false;
  text = std::string(bytes.substr(0, bytes.find('"')));
  bytes.remove_prefix(text.size());
  return !text.empty() && is_own_json_encoding(text);
}

// Removes an entry that begins with `run_prefix`, unless it needs a JSON parser.
bool read_run_entry(ByteView& bytes, ByteView run_prefix, InputFile& file) {
  ByteView remaining = bytes;
  const bool is_valid = remove_prefix(remaining, run_prefix) && read_integer(remaining, kRowCountKey, file.row_count) &&
                        file.row_count > 0 && read_integer(remaining, R"(,"size_bytes":)", file.size_bytes) &&
                        read_text(remaining, R"(,"uri":")", file.uri) &&
                        read_text(remaining, R"(","version":")", file.version) && remove_prefix(remaining, R"("})");
  if (is_valid) bytes = remaining;
  return is_valid;
}

// Returns the size of the object at the start of `bytes`, or of all bytes if it has no end.
size_t find_object_size(ByteView bytes) {
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index] == '"') is_in_string = !is_in_string;
    if (is_in_string && bytes[index] == '\\') ++index;
    if (is_in_string) continue;
    if (bytes[index] == '{') ++depth;
    if (bytes[index] == '}' && --depth == 0) return index + 1;
  }
  return bytes.size();
}

}  // namespace

void FileEntryWriter::append_entry(const InputFile& file, Bytes& bytes) {
  if (!can_be_in_run(file) || !is_own_json_encoding(file.uri) || !is_own_json_encoding(file.version)) {
    bytes += encode_canonical_json(file);
    return;
  }
  static const InputFile plain_file;
  const InputFile& run_file = run_file_ != nullptr ? *run_file_ : plain_file;
  if (file.lacks_partition_columns != run_file.lacks_partition_columns ||
      !std::ranges::equal(file.constants, run_file.constants, is_identical)) {
    run_prefix_ = encode_canonical_json(file);
    run_prefix_.resize(run_prefix_.rfind(kRowCountKey));
    run_file_ = &file;
  }
  fmt::memory_buffer buffer;
  fmt::format_to(fmt::appender(buffer), FMT_COMPILE(R"({}{}{},"size_bytes":{},"uri":"{}","version":"{}"}})"),
                 run_prefix_, kRowCountKey, file.row_count, file.size_bytes, file.uri, file.version);
  bytes.append(buffer.data(), buffer.size());
}

std::exception_ptr decode_file_entries(ByteView& bytes, std::vector<InputFile>& files) {
  std::exception_ptr error;
  ByteView run_prefix = "{";
  InputFile run_file;  // Has only the optional members.
  for (bool has_entry = bytes.starts_with('{'); has_entry;
       has_entry = bytes.starts_with(",{") && remove_prefix(bytes, ",")) {
    InputFile file = run_file;
    if (!read_run_entry(bytes, run_prefix, file)) {
      const ByteView entry = bytes.substr(0, find_object_size(bytes));
      bytes.remove_prefix(entry.size());
      try {
        if (!error) from_json(parse_strict_json(entry, "inventory entry"), file);
      } catch (const Error&) {
        error = std::current_exception();
      }
      if (can_be_in_run(file)) {
        run_prefix = entry.substr(0, entry.rfind(kRowCountKey));
        run_file = {.constants = file.constants, .lacks_partition_columns = file.lacks_partition_columns};
      }
    }
    if (!error) files.push_back(std::move(file));
  }
  return error;
}

}  // namespace exactsplit
