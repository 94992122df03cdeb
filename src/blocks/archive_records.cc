#include "blocks/archive_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "common/io_task_runner.h"

namespace exactsplit {
namespace {

constexpr const char* kRecordPrefix = "prepared/";

std::string get_record_key(const std::string& manifest, uint64_t input_id) {
  return fmt::format("{}{}/{}", kRecordPrefix, manifest, format_input_id(input_id));
}

std::optional<ArchiveRecord> load_record(Store& store, const std::string& key) {
  try {
    const std::optional<Bytes> bytes = store.get_without_barrier(key);
    if (!bytes) return std::nullopt;
    ByteReader reader(*bytes);
    return ArchiveRecord{Bytes(reader.read_string()),
                         {reader.read_varint(), Bytes(reader.read_string())},
                         Bytes(reader.read_string()),
                         reader.read_varint()};
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    return std::nullopt;
  }
}

}  // namespace

std::string format_input_id(uint64_t input_id) { return fmt::format("{:016x}", input_id); }

std::string get_archive_uri(const std::string& output, const std::string& manifest) {
  return fmt::format("{}/blocks-{:.16}", output.substr(0, output.find_last_not_of('/') + 1), manifest);
}

void put_archive_record(Store& store, const ArchiveRecord& record) {
  ByteWriter writer;
  writer.write_string(record.manifest);
  writer.write_varint(record.input.id);
  writer.write_string(record.input.description);
  writer.write_string(record.uri);
  writer.write_varint(record.size_bytes);
  store.overwrite(get_record_key(record.manifest, record.input.id), writer.take_bytes());
}

void remove_archive_record(Store& store, const ArchiveRecord& record) {
  store.remove(get_record_key(record.manifest, record.input.id));
}

std::vector<ArchiveRecord> list_archive_records(Store& store) {
  const std::vector<StoreEntry> entries = store.list(kRecordPrefix);
  std::vector<std::optional<ArchiveRecord>> loaded(entries.size());
  IoTaskRunner().run_parallel(entries.size(),
                              [&](size_t index) { loaded[index] = load_record(store, entries[index].key); });
  std::vector<ArchiveRecord> records;
  for (std::optional<ArchiveRecord>& record : loaded) {
    if (record) records.push_back(std::move(*record));
  }
  return records;
}

std::string find_archive_uri(Store& store, const std::string& manifest, uint64_t input_id) {
  const std::vector<StoreEntry> entries = store.probe_prefix(kRecordPrefix + manifest + "/");
  if (entries.empty()) return "";
  const auto get_rank = [key = get_record_key(manifest, input_id)](const StoreEntry& entry) {
    return std::tuple(entry.key == key, entry.modification_time);
  };
  return load_record(store, std::ranges::max(entries, {}, get_rank).key).value_or(ArchiveRecord()).uri;
}

}  // namespace exactsplit
