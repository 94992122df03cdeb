#include "input/inventory/inventory.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <unordered_map>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/file_entry.h"
#include "input/inventory/path_index.h"
#include "input/inventory/table_encoding.h"
#include "input/paths/file_uri.h"
#include "input/paths/staged_partitions.h"
#include "model/json_field.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

constexpr std::string_view kFilesPrefix = R"("files":[)";

// `files` is sorted by URI.
void remove_replicas(std::vector<InputFile>& files) {
  const auto is_replica = [](const InputFile& first, const InputFile& second) {
    if (first.uri != second.uri) return false;
    if (!is_local_uri(first.uri))
      throw_refused("cannot build inventory: file {} is reached twice", quote_text(first.uri));
    if (first != second) {
      throw_refused("cannot build inventory: {} has two contents on different workers, {} and {}; remove or rename one",
                    quote_text(first.uri), first.version, second.version);
    }
    return true;
  };
  files.erase(std::unique(files.begin(), files.end(), is_replica), files.end());
}

void check_distinct_contents(const std::vector<InputFile>& files) {
  std::unordered_map<std::string_view, std::string_view> uris_by_version;
  for (const InputFile& file : files) {
    if (!is_local_uri(file.uri) || file.row_count == 0) continue;
    const auto [entry, is_new] = uris_by_version.emplace(file.version, file.uri);
    if (!is_new) {
      throw_refused(
          "cannot build inventory: {} and {} have the same content, so its rows would count twice; give replicas one "
          "path",
          quote_text(entry->second), quote_text(file.uri));
    }
  }
}

// A worker's listing accepts two paths to a file that may be staged, because only all workers' files show whether it
// is.
void check_staged_files_reached_once(const std::vector<InputFile>& files, const JobInput& input) {
  const auto is_candidate = [](const InputFile& file) { return is_local_uri(file.uri) && may_be_staged(file.uri); };
  if (!reader_rules::kStagedPartitions.applies_to(input.reader_version) || std::ranges::none_of(files, is_candidate))
    return;
  const std::vector<size_t> path_counts = PathIndex(input.paths, input.reader_version).count_selecting_paths(files);
  for (size_t index = 0; index < files.size(); ++index) {
    if (path_counts[index] > 1 && is_candidate(files[index]))
      throw_refused("cannot build inventory: file {} is reached twice", quote_text(files[index].uri));
  }
}

bool has_csv_file(const std::vector<InputFile>& files) {
  return std::ranges::any_of(files, [](const InputFile& file) { return file.csv.has_value(); });
}

// `files` is sorted by URI.
InventorySelection create_selection(const std::vector<InputFile>& files, const JobInput& input) {
  std::set<std::string> paths;
  for (const std::string& path : input.paths) {
    if (!std::ranges::binary_search(files, path, {}, &InputFile::uri)) paths.insert(path);
  }
  InventorySelection selection{.paths = {paths.begin(), paths.end()}};
  if (has_csv_file(files)) selection.csv = input.csv;
  selection.snapshot.time = input.snapshot.time;
  return selection;
}

nlohmann::json encode_selection(const InventorySelection& selection) {
  nlohmann::json object = {{"paths", selection.paths}};
  if (nlohmann::json csv = encode_named_csv_options(selection.csv); !csv.empty()) object["csv"] = std::move(csv);
  if (selection.snapshot.is_set()) object["snapshot"] = encode_snapshot_selector(selection.snapshot);
  return object;
}

void check_table_files(const Inventory& inventory) {
  for (const InputFile& file : inventory.files) {
    const bool is_valid =
        inventory.table ? reader_rules::kTables.applies_to(inventory.reader_version) && !file.csv &&
                              file.deleted_rows.get_end_index() <= file.row_count + file.deleted_rows.get_row_count()
                        : file.constants.empty() && file.deleted_rows.empty();
    if (!is_valid) throw_refused("cannot build inventory: the entry of {} contradicts its table", quote_text(file.uri));
  }
}

size_t count_file_entries(ByteView bytes) {
  constexpr std::string_view kKey = R"(,"uri":)";
  size_t entry_count = 0;
  for (size_t index = bytes.find(kKey); index != ByteView::npos; index = bytes.find(kKey, index + 1)) ++entry_count;
  return entry_count;
}

// Passes the encoding to `consume` in parts. A JSON value of all files would take ten times its memory.
void stream_inventory(const Inventory& inventory, const std::function<void(ByteView)>& consume) {
  constexpr size_t kPartBytes = size_t{64} << 10;
  Bytes part = inventory.column_order.empty()
                   ? "{"
                   : R"({"column_order":)" + encode_canonical_json(inventory.column_order) + ',';
  part += kFilesPrefix;
  FileEntryWriter writer;
  for (const InputFile& file : inventory.files) {
    if (&file != inventory.files.data()) part += ',';
    writer.append_entry(file, part);
    if (part.size() < kPartBytes) continue;
    consume(part);
    part.clear();
  }
  nlohmann::json later_members = {{"format", inventory.reader_version}, {"row_count", inventory.row_count}};
  if (inventory.selection) later_members["selection"] = encode_selection(*inventory.selection);
  if (inventory.table) later_members["table"] = encode_table_description(*inventory.table);
  consume(part + "]," + encode_canonical_json(later_members).substr(1));
}

}  // namespace

