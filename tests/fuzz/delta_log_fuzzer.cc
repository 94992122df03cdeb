#include <cstdint>
#include <cstdlib>

#include "input/tables/delta/delta_schema.h"
#include "input/tables/delta/log_actions.h"
#include "input/tables/delta/log_state.h"

// The input is one commit. No file is read.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  try {
    LogState state{.table_uri = "/table"};
    parse_json_actions({reinterpret_cast<const char*>(data), size}, "commit",
                       [&](const nlohmann::json& action) { state.apply_action(action, "commit"); });
    const DeltaSchema schema = parse_delta_schema(state.protocol, state.metadata);
    FileListMemory list_memory;
    TableMemory memory(list_memory, 0, 0);
    for (const auto& [key, file] : state.files) {
      for (const DeltaPartitionColumn& column : schema.partition_columns) {
        for (const auto& [name, text] : file.partition_values) parse_partition_value(schema, column, text);
      }
      if (file.deletion_vector && !file.deletion_vector->find_uri(state.table_uri))
        read_deleted_rows({}, state.table_uri, *file.deletion_vector, memory);
    }
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) std::abort();
  }
  return 0;
}
