#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "input/inventory/inventory.h"

namespace exactsplit {

// A column that a Hive-style directory NAME=VALUE supplies to the files below it.
struct PartitionColumn {
  std::string name;
  std::string text;  // Percent-decoded. Empty for __HIVE_DEFAULT_PARTITION__.
};

std::vector<PartitionColumn> parse_partition_columns(std::string_view uri);

// Directory names have no types. This class infers each partition column's type from all of its values in an inventory,
// so that a value has the text that it would have inside a Parquet file. Immutable.
class PartitionValues {
 public:
  // The columns `text_names` are read as spelled, whatever their values. Each NAME=VALUE of `pinned_texts` is read as
  // its entry, whatever its column's type.
  explicit PartitionValues(const Inventory& inventory, std::span<const std::string> text_names = {},
                           std::map<std::string, std::string> pinned_texts = {});

  // Returns the columns that are read as spelled, but would have a type without some of their values, in byte order.
  [[nodiscard]] std::vector<std::string> list_mixed_columns() const;
  // Returns the text of each NAME=VALUE that could be read differently beside other directories. Empty means missing.
  [[nodiscard]] const std::map<std::string, std::string>& get_type_dependent_texts() const {
    return type_dependent_texts_;
  }

  // Returns one value of each column whose directories have other categories as decimals than as text, as 1.10 and 1.11
  // do. They are read as spelled. Reader versions before 5 guess.
  [[nodiscard]] std::map<std::string, std::string> list_ambiguous_texts() const;

  // Returns nullopt unless a directory of the inventory's file `uri` supplies the column. Throws kRefused if two do.
  // A declared column `keeps_spelling`.
  [[nodiscard]] std::optional<std::string> find_text(const std::string& uri, const std::string& column_name,
                                                     bool keeps_spelling = false) const;

  // Returns the texts of all directories of the inventory's file `uri`, for a cache key. They depend on the other
  // files.
  [[nodiscard]] Bytes encode_texts(const std::string& uri) const;

 private:
  [[nodiscard]] std::string normalize_text(const std::string& column_name, const std::string& text) const;

  // The types of which all values of a column are valid spellings.
  struct PossibleTypes {
    bool is_boolean = true;
    bool is_float = true;
    std::optional<size_t> decimal_scale;
    bool is_integer = true;
    std::string ambiguous_text;    // A value such as 1.10 because of which decimal_scale was reset, or empty.
    bool has_typed_value = false;  // Whether any value is a boolean or a number.
  };

  uint32_t reader_version_;
  std::map<std::string, std::string> pinned_texts_;
  std::map<std::string, std::string> type_dependent_texts_;
  std::unordered_map<std::string, PossibleTypes> types_by_name_;
};

}  // namespace exactsplit
