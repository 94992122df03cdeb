#include "input/inspection/column_order.h"

#include <algorithm>

#include "input/cells/value_text.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/replica_reader.h"
#include "input/io/file_memo.h"
#include "input/parquet/parquet_footer.h"
#include "input/paths/file_uri.h"
#include "input/synthetic/synthetic_table.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

std::vector<std::string> read_column_names(const InputStorage& storage, const InputFile& file) {
  if (file.uri.starts_with(kSyntheticScheme))
    return create_synthetic_table(parse_synthetic_uri(file.uri))->get_column_names();
  const auto read_names = [](const FileReader& reader) {
    return read_parquet_footer(reader).schema->names.get_names();
  };
  if (is_local_uri(file.uri)) {
    // The other results of an inspection are memoized too, so an unchanged copy yields one inventory, even if its disk
    // later returns other bytes. Replication and the readers detect that.
    constexpr size_t kMaxEntryCount = 8;
    static FileMemo<std::vector<std::string>> memo(kMaxEntryCount);
    const FileStatus status = fetch_file_status(file.uri, storage);
    return memo.find_or_compute(file.uri, status, storage, {}, [&](const FileReader& reader) {
      if (!is_content_digest(file.version)) return read_names(reader);
      // The digest may have been memoized before the replica became corrupt.
      return read_names(*create_replica_reader(open_file(file.uri, status, storage),
                                               std::make_shared<ReplicaVerifier>(file.version)));
    });
  }
  const std::unique_ptr<FileReader> reader = open_file(file.uri, {file.version, file.size_bytes}, storage);
  std::vector<std::string> names;
  reader->run_with_version_check([&] { names = read_names(*reader); });
  return names;
}

}  // namespace

const InputFile* find_ordering_file(std::span<const InputFile> files, uint32_t reader_version) {
  if (!reader_rules::kColumnOrder.applies_to(reader_version)) return nullptr;
  const bool accepts_all = reader_rules::kColumnOrderOfAllFiles.applies_to(reader_version);
  const InputFile* local_file = nullptr;
  for (const InputFile& file : files) {
    if (file.csv || file.row_count == 0 || !(accepts_all || file.uri.starts_with(kS3Scheme))) continue;
    if (!is_local_uri(file.uri)) return &file;
    if (local_file == nullptr) local_file = &file;
  }
  return local_file;
}

std::vector<std::string> read_column_order(const InputStorage& storage, std::span<const InputFile> files,
                                           uint32_t reader_version) {
  const InputFile* const file = find_ordering_file(files, reader_version);
  if (file == nullptr) return {};
  std::vector<std::string> names = read_column_names(storage, *file);
  std::erase_if(names, [](const std::string& name) { return name.empty() || !is_valid_utf8(name); });
  return names;
}

}  // namespace exactsplit
