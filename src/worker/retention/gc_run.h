#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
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
  kFooters
};
inline constexpr auto kGarbageKindNames =
    std::to_array<std::string_view>({"succeeded-jobs", "manifests", "inventories", "audit-log", "interrupted-runs",
                                     "unsuccessful-jobs", "leftovers", "listings", "footers"});
// The first kinds are removed only if GcOptions::included_kinds has them.
inline constexpr size_t kOptionalKindCount = 5;

struct GcOptions {
  // Unix time. An object is removed only if both its modification time and the time that it names, if any, are earlier.
  int64_t cutoff_time_ms = 0;
  std::set<GarbageKind> included_kinds;
  bool is_dry_run = false;
  // Returns the reservation of that many bytes. A run holds at most one.
  std::function<std::shared_ptr<void>(uint64_t)> reserve_memory = [](uint64_t) { return nullptr; };
  // Called, possibly concurrently, with the id of each succeeded job before it is removed. Not called in a dry run.
  std::function<void(const std::string&)> prepare_removal = [](const std::string&) {};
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
  // `job_store` may be null for the functions of store_space.h.
  GcRun(Store& store, JobStore* job_store, GcOptions options, GcReport earlier_report = {})
      : store(store), job_store(job_store), options(std::move(options)), report_(std::move(earlier_report)) {}

  [[nodiscard]] bool is_selected(GarbageKind kind) const;
  [[nodiscard]] bool is_old(const StoreEntry& entry) const;

  // A job without a call of set_job_state counts as unfinished.
  [[nodiscard]] RetentionState get_job_state(const std::string& job_id);
  void set_job_state(const std::string& job_id, RetentionState state);

  // Calls `process_entry` concurrently for the objects below `prefix`, and holds only a batch of them.
  void process_entries(const std::string& prefix, const Store::EntryVisitor& process_entry) const;

  // Returns nothing if the object is absent. Also does so, with a warning, if it is neither empty nor begins with the
  // header of the store's objects. Callers check the form of `key`.
  [[nodiscard]] std::optional<uint64_t> get_own_object_size(const std::string& key);

  // The same, and removes such an object, except in a dry run.
  [[nodiscard]] std::optional<uint64_t> remove_own_object(const std::string& key);

  // The same, and adds the object to the totals of `kind`.
  void remove_object(const std::string& key, GarbageKind kind);

  // Returns false, and adds a warning about `subject`, if `read` finds a corrupt, unreadable or newer object.
  bool try_read(const std::string& subject, const std::function<void()>& read);

  void add_totals(GarbageKind kind, GarbageTotals totals);
  void add_warning(std::string message);
  [[nodiscard]] GcReport get_report();

  Store& store;
  JobStore* const job_store;
  const GcOptions options;

 private:
  std::mutex mutex_;
  std::map<std::string, RetentionState> job_states_;
  GcReport report_;
};

}  // namespace exactsplit
