#include "input/inventory/file_entry.h"

#include <fmt/compile.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"

namespace exactsplit {
namespace {

bool is_own_json_encoding(std::string_view text) {
  return std::ranges::all_of(
      text, [](unsigned char byte) { return byte >= ' ' && byte < 0x7F && byte != '"' && byte != '\\'; });
}

}  // namespace

void append_file_entry(const InputFile& file, Bytes& bytes) {
  // Most entries have only these members, and are written five times as fast without a JSON value.
  const InputFile plain_file{
      .uri = file.uri, .version = file.version, .size_bytes = file.size_bytes, .row_count = file.row_count};
  if (file.row_count == 0 || file != plain_file || !is_own_json_encoding(file.uri) ||
      !is_own_json_encoding(file.version)) {
    bytes += encode_canonical_json(file);
    return;
  }
  bytes += fmt::format(FMT_COMPILE(R"({{"row_count":{},"size_bytes":{},"uri":"{}","version":"{}"}})"), file.row_count,
                       file.size_bytes, file.uri, file.version);
}

}  // namespace exactsplit
