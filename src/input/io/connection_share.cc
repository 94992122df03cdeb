#include "input/io/connection_share.h"

#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

#include "common/descriptor_budget.h"
#include "common/reading_scope.h"

namespace exactsplit {
namespace {

constexpr int64_t kMaxHeldPerFreeConnection = 3;

thread_local const std::string* scope_owner = nullptr;

struct PermitTable {
  std::mutex mutex;
  std::condition_variable permit_released;
  int64_t free_count = compute_descriptor_budget().s3_connection_count;  // First permits can make it negative.
  std::map<std::string, int64_t> held_counts;                            // By owner. All are positive.
};

// It is never destroyed, because requests may still run when the process exits.
PermitTable& get_permit_table() {
  static auto* const table = new PermitTable;
  return *table;
}

}  // namespace

std::string get_connection_owner() {
  if (scope_owner != nullptr) return *scope_owner;
  const ReadingScope* const scope = ReadingScope::get_current();
  return scope != nullptr ? scope->get_job_id() : "";
}

ConnectionOwnerScope::ConnectionOwnerScope(const std::string& owner)
    : enclosing_owner_(std::exchange(scope_owner, &owner)) {}

ConnectionOwnerScope::~ConnectionOwnerScope() { scope_owner = enclosing_owner_; }

ConnectionPermit::ConnectionPermit() : owner_(get_connection_owner()) {
  PermitTable& table = get_permit_table();
  std::unique_lock lock(table.mutex);
  table.permit_released.wait(lock, [&] {
    const auto entry = table.held_counts.find(owner_);
    return entry == table.held_counts.end() || entry->second < kMaxHeldPerFreeConnection * (table.free_count - 1);
  });
  ++table.held_counts[owner_];
  --table.free_count;
}

ConnectionPermit::~ConnectionPermit() {
  PermitTable& table = get_permit_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.held_counts.find(owner_);
  if (--entry->second == 0) table.held_counts.erase(entry);
  ++table.free_count;
  table.permit_released.notify_all();
}

}  // namespace exactsplit
