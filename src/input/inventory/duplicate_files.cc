#include "input/inventory/duplicate_files.h"

#include <map>
#include <set>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inventory/content_digest.h"
#include "input/io/file_uri.h"
#include "input/partition_columns.h"
#include "input/synthetic/synthetic_uri.h"

namespace exactsplit {
namespace {

// Files that may have the same content have the same key.
struct Candidate {
  const InputFile* file = nullptr;
  std::string key;
};

std::string create_key(const InputFile& file) {
  std::set<std::pair<std::string, std::string>> partitions;
  for (const PartitionColumn& column : parse_partition_columns(file.uri)) partitions.emplace(column.name, column.text);
  ByteWriter key;
  for (const uint64_t value : {file.size_bytes, file.row_count, file.partial_checksum}) key.write_fixed(value);
  for (const auto& [name, text] : partitions) {
    key.write_string(name);
    key.write_string(text);
  }
  return key.take_bytes();
}

// Leaves the candidates that share their key, sorted by key.
void remove_unique_candidates(std::vector<Candidate>& candidates) {
  std::map<std::string, size_t> counts_by_key;
  for (const Candidate& candidate : candidates) ++counts_by_key[candidate.key];
  std::erase_if(candidates, [&](const Candidate& candidate) { return counts_by_key[candidate.key] == 1; });
  std::ranges::stable_sort(candidates, {}, &Candidate::key);
}

}  // namespace

void check_no_duplicates(const std::vector<InputFile>& files, TaskRunner& task_runner) {
  std::vector<Candidate> candidates;
  for (const InputFile& file : files) {
    if (file.row_count > 0 && !is_local_uri(file.uri) && !file.uri.starts_with(kSyntheticScheme))
      candidates.push_back({&file, create_key(file)});
  }
  remove_unique_candidates(candidates);
  IoTaskRunner().run_parallel(candidates.size(), [&](size_t index) {
    auto& [file, key] = candidates[index];
    key += fmt::format("/{}", compute_sample_checksum(file->uri, {file->version, file->size_bytes}, {}));
  });
  remove_unique_candidates(candidates);
  // Small batches end the hashing at the first duplicate.
  std::map<std::string, const InputFile*> files_by_key;
  for (std::span<Candidate> remaining = candidates; !remaining.empty();) {
    const std::span<Candidate> batch = remaining.first(std::min(remaining.size(), task_runner.get_thread_count()));
    remaining = remaining.subspan(batch.size());
    task_runner.run_parallel(batch.size(), [&](size_t index) {
      auto& [file, key] = batch[index];
      key += compute_content_digest(file->uri, {file->version, file->size_bytes}, {});
    });
    for (const auto& [file, key] : batch) {
      if (const auto [entry, is_new] = files_by_key.emplace(key, file); !is_new) {
        throw_refused(
            "cannot build inventory: {} and {} have the same content, so its rows would count twice; remove one, and "
            "check whether a write ran twice",
            quote_text(entry->second->uri), quote_text(file->uri));
      }
    }
  }
}

std::vector<size_t> select_files_to_hash(const std::vector<InputFile>& files) {
  std::map<std::pair<uint64_t, uint64_t>, size_t> counts;
  const auto get_count = [&](const InputFile& file) -> size_t& {
    return counts[{file.size_bytes, file.partial_checksum}];
  };
  for (const InputFile& file : files) get_count(file) += is_local_uri(file.uri) ? 1 : 0;
  std::vector<size_t> indices;
  for (size_t index = 0; index < files.size(); ++index) {
    const InputFile& file = files[index];
    if (is_local_uri(file.uri) && !is_content_digest(file.version) && get_count(file) > 1) indices.push_back(index);
  }
  return indices;
}

}  // namespace exactsplit
