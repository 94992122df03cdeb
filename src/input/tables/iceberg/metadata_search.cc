#include "input/tables/iceberg/metadata_search.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <map>
#include <optional>
#include <thread>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/cells/value_text.h"
#include "input/csv/decompression.h"
#include "input/tables/table_root.h"
#include "input/tables/table_snapshot.h"
#include "input/tables/table_storage.h"

namespace exactsplit {
namespace {

constexpr ByteView kGzipMagicNumber = "\x1F\x8B";
constexpr uint64_t kMemoryPerJsonByte = 10;
// Some writers create a metadata file under its final name, and then fill it.
constexpr std::chrono::seconds kWriteTimeout(3);
constexpr std::chrono::milliseconds kWritePollInterval(20);

// A Hadoop catalog commits vN.metadata.json by renaming it. Other catalogs write N-UUID.metadata.json before a commit,
// which may fail.
struct MetadataVersion {
  std::optional<uint64_t> number;
  bool is_hadoop = false;

  [[nodiscard]] MetadataVersion get_successor() const { return {*number + 1, is_hadoop}; }
  auto operator<=>(const MetadataVersion&) const = default;
};

using NamesByVersion = std::multimap<MetadataVersion, std::string>;

// Returns the part before ".metadata.json", ".gz.metadata.json" or ".metadata.json.gz".
std::string_view get_stem(std::string_view name) {
  name = name.substr(0, name.rfind(".metadata.json"));
  return name.ends_with(".gz") ? name.substr(0, name.size() - 3) : name;
}

MetadataVersion parse_version(std::string_view stem) {
  const bool is_hadoop = stem.starts_with('v');
  const char* const end = stem.data() + stem.size();
  uint64_t number = 0;
  const auto result = std::from_chars(stem.data() + (is_hadoop ? 1 : 0), end, number);
  const bool is_valid = result.ec == std::errc() && (result.ptr == end || (!is_hadoop && *result.ptr == '-'));
  return is_valid ? MetadataVersion{number, is_hadoop} : MetadataVersion{};
}

// Returns nothing if the file is absent. The caller has other metadata with `held_bytes` of JSON.
std::optional<IcebergMetadata> read_metadata_file(const InputStorage& storage, const std::string& uri,
                                                  FileListMemory& memory, uint64_t held_bytes = 0) {
  const std::unique_ptr<FileReader> reader = open_table_file(storage, uri);
  if (reader == nullptr) return std::nullopt;
  const auto check_size = [&](uint64_t size) {
    if (size <= kMaxIcebergMetadataBytes) return memory.reserve_bytes(kMemoryPerJsonByte * (held_bytes + size));
    throw_invalid_table(
        uri, fmt::format("the metadata exceeds {} bytes; expire old snapshots and schemas", kMaxIcebergMetadataBytes));
  };
  check_size(reader->get_size());
  Bytes text = reader->read_bytes(0, reader->get_size());
  if (text.starts_with(kGzipMagicNumber)) {
    text.clear();
    decompress_file(*reader, arrow::Compression::GZIP, [&](ByteView chunk) {
      check_size(text.append(chunk).size());
      return true;
    });
  }
  return IcebergMetadata(uri, text);
}

class MetadataSearch {
 public:
  // The hint is read first, so that the listing has its file.
  MetadataSearch(const InputStorage& storage, const std::string& table_uri)
      : storage_(storage),
        table_uri_(table_uri),
        directory_(resolve_table_uri(table_uri, "metadata")),
        hint_(read_table_file(storage, directory_ + "/version-hint.text").value_or("")) {
    hint_.erase(hint_.find_last_not_of(" \t\r\n") + 1);
    for (const DirectoryEntry& entry : list_table_directory(storage, directory_)) {
      if (entry.name.starts_with('.') || !is_iceberg_metadata_file(entry.name)) continue;
      names_.emplace(parse_version(get_stem(entry.name)), entry.name);
      last_write_time_ = std::max(last_write_time_, Time(std::chrono::milliseconds(entry.modification_time_ms)));
    }
    if (names_.empty()) throw_invalid_table(table_uri_, "it has no metadata file");
  }

  [[nodiscard]] bool may_have_active_writer() const {
    return std::chrono::abs(std::chrono::system_clock::now() - last_write_time_) < std::chrono::minutes(1);
  }

