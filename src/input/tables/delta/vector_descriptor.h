#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "input/inventory/deleted_rows.h"
#include "input/io/input_storage.h"
#include "input/tables/table_memory.h"

namespace exactsplit {

class JsonField;

// Where a Delta table stores a deletion vector.
struct VectorDescriptor {
  char storage_type = 'i';  // 'i': inline. 'u': in a file that a UUID names. 'p': at an absolute path.
  std::string path_or_content;
  std::optional<uint64_t> offset;
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;

  // Returns the protocol's unique id.
  [[nodiscard]] std::string get_id() const;
  // Returns the file that has the vector, unless that is inline.
  [[nodiscard]] std::optional<std::string> find_uri(const std::string& table_uri) const;
};

// All functions throw kRefused for an invalid descriptor or vector.
VectorDescriptor parse_vector_descriptor(const JsonField& field);

// Returns nothing if the vector's file is absent. Charges `memory` as decode_deletion_vector does. Thread-safe.
std::optional<DeletedRows> read_deleted_rows(const InputStorage& storage, const std::string& table_uri,
                                             const VectorDescriptor& descriptor, TableMemory& memory);

}  // namespace exactsplit
