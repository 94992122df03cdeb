#include "worker/job_store/job_index.h"

#include <charconv>

#include "store/store.h"

namespace exactsplit {
namespace {

const std::string kIndexPrefix = "active/";
constexpr size_t kChecksumSize = 16;

std::optional<IndexEntry> parse_index_key(const std::string& key) {
  const size_t pool_end = key.find(',');
  if (pool_end == std::string::npos) return std::nullopt;
  const size_t job_begin = key.rfind(',') + 1;
  IndexEntry entry{.key = key,
                   .pool_id = key.substr(kIndexPrefix.size(), pool_end - kIndexPrefix.size()),
                   .job_id = key.substr(job_begin)};
  if (!is_job_id(entry.job_id)) return std::nullopt;
  if (key == get_unversioned_index_key(entry.pool_id, entry.job_id) ||
      key == get_index_key_of_release_0_3_0(entry.pool_id, entry.job_id)) {
    return entry;
  }
  const std::string_view field = std::string_view(key).substr(pool_end + 1, job_begin - pool_end - 2);
  if (field.size() != kChecksumSize ||
      std::from_chars(field.begin(), field.end(), entry.record_checksum.emplace(), 16).ptr != field.end()) {
    return std::nullopt;
  }
  return entry;
}

}  // namespace

std::string get_index_key(const std::string& pool_id, const JobRecord& record) {
  return fmt::format("{}{},{:016x},{}", kIndexPrefix, pool_id, record.checksum, record.id);
}

std::string get_index_key_of_release_0_3_0(const std::string& pool_id, const std::string& job_id) {
  return fmt::format("{}{},2,{}", kIndexPrefix, pool_id, job_id);
}

std::string get_unversioned_index_key(const std::string& pool_id, const std::string& job_id) {
  return fmt::format("{}{},{}", kIndexPrefix, pool_id, job_id);
}

std::vector<IndexEntry> list_index_entries(Store& store, const std::string& pool_id) {
  std::vector<IndexEntry> entries;
  for (const StoreEntry& object : store.probe_prefix(pool_id.empty() ? kIndexPrefix : kIndexPrefix + pool_id + ",")) {
    if (std::optional<IndexEntry> entry = parse_index_key(object.key)) entries.push_back(std::move(*entry));
  }
  return entries;
}

}  // namespace exactsplit
