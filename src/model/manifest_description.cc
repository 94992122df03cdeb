#include "model/manifest_description.h"

#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/hash.h"

namespace exactsplit {

void ManifestDescription::add_column(const ManifestColumn& column) {
  if (!column_list_.empty()) column_list_ += ',';
  column_list_ += encode_canonical_json({{"name", column.name},
                                         {"kind", get_name(column.kind)},
                                         {"edge_count", column.get_edge_count()},
                                         {"sha256", column.sha256}});
}

std::string ManifestDescription::compute_digest() const {
  return compute_sha256(fmt::format(R"({{"columns":[{}],"format":1}})", column_list_));
}

std::string ManifestDescription::format_document() const {
  return fmt::format(R"({{"columns":[{}],"digest":"{}","format":1}})", column_list_, compute_digest());
}

}  // namespace exactsplit
