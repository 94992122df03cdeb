#include "model/manifest.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/hash.h"
#include "model/enum_names.h"
#include "model/job.h"
#include "model/manifest_description.h"

namespace exactsplit {

std::string_view get_name(ColumnKind kind) { return kColumnKindNames.at(static_cast<size_t>(kind)); }

ManifestColumn create_numeric_column(std::string name, std::vector<double> edges) {
  if (edges.size() > kMaxEdgeCount) {
    throw_refused("column {} has {} edges; expected at most {}", quote_text(name), edges.size(), kMaxEdgeCount);
  }
  for (size_t index = 0; index < edges.size(); ++index) {
    const double edge = edges[index];
    const bool is_negative_zero = std::bit_cast<uint64_t>(edge) == std::bit_cast<uint64_t>(-0.0);
    if (!(edge < HUGE_VAL) || is_negative_zero || (index > 0 && edge <= edges[index - 1])) {
      throw_refused("column {} has edges[{}]={}; expected strictly ascending values without NaN, -0 or Infinity",
                    quote_text(name), index, edge);
    }
  }
  std::string sha256 = compute_sha256({reinterpret_cast<const char*>(edges.data()), edges.size() * sizeof(double)});
  return {.name = std::move(name), .edges = std::move(edges), .sha256 = std::move(sha256)};
}

ManifestColumn create_categorical_column(std::string name, std::vector<std::string> categories) {
  if (categories.size() > kMaxEdgeCount) {
    throw_refused("column {} has {} categories; expected at most {}", quote_text(name), categories.size(),
                  kMaxEdgeCount);
  }
  std::string_view previous;
  for (const std::string& category : categories) {
    if (category <= previous) {
      throw_refused("column {} has the category {}; expected non-empty texts in strictly ascending byte order",
                    quote_text(name), quote_text(category));
    }
    previous = category;
  }
  // A JSON array of all categories would take several times the memory of its text.
  std::string text = "[";
  try {
    for (const std::string& category : categories) {
      if (text.size() > 1) text += ',';
      text += encode_canonical_json(category);
    }
    text += ']';
  } catch (const Error& error) {
    throw_refused("column {} has a category that is not UTF-8: {}", quote_text(name), error.what());
  }
  return {.name = std::move(name),
          .kind = ColumnKind::kCategorical,
          .categories = std::move(categories),
          .sha256 = compute_sha256(text)};
}

const ManifestColumn* Manifest::find_column(std::string_view name) const {
  const auto column = std::ranges::lower_bound(columns, name, {}, &ManifestColumn::name);
  return column != columns.end() && column->name == name ? &*column : nullptr;
}

std::vector<const ManifestColumn*> Manifest::select_columns(std::span<const JobColumn> job_columns) const {
  std::vector<const ManifestColumn*> selected;
  for (const JobColumn& job_column : job_columns) {
    const ManifestColumn* column = find_column(job_column.name);
    if (column == nullptr) {
      throw_refused("invalid job at $.manifest: the manifest has no column {}; freeze a manifest that includes it",
                    quote_text(job_column.name));
    }
    if (column->kind != job_column.kind) {
      throw_refused(
          "invalid job at $.manifest: column {} is {} in the manifest and {} in the job; correct $.categorical",
          quote_text(column->name), get_name(column->kind), get_name(job_column.kind));
    }
    selected.push_back(column);
  }
  return selected;
}

std::string Manifest::compute_digest() const {
  ManifestDescription description;
  for (const ManifestColumn& column : columns) description.add_column(column);
  return description.compute_digest();
}

std::string Manifest::compute_digest(std::span<const JobColumn> job_columns) const {
  ManifestDescription description;
  for (const ManifestColumn* column : select_columns(job_columns)) description.add_column(*column);
  return description.compute_digest();
}

Manifest create_manifest(std::vector<ManifestColumn> columns) {
  std::ranges::sort(columns, {}, &ManifestColumn::name);
  const auto duplicate = std::ranges::adjacent_find(columns, {}, &ManifestColumn::name);
  if (duplicate != columns.end()) throw_refused("invalid manifest: duplicate column {}", quote_text(duplicate->name));
  return {std::move(columns)};
}

std::string get_manifest_key(std::string_view digest) {
  if (!is_digest(digest)) {
    throw_refused("invalid manifest digest {}: expected 64 lower-case hexadecimal digits", quote_text(digest));
  }
  return fmt::format("manifests/{}", digest);
}

}  // namespace exactsplit
