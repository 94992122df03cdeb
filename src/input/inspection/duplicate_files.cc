#include "input/inspection/duplicate_files.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inventory/content_digest.h"
#include "input/inventory/partition_columns.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/paths/synthetic_uri.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

// Files that may have the same content have the same key.
struct Candidate {
  const InputFile* file = nullptr;
  std::string key;
};

// The names and values of a file's partition columns.
using Partitions = std::set<std::pair<std::string, Bytes>>;

// Reads partition values as a job on `files` does, or before reader version 4 as they are spelled.
class PartitionParser {
 public:
  PartitionParser(const std::vector<InputFile>& files, uint32_t reader_version)
      : values_(create_inventory(files,
                                 reader_rules::kDuplicateSpellings.applies_to(reader_version) ? reader_version : 1)) {}

  [[nodiscard]] Partitions parse_partitions(const InputFile& file) const {
    Partitions partitions;
    for (const std::string_view name : split_path(get_directory(file.uri))) {
      const std::string directory = fmt::format("{}/", name);
      for (const PartitionColumn& column : parse_partition_columns(directory))
        partitions.emplace(column.name, values_.encode_texts(directory));
    }
    return partitions;
  }

 private:
  static Inventory create_inventory(const std::vector<InputFile>& files, uint32_t reader_version) {
    Inventory inventory{.reader_version = reader_version};
    for (const InputFile& file : files) {
      // Only directories have values.
      const std::string_view directory = get_directory(file.uri);
      if (inventory.files.empty() || inventory.files.back().uri != directory)
        inventory.files.push_back({.uri = std::string(directory)});
    }
    return inventory;
  }

  PartitionValues values_;
};

bool has_shared_rows(const InputFile& file) {
  return file.row_count > 0 && !is_local_uri(file.uri) && !file.uri.starts_with(kSyntheticScheme);
}

FileStatus get_pinned_status(const InputFile& file) { return {file.version, file.size_bytes}; }

[[noreturn]] void throw_duplicate(const InputFile& first, const InputFile& second) {
  throw_refused(
      "cannot build inventory: {} and {} have the same content, so its rows would count twice; remove one, and "
      "check whether a write ran twice",
      quote_text(first.uri), quote_text(second.uri));
}

// By size and sample checksum.
using FilesBySample = std::multimap<std::pair<uint64_t, uint64_t>, const InputFile*>;

// Returns the shared files that have the size and the row count of a local:// file.
FilesBySample sample_shared_files(const InputStorage& storage, const std::vector<InputFile>& files) {
  std::set<std::pair<uint64_t, uint64_t>> local_sizes;
  for (const InputFile& file : files) {
    if (is_local_uri(file.uri)) local_sizes.emplace(file.size_bytes, file.row_count);
  }
  std::vector<const InputFile*> shared_files;
  for (const InputFile& file : files) {
    if (has_shared_rows(file) && local_sizes.contains({file.size_bytes, file.row_count})) shared_files.push_back(&file);
  }
  std::vector<uint64_t> checksums(shared_files.size());
  IoTaskRunner().run_parallel(shared_files.size(), [&](size_t index) {
    checksums[index] =
        compute_sample_checksum(shared_files[index]->uri, get_pinned_status(*shared_files[index]), storage);
  });
  FilesBySample files_by_sample;
  for (size_t index = 0; index < shared_files.size(); ++index)
    files_by_sample.emplace(std::pair(shared_files[index]->size_bytes, checksums[index]), shared_files[index]);
  return files_by_sample;
}

// A local:// URI lacks the directories of --data-directory, so a column that only one file has is no difference.
bool have_different_value(const Partitions& first, const Partitions& second) {
  return std::ranges::any_of(first, [&](const auto& partition) {
    return !second.contains(partition) &&
           std::ranges::count(second, partition.first, &Partitions::value_type::first) > 0;
  });
}

void check_no_shared_copies(const InputStorage& storage, const std::vector<InputFile>& files,
                            const PartitionParser& parser, TaskRunner& task_runner) {
  const FilesBySample shared_files = sample_shared_files(storage, files);
  if (shared_files.empty()) return;
  task_runner.run_parallel(files.size(), [&](size_t index) {
    const InputFile& file = files[index];
    if (!is_local_uri(file.uri)) return;
    const auto [begin, end] = shared_files.equal_range({file.size_bytes, file.partial_checksum});
    for (const auto& [sample, shared_file] : std::ranges::subrange(begin, end)) {
      if (!have_different_value(parser.parse_partitions(file), parser.parse_partitions(*shared_file)) &&
          compute_content_digest(shared_file->uri, get_pinned_status(*shared_file), storage) == file.version) {
        throw_duplicate(*shared_file, file);
      }
    }
  });
}

// A compressed copy has another size and other bytes than its original.
void check_no_equal_texts(const std::vector<InputFile>& files, uint32_t reader_version) {
  std::vector<const InputFile*> text_files;
  for (const InputFile& file : files) {
    if (has_text_checksum(file, reader_version)) text_files.push_back(&file);
  }
  const auto get_key = [](const InputFile* file) { return std::pair(file->partial_checksum, file->row_count); };
  std::ranges::stable_sort(text_files, {}, get_key);
  if (std::ranges::adjacent_find(text_files, {}, get_key) == text_files.end()) return;
  const PartitionParser parser(files, reader_version);
  std::array<std::map<Partitions, const InputFile*>, 2> earlier_files;  // With this text: shared, and local://.
  for (size_t index = 0; index < text_files.size(); ++index) {
    const InputFile& file = *text_files[index];
    if (index > 0 && get_key(text_files[index - 1]) != get_key(&file)) earlier_files = {};
    const size_t scheme_index = is_local_uri(file.uri) ? 1 : 0;
    const auto& [partitions, first_file] =
        *earlier_files[scheme_index].emplace(parser.parse_partitions(file), &file).first;
    // Replicas have one URI.
    if (first_file->uri != file.uri) throw_duplicate(*first_file, file);
    for (const auto& [other_partitions, other_file] : earlier_files[1 - scheme_index]) {
      if (!have_different_value(partitions, other_partitions)) throw_duplicate(*other_file, file);
    }
  }
}

