#include "input/inventory/inventory_agreement.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <unordered_set>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/inventory/path_index.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_disagreement(const std::string& difference) {
  throw_refused("invalid job at $.input.inventory: {}; run `exactsplit inventory` again", difference);
}

void check_paths(const Inventory& inventory, const JobInput& input) {
  const PathIndex job_paths(input.paths, inventory.reader_version);
  const std::vector<bool> is_selected = job_paths.find_selected_files(inventory.files);
  for (size_t index = 0; index < is_selected.size(); ++index) {
    if (is_selected[index]) continue;
    throw_disagreement(
        fmt::format("it lists {}, which is outside input.paths", quote_text(inventory.files[index].uri)));
  }
  // The paths of a replay may hold empty directories under reader version 1.
  if (input.is_replay && !reader_rules::kDirectoryChecks.applies_to(inventory.reader_version)) return;
  if (const auto path = job_paths.find_path_without_files(inventory.files))
    throw_disagreement(fmt::format("it lists no file of the path {}", quote_text(*path)));
}

// A path that is wider than the listed ones may have files that the inventory lacks.
void check_paths_were_listed(const Inventory& inventory, const InventorySelection& selection,
                             const std::vector<std::string>& paths) {
  const PathIndex listed_paths(selection.paths, inventory.reader_version);
  std::unordered_set<std::string> file_paths;
  for (const InputFile& file : inventory.files) file_paths.insert(normalize_spelling(file.uri));
  std::vector<std::string> wide_paths;
  for (const std::string& path : paths) {
    if (file_paths.contains(normalize_spelling(path))) continue;
    if (!listed_paths.covers_path(path))
      throw_disagreement(fmt::format("it was not taken for all of the path {}", quote_text(path)));
    wide_paths.push_back(path);
  }
  // A listed directory does not cover the staged partitions that it skipped.
  const std::vector<bool> is_listed = listed_paths.find_selected_files(inventory.files);
  const std::vector<bool> is_selected =
      PathIndex(wide_paths, inventory.reader_version).find_selected_files(inventory.files);
  for (size_t index = 0; index < is_selected.size(); ++index) {
    if (is_listed[index] || !is_selected[index]) continue;
    throw_disagreement(
        fmt::format("it was not taken for all of the path that holds {}", quote_text(inventory.files[index].uri)));
  }
}

nlohmann::json describe_csv_options(const CsvOptions& options) {
  nlohmann::json object = encode_csv_syntax(options.syntax);
  object.update(encode_named_csv_options(options));
  return object;
}

// Returns the options under which `file` was pinned. Those that the inventory does not show are taken from `options`.
CsvOptions derive_csv_options(const Inventory& inventory, const InputFile& file, const CsvLayout& layout,
                              CsvOptions options) {
  options.syntax = layout.dialect.syntax;
  if (options.delimiter) options.delimiter = layout.dialect.delimiter;
  if (options.unnamed_field != UnnamedField::kNone && layout.dialect.unnamed_field != UnnamedField::kNone)
    options.unnamed_field = layout.dialect.unnamed_field;
  if (inventory.selection) {
    const CsvOptions& named_options = inventory.selection->csv;
    options.header_line = named_options.header_line;
    options.footer_line_count = named_options.footer_line_count;
    // Detection may find something else than the named options, and `verify` has only the job's.
    if (named_options.delimiter) options.delimiter = named_options.delimiter;
    if (named_options.unnamed_field != UnnamedField::kNone) options.unnamed_field = named_options.unnamed_field;
    options.may_be_concatenated &= named_options.may_be_concatenated;
    options.has_explicit_escape |= named_options.has_explicit_escape;
    return options;
  }
  constexpr uint64_t kByteOrderMarkSize = 3;
  if (options.header_line > 1 && layout.header_offset == 0) options.header_line = 1;
  if (options.header_line == 1 && layout.header_offset > kByteOrderMarkSize) options.header_line.reset();
  uint64_t end_offset = layout.header_offset + layout.header_size;
  for (const CsvBlock& block : layout.blocks) end_offset += block.size_bytes;
  if (end_offset == file.size_bytes) options.footer_line_count = 0;
  return options;
}

void check_csv_options(const Inventory& inventory, const CsvOptions& options) {
  for (const InputFile& file : inventory.files) {
    if (!file.csv) continue;
    const CsvOptions pinned_options = derive_csv_options(inventory, file, *file.csv, options);
    if (pinned_options == options) continue;
    throw_disagreement(fmt::format("it reads {} with the options {}, but input.csv has {}", quote_text(file.uri),
                                   describe_csv_options(pinned_options).dump(), describe_csv_options(options).dump()));
  }
}

// A job without input.snapshot reads the one that the inventory has pinned.
void check_table(const Inventory& inventory, const TableDescription& table, const JobInput& input) {
  const InventorySelection selection = inventory.selection.value_or(InventorySelection());
  if (!std::ranges::equal(selection.paths, input.paths, {}, normalize_spelling, normalize_spelling))
    throw_disagreement(fmt::format("it is that of the table {}", nlohmann::json(selection.paths).dump()));
  if (input.snapshot.is_set() && input.snapshot != table.snapshot && input.snapshot != selection.snapshot) {
    throw_disagreement(fmt::format("it has the snapshot {}, but input.snapshot is {}",
                                   encode_snapshot_selector(table.snapshot).dump(),
                                   encode_snapshot_selector(input.snapshot).dump()));
  }
}

}  // namespace

void check_inventory_agreement(const Inventory& inventory, const JobInput& input) {
  if (input.is_replay && !inventory.selection) {
    // Up to release 0.4.1, a job could name another reader version and other CSV options than its inventory had.
    check_paths(inventory, input);
  } else {
    if (input.names_reader_version && input.reader_version != inventory.reader_version) {
      throw_disagreement(fmt::format("the inventory has reader version {}, but input.reader_version is {}",
                                     inventory.reader_version, input.reader_version));
    }
    if (inventory.table) {
      check_table(inventory, *inventory.table, input);
    } else {
      if (input.snapshot.is_set()) throw_disagreement("it is not that of a table, but the job has input.snapshot");
      check_paths(inventory, input);
      if (inventory.selection) check_paths_were_listed(inventory, *inventory.selection, input.paths);
      check_csv_options(inventory, input.csv);
    }
  }
  check_expected_row_count(inventory, input.expected_row_count);
}

}  // namespace exactsplit