  [[nodiscard]] IcebergMetadata read_current_file(FileListMemory& memory) const {
    const std::string& name = select_name();
    std::optional<IcebergMetadata> current = read_metadata_file(storage_, directory_ + '/' + name, memory);
    if (!current) throw_unavailable("cannot read table {}: {} was removed", quote_text(table_uri_), quote_text(name));
    // A file that is alone in its version and has a successor is part of a history. Any other may end a later one: of
    // a table that was created again in this directory, for example.
    for (const auto& [version, other_name] : names_) {
      const bool has_successor = version.number && names_.contains(version.get_successor());
      if (other_name == name || current->get_previous_names().contains(other_name) ||
          (has_successor && names_.count(version) == 1)) {
        continue;
      }
      if (!version.number && !hint_.empty()) continue;  // A copy that no writer made.
      const std::optional<IcebergMetadata> other =
          read_metadata_file(storage_, directory_ + '/' + other_name, memory, current->get_json_size());
      if (other && other->get_update_time_ms() > current->get_update_time_ms()) throw_ambiguous(name, other_name);
    }
    return *std::move(current);
  }

 private:
  using Time = std::chrono::sys_time<std::chrono::milliseconds>;

  [[noreturn]] void throw_ambiguous(const std::string& name, const std::string& other_name) const {
    throw_invalid_table(table_uri_, fmt::format("its current metadata file could be {} or {}; put the file that the "
                                                "table's catalog names in input.paths",
                                                quote_text(name), quote_text(other_name)));
  }

  // A hint is a version, a file name or its stem.
  [[nodiscard]] NamesByVersion::const_iterator find_hinted_name() const {
    if (hint_.empty()) return names_.end();
    const std::string_view stem = get_stem(std::string_view(hint_).substr(hint_.rfind('/') + 1));
    const auto entry =
        std::ranges::find(names_, stem, [](const auto& candidate) { return get_stem(candidate.second); });
    if (entry != names_.end()) return entry;
    const MetadataVersion version = parse_version(fmt::format("v{}", stem));
    return version.number ? names_.find(version) : names_.end();
  }

  [[nodiscard]] const std::string& select_name() const {
    const auto hinted = find_hinted_name();
    if (hinted != names_.end() && !hinted->first.is_hadoop) return hinted->second;
    MetadataVersion version = hinted == names_.end() ? names_.rbegin()->first : hinted->first;
    if (hinted == names_.end() && !hint_.empty() && parse_version(hint_).number != version.number) {
      throw_invalid_table(table_uri_, fmt::format("version-hint.text has {}, which names no metadata file; put the "
                                                  "current metadata file in input.paths",
                                                  quote_excerpt(hint_)));
    }
    // The hint is written after the commit.
    while (version.is_hadoop && names_.contains(version.get_successor())) version = version.get_successor();
    const auto [first, end] = names_.equal_range(version);
    if (const auto second = std::next(first); second != end) throw_ambiguous(first->second, second->second);
    return first->second;
  }

  const InputStorage& storage_;
  std::string table_uri_;
  std::string directory_;
  std::string hint_;
  NamesByVersion names_;
  Time last_write_time_;
};

}  // namespace

IcebergMetadata read_iceberg_metadata(const InputStorage& storage, const std::string& uri, FileListMemory& memory) {
  if (is_iceberg_metadata_file(uri)) {
    if (std::optional<IcebergMetadata> metadata = read_metadata_file(storage, uri, memory)) return *std::move(metadata);
    throw_invalid_table(uri,
                        "the metadata file does not exist; use the table's directory or its current metadata file");
  }
  const auto deadline = std::chrono::steady_clock::now() + kWriteTimeout;
  for (auto interval = kWritePollInterval;; interval *= 2) {
    const MetadataSearch search(storage, uri);
    try {
      return search.read_current_file(memory);
    } catch (const FileListBusyError&) {
      throw;
    } catch (const Error& error) {
      if (error.get_cause() == ErrorCause::kMemoryLimit || error.get_cause() == ErrorCause::kForbidden) throw;
      if (!search.may_have_active_writer() || std::chrono::steady_clock::now() + interval > deadline) throw;
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace exactsplit
