#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "common/bytes.h"
#include "input/io/file_reader.h"
#include "input/tables/table_storage.h"

// The two encodings of the actions of a Delta log. Both functions throw kRefused for a corrupt file.
namespace exactsplit {

// Receives an object such as {"add": {...}}.
using ActionConsumer = std::function<void(nlohmann::json action)>;

// Parses one action a line. `uri` is the file that has `text`, from `first_line_number` on.
void parse_json_actions(ByteView text, const std::string& uri, const ActionConsumer& consume,
                        size_t first_line_number = 1);

// The same for a file that begins with `prefix`. It holds one block of lines at a time, and first passes the memory
// for that to `reserve_bytes`.
void read_json_actions(const FileReader& reader, Bytes prefix, const std::function<void(uint64_t)>& reserve_bytes,
                       const ActionConsumer& consume);

// Reads a checkpoint or a sidecar, and only the actions and members that determine the rows. Omits null members.
void read_parquet_actions(const FileReader& reader, const ChargeResizer& resize_charge, const ActionConsumer& consume);

}  // namespace exactsplit