std::string create_key(const InputFile& file, const Partitions& partitions) {
  ByteWriter key;
  for (const uint64_t value : {file.size_bytes, file.row_count, file.partial_checksum}) key.write_fixed(value);
  for (const auto& [name, text] : partitions) {
    key.write_string(name);
    key.write_string(text);
  }
  return key.take_bytes();
}

// Returns, in their order, the files with shared rows that have the size, row count and checksum of another one.
std::vector<const InputFile*> list_similar_files(const std::vector<InputFile>& files) {
  using Key = std::array<uint64_t, 3>;
  const auto get_key = [](const InputFile& file) {
    return Key{file.partial_checksum, file.size_bytes, file.row_count};
  };
  std::vector<Key> keys;
  keys.reserve(files.size());
  for (const InputFile& file : files) {
    if (has_shared_rows(file)) keys.push_back(get_key(file));
  }
  std::ranges::sort(keys);
  std::vector<const InputFile*> similar_files;
  if (std::ranges::adjacent_find(keys) == keys.end()) return similar_files;
  for (const InputFile& file : files) {
    if (has_shared_rows(file) && std::ranges::equal_range(keys, get_key(file)).size() > 1)
      similar_files.push_back(&file);
  }
  return similar_files;
}

// Leaves the candidates that share their key, sorted by key.
void remove_unique_candidates(std::vector<Candidate>& candidates) {
  std::map<std::string, size_t> counts_by_key;
  for (const Candidate& candidate : candidates) ++counts_by_key[candidate.key];
  std::erase_if(candidates, [&](const Candidate& candidate) { return counts_by_key[candidate.key] == 1; });
  std::ranges::stable_sort(candidates, {}, &Candidate::key);
}

}  // namespace

bool has_text_checksum(const InputFile& file, uint32_t reader_version) {
  return reader_rules::kDuplicateCsvTexts.applies_to(reader_version) && file.csv && file.row_count > 0;
}

void check_no_duplicates(const InputStorage& storage, const std::vector<InputFile>& files, uint32_t reader_version,
                         TaskRunner& task_runner) {
  if (!reader_rules::kDuplicateFiles.applies_to(reader_version)) return;
  check_no_equal_texts(files, reader_version);
  const std::vector<const InputFile*> similar_files = list_similar_files(files);
  if (similar_files.empty() && std::ranges::none_of(files, is_local_uri, &InputFile::uri)) return;
  const PartitionParser parser(files, reader_version);
  if (reader_rules::kDuplicateSpellings.applies_to(reader_version))
    check_no_shared_copies(storage, files, parser, task_runner);
  std::vector<Candidate> candidates;
  candidates.reserve(similar_files.size());
  for (const InputFile* file : similar_files)
    candidates.push_back({file, create_key(*file, parser.parse_partitions(*file))});
  remove_unique_candidates(candidates);
  IoTaskRunner().run_parallel(candidates.size(), [&](size_t index) {
    auto& [file, key] = candidates[index];
    key += fmt::format("/{}", compute_sample_checksum(file->uri, get_pinned_status(*file), storage));
  });
  remove_unique_candidates(candidates);
  // Small batches end the hashing at the first duplicate.
  std::map<std::string, const InputFile*> files_by_key;
  for (std::span<Candidate> remaining = candidates; !remaining.empty();) {
    const std::span<Candidate> batch = remaining.first(std::min(remaining.size(), task_runner.get_thread_count()));
    remaining = remaining.subspan(batch.size());
    task_runner.run_parallel(batch.size(), [&](size_t index) {
      auto& [file, key] = batch[index];
      key += compute_content_digest(file->uri, get_pinned_status(*file), storage);
    });
    for (const auto& [file, key] : batch) {
      if (const auto [entry, is_new] = files_by_key.emplace(key, file); !is_new) throw_duplicate(*entry->second, *file);
    }
  }
}

std::vector<size_t> select_files_to_hash(const InputStorage& storage, const std::vector<InputFile>& files,
                                         uint32_t reader_version) {
  std::map<std::pair<uint64_t, uint64_t>, size_t> counts;
  const auto get_count = [&](const InputFile& file) -> size_t& {
    return counts[{file.size_bytes, file.partial_checksum}];
  };
  for (const InputFile& file : files) get_count(file) += is_local_uri(file.uri) ? 1 : 0;
  if (reader_rules::kDuplicateSpellings.applies_to(reader_version)) {
    for (const auto& [sample, file] : sample_shared_files(storage, files)) ++counts[sample];
  }
  std::vector<size_t> indices;
  for (size_t index = 0; index < files.size(); ++index) {
    const InputFile& file = files[index];
    if (is_local_uri(file.uri) && !is_content_digest(file.version) && get_count(file) > 1) indices.push_back(index);
  }
  return indices;
}

}  // namespace exactsplit
