#include "worker/job_store/audit_log.h"

#include <set>

#include "common/hash.h"
#include "common/io_task_runner.h"
#include "store/object_format.h"
#include "store/store.h"
#include "store/unreadable_object.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxTextSize = 1024;
constexpr size_t kMaxListedPathCount = 16;

void truncate_strings(nlohmann::json& value) {
  if (value.is_string()) value = value.get_ref<const std::string&>().substr(0, kMaxTextSize);
  if (!value.is_structured()) return;
  for (nlohmann::json& member : value) truncate_strings(member);
}

// One defective object must not hide the others.
nlohmann::json load_entry(Store& store, const std::string& key) {
  std::string message = "the object is absent or no JSON object";
  try {
    const std::optional<Bytes> bytes = read_unless_defective(store, [&] { return store.get_without_barrier(key); });
    nlohmann::json entry = nlohmann::json::parse(bytes.value_or(""), nullptr, /*allow_exceptions=*/false);
    if (entry.is_object()) return entry;
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    message = error.what();
  }
  return {{"event", "unreadable"}, {"error", message}};
}

}  // namespace

void put_audit_entry(Store& store, std::string_view event, const std::string& name, nlohmann::json members) {
  const int64_t time_ms = get_unix_time_ms();
  members.update({{"event", event}, {"name", name}, {"time_ms", time_ms}});
  truncate_strings(members);
  store.put_unconfirmed(fmt::format("{}{:013},{}", kAuditPrefix, time_ms, encode_hex(generate_random_bytes(8))),
                        encode_object(members.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)));
}

void put_submission_entry(Store& store, const JobRecord& record) {
  nlohmann::json members{{"job_id", record.id}, {"kind", record.kind}, {"request_id", record.request_id}};
  if (const nlohmann::json::json_pointer pointer("/input/paths"); record.job_document.contains(pointer)) {
    const nlohmann::json& paths = record.job_document.at(pointer);
    members["path_count"] = paths.size();
    for (size_t index = 0; index < std::min(paths.size(), kMaxListedPathCount); ++index)
      members["paths"].push_back(paths.at(index));
  }
  if (record.parameters.contains("output")) members["output"] = record.parameters.at("output");
  put_audit_entry(store, "submission", record.submitter, std::move(members));
}

nlohmann::json list_audit_entries(Store& store, const std::string& start_id, size_t limit) {
  std::set<std::string> first_keys;
  store.visit_entries_after(kAuditPrefix, kAuditPrefix + start_id, [&](const StoreEntry& entry) {
    first_keys.insert(entry.key);
    if (first_keys.size() > limit) first_keys.erase(std::prev(first_keys.end()));
  });
  const std::vector<std::string> keys(first_keys.begin(), first_keys.end());
  nlohmann::json::array_t entries(keys.size());
  IoTaskRunner().run_parallel(keys.size(), [&](size_t index) {
    entries[index] = load_entry(store, keys[index]);
    entries[index]["id"] = keys[index].substr(kAuditPrefix.size());
  });
  return entries;
}

}  // namespace exactsplit
