#include "worker/job_store/owner_index.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "common/hash.h"
#include "store/object_format.h"
#include "store/store.h"

namespace exactsplit {

std::string get_owner_prefix(const Owner& owner) {
  constexpr size_t kDigitCount = 32;
  return fmt::format("owners/{},{}/", owner.name,
                     compute_sha256(nlohmann::json(owner.input_prefixes).dump()).substr(0, kDigitCount));
}

void put_owned_object(Store& store, const Owner& owner, const std::string& key) {
  if (!owner.name.empty()) store.put_unconfirmed(get_owner_prefix(owner) + key, encode_object(""));
}

bool is_owned_object(Store& store, const Owner& owner, const std::string& key) {
  return store.contains(get_owner_prefix(owner) + key);
}

std::string OwnedJob::get_key() const { return fmt::format("jobs/{},{}", submission_time_ms, id); }

void put_owned_job(Store& store, const Owner& owner, const OwnedJob& job) {
  put_owned_object(store, owner, job.get_key());
}

std::vector<OwnedJob> list_owned_jobs(Store& store, const Owner& owner) {
  std::vector<OwnedJob> jobs;
  const std::string prefix = get_owner_prefix(owner) + "jobs/";
  for (const StoreEntry& entry : store.list(prefix)) {
    const std::string name = entry.key.substr(prefix.size());
    jobs.push_back({.id = name.substr(name.find(',') + 1)});
    std::from_chars(name.data(), name.data() + name.size(), jobs.back().submission_time_ms);
  }
  return jobs;
}

}  // namespace exactsplit
