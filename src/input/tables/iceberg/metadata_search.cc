#include "input/tables/iceberg/metadata_search.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <ranges>
#include <thread>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/cells/value_text.h"
#include "input/csv/decompression.h"
#include "input/tables/last_commit.h"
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

using FilesByVersion = std::multimap<MetadataVersion, DirectoryEntry>;
using MetadataFile = FilesByVersion::value_type;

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

bool has_snapshot(const IcebergMetadata& metadata, int64_t id) {
  return std::ranges::count(metadata.list_snapshot_ids(), id) > 0;
}

class MetadataSearch {
 public:
  MetadataSearch(const InputStorage& storage, const std::string& table_uri, FileListMemory& memory)
      : storage_(storage),
        table_uri_(table_uri),
        directory_(get_commit_directory(table_uri, TableFormat::kIceberg)),
        memory_(memory) {
    // An access policy may deny the request for an absent object.
    if (list_files()) hint_ = read_table_file(storage, resolve_table_uri(directory_, kVersionHintName)).value_or("");
    hint_.erase(hint_.find_last_not_of(" \t\r\n") + 1);
    if (!hint_.empty()) list_files();  // The hint may name a later commit.
    if (files_.empty()) throw_invalid_table(table_uri_, "it has no metadata file");
  }

  [[nodiscard]] bool may_have_active_writer() const {
    return std::chrono::abs(std::chrono::system_clock::now() - last_write_time_) < std::chrono::minutes(1);
  }

  // Any other catalog than Hadoop's writes a file before it commits, and may continue the table in another directory.
  [[nodiscard]] bool shows_current_file() const { return files_.rbegin()->first.is_hadoop || !hint_.empty(); }

  // The likeliest current file. A dropped table may have left higher versions, and a copy has arbitrary times.
  [[nodiscard]] std::string find_newest_uri() const {
    const IcebergMetadata metadata = read_listed_file(files_.rbegin()->second.name);
    std::pair newest(metadata.get_update_time_ms(), metadata.get_uri());
    for (const std::string& name : list_other_history_ends(*files_.rbegin(), metadata)) {
      if (const std::optional<IcebergMetadata> other = read_other_file(name, metadata))
        newest = std::max(newest, {other->get_update_time_ms(), other->get_uri()});
    }
    return newest.second;
  }

  // Ids are random, so each file that has the id gives the same files. If none does, it returns the likeliest one.
  [[nodiscard]] IcebergMetadata read_file_with_snapshot(const SnapshotSelector& selector, int64_t id) const {
    // A failed commit may have given a schema's id to another schema.
    const MetadataFile& file = select_file(/*accepts_twin=*/!selector.schema_id);
    IcebergMetadata metadata = read_listed_file(file.second.name);
    if (has_snapshot(metadata, id)) return metadata;
    for (const std::string& name : list_other_history_ends(file, metadata)) {
      std::optional<IcebergMetadata> other = read_other_file(name, metadata);
      if (other && has_snapshot(*other, id)) return *std::move(other);
    }
    return metadata;
  }

  [[nodiscard]] IcebergMetadata read_current_file(const std::optional<TableCommit>& last_commit) const {
    const MetadataFile& file = select_file(/*accepts_twin=*/false);
    std::optional<IcebergMetadata> current = read_listed_file(file.second.name);
    for (const std::string& name : list_other_history_ends(file, *current)) {
      const std::optional<IcebergMetadata> other = read_other_file(name, *current);
      if (other && other->get_update_time_ms() > current->get_update_time_ms()) throw_ambiguous(file.second.name, name);
    }
    if (!last_commit || !is_later_than_submission(file, *current, *last_commit)) return *std::move(current);
    current.reset();
    return read_listed_file(last_commit->name);
  }

 private:
  using Time = std::chrono::sys_time<std::chrono::milliseconds>;

  // Returns whether the directory has a hint.
  bool list_files() {
    files_.clear();
    bool has_hint = false;
    for (const DirectoryEntry& entry : list_table_directory(storage_, directory_)) {
      has_hint = has_hint || entry.name == kVersionHintName;
      if (entry.name.starts_with('.') || !is_iceberg_metadata_file(entry.name)) continue;
      files_.emplace(parse_metadata_version(entry.name), entry);
      last_write_time_ = std::max(last_write_time_, Time(std::chrono::milliseconds(entry.modification_time_ms)));
    }
    return has_hint;
  }

  [[nodiscard]] IcebergMetadata read_listed_file(const std::string& name) const {
    if (std::optional<IcebergMetadata> metadata = read_metadata_file(storage_, directory_ + '/' + name, memory_))
      return *std::move(metadata);
    throw_unavailable("cannot read table {}: {} was removed", quote_text(table_uri_), quote_text(name));
  }

  [[nodiscard]] std::optional<IcebergMetadata> read_other_file(const std::string& name,
                                                               const IcebergMetadata& held_metadata) const {
    return read_metadata_file(storage_, directory_ + '/' + name, memory_, held_metadata.get_json_size());
  }

