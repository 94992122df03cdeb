#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "input/inventory/table_schema.h"
#include "input/tables/iceberg/iceberg_types.h"
#include "model/reader_version.h"

namespace exactsplit {

struct IcebergPartitionField {
  int64_t field_id = 0;                  // In a manifest.
  std::optional<uint32_t> column_index;  // Set for the identity transform of a top-level column of the selected schema.
  IcebergType type;                      // Of that column.
};

// One snapshot under one schema. Paths are as the table records them.
struct IcebergScan {
  TableDescription description;
  std::optional<std::string> manifest_list_path;
  std::vector<std::string> manifest_paths;  // Format version 1 may have these instead of a list.
  std::map<int64_t, std::vector<IcebergPartitionField>> partition_specs;  // By spec-id. Omits void transforms.
  bool may_have_had_delete_files = true;                                  // In any retained snapshot.
};

// One metadata file of an Iceberg table. Performs no I/O. Methods throw as throw_invalid_table does. Immutable.
class IcebergMetadata {
 public:
  // `text` is the JSON of the file `uri`. Throws unless its format-version is 1, 2 or 3.
  IcebergMetadata(std::string uri, std::string_view text);

  [[nodiscard]] const std::string& get_uri() const { return uri_; }
  [[nodiscard]] uint64_t get_json_size() const { return json_size_; }
  [[nodiscard]] const std::string& get_location() const { return location_; }
  // Returns the property write.metadata.path, or "".
  [[nodiscard]] const std::string& get_metadata_location() const { return metadata_location_; }
  [[nodiscard]] int64_t get_update_time_ms() const { return update_time_ms_; }
  // Returns the file names of the latest predecessors.
  [[nodiscard]] const std::set<std::string>& get_previous_names() const { return previous_names_; }

  // The current snapshot has the current schema, and a selected one has that of its commit. The description's selector
  // selects the same snapshot and schema in any later metadata file that retains them. Also throws as
  // throw_expired_snapshot does.
  [[nodiscard]] IcebergScan select_scan(const SnapshotSelector& selector,
                                        uint32_t reader_version = kLatestReaderVersion) const;
  // Returns the ids of the retained snapshots, usually in the order of their commits.
  [[nodiscard]] std::vector<int64_t> list_snapshot_ids() const;
  // Returns whether a retained snapshot had a predecessor that is not retained.
  [[nodiscard]] bool has_expired_snapshots() const;

 private:
  std::string uri_;
  uint64_t json_size_;
  std::shared_ptr<const nlohmann::json> document_;
  std::string location_;
  std::string metadata_location_;
  int64_t update_time_ms_ = 0;
  std::set<std::string> previous_names_;
};

}  // namespace exactsplit
