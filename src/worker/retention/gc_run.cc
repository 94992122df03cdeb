#include "worker/retention/gc_run.h"

#include "common/io_task_runner.h"
#include "store/object_format.h"
#include "store/unreadable_object.h"

namespace exactsplit {

bool GcRun::is_selected(GarbageKind kind) const {
  return static_cast<size_t>(kind) >= kOptionalKindCount || options.included_kinds.contains(kind);
}

bool GcRun::is_old(const StoreEntry& entry) const {
  return entry.modification_time.time_since_epoch() / std::chrono::milliseconds(1) < options.cutoff_time_ms;
}

RetentionState GcRun::get_job_state(const std::string& job_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = job_states_.find(job_id);
  return entry != job_states_.end() ? entry->second : RetentionState::kUnfinished;
}

void GcRun::set_job_state(const std::string& job_id, RetentionState state) {
  const std::scoped_lock lock(mutex_);
  job_states_[job_id] = state;
}

void GcRun::process_entries(const std::string& prefix, const Store::EntryVisitor& process_entry) const {
  constexpr size_t kBatchSize = 1024;
  std::vector<StoreEntry> batch;
  const auto process_batch = [&] {
    IoTaskRunner().run_parallel(batch.size(), [&](size_t index) { process_entry(batch[index]); });
    batch.clear();
  };
  store.visit_entries(prefix, /*is_probe=*/false, [&](const StoreEntry& entry) {
    batch.push_back(entry);
    if (batch.size() == kBatchSize) process_batch();
  });
  process_batch();
}

std::optional<uint64_t> GcRun::get_own_object_size(const std::string& key) {
  std::optional<uint64_t> size_bytes;
  try_read("key=" + key, [&] {
    const std::optional<EncodedObject> object = store.open_encoded_object(key, ReadBarrier::kNone);
    if (!object) return;
    // A power loss can leave an empty file of an object that was not durable.
    if (Bytes prefix(std::min<uint64_t>(object->size, kObjectMagic.size()), '\0'); !prefix.empty()) {
      if (!object->read_range(0, prefix)) return;
      if (prefix != kObjectMagic) throw_internal("it does not begin with {:?}", kObjectMagic);
    }
    size_bytes = object->size;
  });
  return size_bytes;
}

std::optional<uint64_t> GcRun::remove_own_object(const std::string& key) {
  const std::optional<uint64_t> size_bytes = get_own_object_size(key);
  if (size_bytes && !options.is_dry_run) store.remove(key);
  return size_bytes;
}

void GcRun::remove_object(const std::string& key, GarbageKind kind) {
  if (const std::optional<uint64_t> size_bytes = remove_own_object(key)) add_totals(kind, {1, *size_bytes});
}

bool GcRun::try_read(const std::string& subject, const std::function<void()>& read) {
  try {
    read_unless_defective(store, read);
    return true;
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    add_warning(fmt::format("kept {}: {}", subject, error.what()));
    return false;
  }
}

void GcRun::add_totals(GarbageKind kind, GarbageTotals totals) {
  const std::scoped_lock lock(mutex_);
  report_.totals[kind].count += totals.count;
  report_.totals[kind].size_bytes += totals.size_bytes;
}

void GcRun::add_warning(std::string message) {
  constexpr size_t kMaxWarningCount = 100;
  const std::scoped_lock lock(mutex_);
  if (report_.warnings.size() < kMaxWarningCount) report_.warnings.insert(std::move(message));
}

GcReport GcRun::get_report() {
  const std::scoped_lock lock(mutex_);
  return report_;
}

}  // namespace exactsplit
