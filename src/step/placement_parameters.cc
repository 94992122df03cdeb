#include "step/placement_parameters.h"

#include <nlohmann/json.hpp>

#include "model/json_field.h"
#include "protocol/core/row_groups.h"

namespace exactsplit {

uint32_t parse_row_group_width(const nlohmann::json& parameters) {
  if (parameters.is_null()) return 0;
  const JsonField field(parameters, "parameters");
  const std::optional<JsonField> width = field.find_member("row_group_width");
  const std::optional<JsonField> member = width ? width : field.find_member("team_size");
  return member ? member->get_integer(1, kMaxRowGroupWidth) : 0;
}

}  // namespace exactsplit
