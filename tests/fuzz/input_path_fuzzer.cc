#include <cstdlib>
#include <tuple>

#include "common/error.h"
#include "input/inventory/path_pattern.h"
#include "input/partition_columns.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const std::string text(reinterpret_cast<const char*>(data), size);
  const PathPattern pattern(text.substr(0, size / 2));
  const std::string path = text.substr(size / 2);
  if (pattern.selects(path) && !pattern.contains(path)) std::abort();
  std::ignore = pattern.selects_descendant(path + "/");
  try {
    parse_partition_columns("/data/" + text + "/a.parquet");
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) std::abort();
  }
  return 0;
}
