#pragma once

#include <optional>
#include <string>
#include <vector>

#include "worker/job_store/job_record.h"

namespace exactsplit {

class Store;

// An object under "active/", whose content is a copy of an unfinished job's record.
struct IndexEntry {
  std::string key;
  std::string pool_id;
  std::string job_id;
  std::optional<uint64_t> record_checksum;  // Absent in the keys of release 0.4.1 and earlier.
};

// Returns the key "active/POOL_ID,RECORD_CHECKSUM,JOB_ID". Release 0.4.1 and earlier skip such a key, so they do not
// resume a job whose objects they would refuse.
std::string get_index_key(const std::string& pool_id, const JobRecord& record);

// Return the keys that release 0.3.0, and the other releases up to 0.4.1, wrote.
std::string get_index_key_of_release_0_3_0(const std::string& pool_id, const std::string& job_id);
std::string get_unversioned_index_key(const std::string& pool_id, const std::string& job_id);

// Returns the entries of `pool_id`, or of all pools if it is empty. Has the guarantees of Store::probe_prefix.
std::vector<IndexEntry> list_index_entries(Store& store, const std::string& pool_id);

}  // namespace exactsplit