  // Returns the files that may end another history than that of `file`: of a table that was created again in this
  // directory, for example. One that is alone in its version, and older than the next version, continues in that.
  [[nodiscard]] std::vector<std::string> list_other_history_ends(const MetadataFile& file,
                                                                 const IcebergMetadata& metadata) const {
    std::vector<std::string> names;
    for (const auto& [version, other] : std::views::reverse(files_)) {
      const auto successor = version.number ? files_.find(version.get_successor()) : files_.end();
      const bool is_continued = successor != files_.end() && files_.count(version) == 1 &&
                                other.modification_time_ms <= successor->second.modification_time_ms;
      const bool is_copy = !version.number && !hint_.empty();  // No writer made it.
      if (other.name != file.second.name && !metadata.get_previous_names().contains(other.name) && !is_continued &&
          !is_copy)
        names.push_back(other.name);
    }
    return names;
  }

  // Returns whether `last_commit` precedes the current `file`. Throws if neither is known to have been current at the
  // submission.
  [[nodiscard]] bool is_later_than_submission(const MetadataFile& file, const IcebergMetadata& metadata,
                                              const TableCommit& last_commit) const {
    const auto entries = std::views::values(files_);
    const auto entry = std::ranges::find(entries, last_commit.name, &DirectoryEntry::name);
    const bool is_unique = has_unique_commit_name(last_commit.name);
    if (entry == entries.end() || (!is_unique && (*entry).modification_time_ms != last_commit.modification_time_ms))
      throw_replaced_commit(table_uri_, last_commit);
    if (file.second.name == last_commit.name) return false;
    // A submission that found no hint has the highest name, which may be that of any ancestor.
    const bool is_descendant = metadata.get_previous_names().contains(last_commit.name);
    if (is_later_commit(file.second.name, last_commit.name) && (is_descendant || (file.first.is_hadoop && !is_unique)))
      return true;
    if (is_descendant || file.second.modification_time_ms > last_commit.modification_time_ms)
      throw_ambiguous(file.second.name, last_commit.name);
    return false;
  }

  [[noreturn]] void throw_ambiguous(const std::string& name, const std::string& other_name) const {
    throw_invalid_table(table_uri_, fmt::format("its current metadata file could be {} or {}; put the file that the "
                                                "table's catalog names in input.paths",
                                                quote_text(name), quote_text(other_name)));
  }

  // Without a hint, it returns the highest version.
  [[nodiscard]] const MetadataFile& select_file(bool accepts_twin) const {
    const auto hinted =
        std::ranges::find_if(files_, [&](const auto& file) { return is_hinted_file(hint_, file.second.name); });
    if (hinted != files_.end() && !hinted->first.is_hadoop) return *hinted;
    MetadataVersion version = hinted == files_.end() ? files_.rbegin()->first : hinted->first;
    if (hinted == files_.end() && !hint_.empty() && parse_metadata_version(hint_).number != version.number) {
      throw_invalid_table(table_uri_, fmt::format("version-hint.text has {}, which names no metadata file; put the "
                                                  "current metadata file in input.paths",
                                                  quote_excerpt(hint_)));
    }
    // The hint is written after the commit.
    while (version.is_hadoop && files_.contains(version.get_successor())) version = version.get_successor();
    const auto [first, end] = files_.equal_range(version);
    if (const auto second = std::next(first); second != end && !accepts_twin)
      throw_ambiguous(first->second.name, second->second.name);
    return *first;
  }

  const InputStorage& storage_;
  std::string table_uri_;
  std::string directory_;
  FileListMemory& memory_;
  std::string hint_;
  FilesByVersion files_;
  Time last_write_time_;
};

}  // namespace

IcebergMetadata read_iceberg_metadata(const InputStorage& storage, const std::string& uri,
                                      const SnapshotRequest& request, FileListMemory& memory) {
  if (is_iceberg_metadata_file(uri)) {
    if (std::optional<IcebergMetadata> metadata = read_metadata_file(storage, uri, memory)) return *std::move(metadata);
    throw_invalid_table(uri, "the metadata file does not exist; put the table's current one in input.paths");
  }
  const auto deadline = std::chrono::steady_clock::now() + kWriteTimeout;
  std::string newest_uri;
  for (auto interval = kWritePollInterval;; interval *= 2) {
    const MetadataSearch search(storage, uri, memory);
    try {
      if (request.selector.id) return search.read_file_with_snapshot(request.selector, *request.selector.id);
      if (search.shows_current_file() || request.accepts_newest_metadata)
        return search.read_current_file(request.last_commit);
      newest_uri = search.find_newest_uri();
      break;
    } catch (const FileListBusyError&) {
      throw;
    } catch (const Error& error) {
      if (error.get_cause() == ErrorCause::kMemoryLimit || error.get_cause() == ErrorCause::kForbidden) throw;
      if (!search.may_have_active_writer() || std::chrono::steady_clock::now() + interval > deadline) throw;
    }
    std::this_thread::sleep_for(interval);
  }
  throw_invalid_table(uri, fmt::format("only its catalog knows which metadata file is current, because a failed commit "
                                       "or a dropped table also leaves one; put the file that the catalog names in "
                                       "input.paths, or set input.snapshot.id; the newest one here is {}",
                                       quote_text(newest_uri)));
}

}  // namespace exactsplit
