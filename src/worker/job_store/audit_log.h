#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

// The audit log of docs/users.md: one write-once object for each event. Functions block and throw as Store does.
namespace exactsplit {

class Store;
struct JobRecord;

inline const std::string kAuditPrefix = "audit/";

// Stores `members` with `event`, the token's `name` and this machine's time. The entry is durable after the store's
// next durable put or confirm_puts.
void put_audit_entry(Store& store, std::string_view event, const std::string& name, nlohmann::json members);

// The same for the submission of `record`.
void put_submission_entry(Store& store, const JobRecord& record);

// Returns the oldest `limit` entries whose `id` exceeds `start_id`. An id begins with its entry's time_ms as 13 digits.
nlohmann::json list_audit_entries(Store& store, const std::string& start_id, size_t limit);

}  // namespace exactsplit