Inventory assemble_inventory(std::vector<InputFile> files, const JobInput& input, std::vector<std::string> column_order,
                             std::optional<TableDescription> table) {
  check_staged_files_reached_once(files, input);
  for (InputFile& file : files) {
    file.partial_checksum = 0;
    file.csv_ending = CsvEnding::kUnknown;
  }
  const auto get_key = [](const InputFile& file) { return std::tie(file.uri, file.version); };
  if (!std::ranges::is_sorted(files, {}, get_key)) std::ranges::sort(files, {}, get_key);
  remove_replicas(files);
  check_distinct_contents(files);
  Inventory inventory{.files = std::move(files),
                      .reader_version = input.reader_version,
                      .column_order = std::move(column_order),
                      .table = std::move(table)};
  for (const InputFile& file : inventory.files) {
    if (file.row_count > kMaxJsonInteger - inventory.row_count) {
      throw_refused("cannot build inventory: with file {}, row_count exceeds {}", quote_text(file.uri),
                    kMaxJsonInteger);
    }
    inventory.row_count += file.row_count;
  }
  check_table_files(inventory);
  check_expected_row_count(inventory, input.expected_row_count);
  if (inventory.row_count == 0) {
    throw_refused("cannot build inventory: the input is empty: input.paths has {} files and no rows",
                  inventory.files.size());
  }
  if (reader_rules::kRecordedSelection.applies_to(input.reader_version))
    inventory.selection = create_selection(inventory.files, input);
  ContentHasher hasher;
  stream_inventory(inventory, [&](ByteView part) { hasher.append_bytes(part); });
  inventory.digest = hasher.finish_digest().substr(kDigestPrefix.size());
  return inventory;
}

void check_expected_row_count(const Inventory& inventory, std::optional<uint64_t> expected_row_count) {
  if (expected_row_count && *expected_row_count != inventory.row_count) {
    const bool has_csv = has_csv_file(inventory.files);
    throw_refused("cannot pin input: row_count={} in {} files, but input.expected_row_count={}{}", inventory.row_count,
                  inventory.files.size(), *expected_row_count,
                  has_csv ? "; if a CSV title was taken for the header, set input.csv.header_line" : "");
  }
}

Bytes encode_inventory(const Inventory& inventory) {
  size_t size_bytes = 0;
  stream_inventory(inventory, [&](ByteView part) { size_bytes += part.size(); });
  constexpr size_t kObjectHeaderBytes = 64;  // For encode_object_in_place.
  Bytes bytes;
  bytes.reserve(kObjectHeaderBytes + size_bytes);
  stream_inventory(inventory, [&](ByteView part) { bytes += part; });
  return bytes;
}

Inventory decode_inventory(ByteView bytes) {
  std::vector<InputFile> files;
  constexpr size_t kMinEntryBytes = 48;
  files.reserve(std::min(count_file_entries(bytes), bytes.size() / kMinEntryBytes));
  const size_t files_offset = std::min(bytes.find(kFilesPrefix), bytes.size()) + kFilesPrefix.size();
  ByteView remainder = bytes.substr(std::min(files_offset, bytes.size()));
  // A later format, which is named after the files, may have other entries.
  const std::exception_ptr file_error = decode_file_entries(remainder, files);
  const nlohmann::json document =
      parse_strict_json(Bytes(bytes.substr(0, files_offset)).append(remainder), "inventory");
  const JsonField root(document, "inventory");
  const uint64_t format = root.get_member("format").get_integer(1);
  if (format > kLatestReaderVersion) root.check_format(kLatestReaderVersion);
  if (file_error) std::rethrow_exception(file_error);
  for (const JsonField& scalar : root.get_member("files").list_elements()) scalar.throw_unexpected("an object");
  std::vector<std::string> column_order;
  if (const auto names = root.find_member("column_order")) {
    for (const JsonField& name : names->list_elements()) column_order.push_back(name.get_string());
  }
  JobInput input{.reader_version = static_cast<uint32_t>(format)};
  if (const auto selection = root.find_member("selection")) {
    for (const JsonField& path : selection->get_member("paths").list_elements())
      input.paths.push_back(path.get_string());
    if (const auto csv = selection->find_member("csv")) input.csv = parse_csv_options(*csv);
    if (const auto snapshot = selection->find_member("snapshot")) input.snapshot = parse_snapshot_selector(*snapshot);
  }
  std::optional<TableDescription> table;
  if (const auto member = root.find_member("table")) table = decode_table_description(*member);
  Inventory inventory = assemble_inventory(std::move(files), input, std::move(column_order), std::move(table));
  if (inventory.digest != compute_sha256(bytes)) root.throw_invalid("the document is not in canonical form");
  return inventory;
}

}  // namespace exactsplit
