#include "worker/retention/store_space.h"

#include "common/hash.h"
#include "model/job.h"
#include "worker/job_store/job_store.h"
#include "worker/retention/reference_scan.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

const std::string kBallastKey = "ballast";
// The blocks of a temporary worker's lease and probes, an audit entry, the first tombstones, and their directories.
constexpr size_t kBallastSize = size_t{256} << 10;
constexpr size_t kBallastStepSize = size_t{16} << 10;
constexpr std::chrono::seconds kBallastTimeout{5};

bool has_space(Store& store) {
  const std::string key = "checks/space-" + encode_hex(generate_random_bytes(8));
  try {
    store.overwrite(key, generate_random_bytes(kBallastStepSize));
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    return false;
  }
  store.remove(key);
  return true;
}

}  // namespace

bool put_ballast(Store& store) {
  GcRun run(store, /*job_store=*/nullptr, {});
  const auto deadline = std::chrono::steady_clock::now() + kBallastTimeout;
  // The writes that have used a removed ballast's space leave too little for an equal one.
  for (size_t size = kBallastSize; size > 0 && std::chrono::steady_clock::now() < deadline; size -= kBallastStepSize) {
    try {
      // A user's file at that key is kept. Random bytes keep their size on a file system that compresses.
      if (!store.probe_object(kBallastKey) || run.get_own_object_size(kBallastKey).value_or(size) < size)
        store.overwrite(kBallastKey, generate_random_bytes(size));
      return size == kBallastSize;
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) throw;
      log_debug({}, "cannot store key={} with size_bytes={}: {}", kBallastKey, size, error.what());
    }
  }
  return false;
}

GcReport free_space(Store& store, int64_t cutoff_time_ms) {
  GcRun run(store, /*job_store=*/nullptr, {.cutoff_time_ms = cutoff_time_ms});
  std::ignore = run.remove_own_object(kBallastKey);
  remove_footers(run);
  // On S3, reading an outcome takes a write. A job whose outcome has no effect only repeats the work of these plans.
  run.process_entries(kJobPrefix, [&](const StoreEntry& entry) {
    const std::string job_id = extract_job_id(entry.key, kJobPrefix);
    if (is_job_id(job_id) && entry.key.starts_with(get_job_prefix(job_id) + "plans/") && run.is_old(entry) &&
        run.store.probe_object(kOutcomePrefix + job_id))
      run.remove_object(entry.key, GarbageKind::kLeftovers);
  });
  return run.get_report();
}

void write_with_freed_space(Store& store, bool keeps_reserve, const std::function<void()>& write) {
  try {
    return write();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    store.check_readable();
    if (keeps_reserve && (store.get_size(kBallastKey).value_or(0) <= kBallastSize / 2 || has_space(store))) throw;
  }
  free_space(store, get_unix_time_ms());
  try {
    write();
  } catch (const Error&) {
    put_ballast(store);
    throw;
  }
  put_ballast(store);
}

void remove_footers(GcRun& run) {
  const std::string prefix = "footers/";
  run.process_entries(prefix, [&](const StoreEntry& entry) {
    if (is_digest(entry.key.substr(prefix.size())) && run.is_old(entry))
      run.remove_object(entry.key, GarbageKind::kFooters);
  });
}

}  // namespace exactsplit
