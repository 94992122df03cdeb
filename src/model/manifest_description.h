#pragma once

#include <string>

#include "model/manifest.h"

namespace exactsplit {

// The name, kind, edge count and sha256 of each column of a manifest, as canonical JSON. It determines the digest.
class ManifestDescription {
 public:
  void add_column(const ManifestColumn& column);

  [[nodiscard]] std::string compute_digest() const;

  // Returns {"columns": [...], "digest", "format"}, without a newline.
  [[nodiscard]] std::string format_document() const;

 private:
  std::string column_list_;  // The elements of "columns".
};

}  // namespace exactsplit
