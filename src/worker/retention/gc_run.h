#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "store/store.h"

namespace exactsplit {

class JobStore;

enum class GarbageKind {
  kSucceededJobs,
  kManifests,
  kInventories,
  kAuditLog,
  kInterruptedRuns,
  kUnsuccessfulJobs,
  kLeftovers,
  kListings,
  kDuplicates,
  kFooters
};
inline constexpr auto kGarbageKindNames =
    std::to_array<std::string_view>({"succeeded-jobs", "manifests", "inventories", "audit-log", "interrupted-runs",
                                     "unsuccessful-jobs", "leftovers", "listings", "duplicates", "footers"});
// The first kinds are removed only if GcOptions::included_kinds has them.
inline constexpr size_t kOptionalKindCount = 5;

struct GcOptions {
  int64_t cutoff_time_ms = 0;  // Unix time. Only what is older is removed. The safety of a removal does not rest on it.
  std::set<GarbageKind> included_kinds;
  bool is_dry_run = false;
  // Returns the reservation of that many bytes. A run holds at most one.
  std::function<std::shared_ptr<void>(uint64_t)> reserve_memory = [](uint64_t) { return nullptr; };
};

struct GarbageTotals {
  uint64_t count = 0;  // Of jobs, manifests and inventories for their kinds, and else of objects.
  uint64_t size_bytes = 0;
};

struct GcReport {
  std::map<GarbageKind, GarbageTotals> totals;
  std::set<std::string> warnings;  // Why something was kept. Limited in number.
};

// In the order in which a job passes them.
enum class RetentionState {
  kUnfinished,  // Also a job whose state is unknown.
  kRecent,      // It has ended since the cutoff.
  kExpired,     // It has ended before the cutoff, and is kept.
  kRemoved      // It has a tombstone, or would have one without is_dry_run.
};

// What the stages of one garbage collection share. Thread-safe. Methods block and throw as Store does.
class GcRun {
 public:
  GcRun(Store& store, JobStore& job_store, GcOptions options)
      : store(store), job_store(job_store), options(std::move(options)) {}

  [[nodiscard]] bool is_selected(GarbageKind kind) const;
  [[nodiscard]] bool is_old(const StoreEntry& entry) const;

  // A job without a call of set_job_state counts as unfinished.
  [[nodiscard]] RetentionState get_job_state(const std::string& job_id);
  void set_job_state(const std::string& job_id, RetentionState state);

  // Calls `process_entry` concurrently for the objects below `prefix`, and holds only a batch of them.
  void process_entries(const std::string& prefix, const Store::EntryVisitor& process_entry) const;

  // Removes the object, except in a dry run. If it exists, adds its size and `count` to the totals of `kind`.
  void remove_object(const std::string& key, GarbageKind kind, uint64_t count = 1);

  // Returns false, and adds a warning about `subject`, if `read` finds a corrupt, unreadable or newer object.
  bool try_read(const std::string& subject, const std::function<void()>& read);

  void add_totals(GarbageKind kind, GarbageTotals totals);
  void add_warning(std::string message);
  [[nodiscard]] GcReport get_report();

  Store& store;
  JobStore& job_store;
  const GcOptions options;

 private:
  std::mutex mutex_;
  std::map<std::string, RetentionState> job_states_;
  GcReport report_;
};

}  // namespace exactsplit
