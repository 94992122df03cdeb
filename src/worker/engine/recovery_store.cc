#include "worker/engine/recovery_store.h"

#include <set>

#include "common/hash.h"
#include "common/release.h"
#include "worker/job_store/job_store.h"

namespace exactsplit {
namespace {

// Padding makes the order of keys the order of numbers.
std::string append_number(const std::string& prefix, uint64_t number) {
  return fmt::format("{}{:010}", prefix, number);
}

Bytes read_object(Store& store, const std::string& key) {
  std::optional<Bytes> bytes = store.get_without_barrier(key);
  if (!bytes) throw_unavailable("cannot read {}: the object has disappeared from the store", key);
  return std::move(*bytes);
}

}  // namespace

RecoveryStore::RecoveryStore(Store& store, const std::string& job_id)
    : store_(store), prefix_(get_job_prefix(job_id)) {}

PlanPointer RecoveryStore::load_latest_plan() const {
  const std::vector<StoreEntry> entries = store_.list(prefix_ + "plans/");
  return entries.empty() ? nullptr : std::make_shared<const Plan>(read_object(store_, entries.back().key));
}

PlanPointer RecoveryStore::store_plan(const PlanPointer& plan) const {
  const std::string key = append_number(prefix_ + "plans/", plan->get_epoch());
  return store_.put_if_absent(key, plan->get_bytes()) ? plan : std::make_shared<const Plan>(read_object(store_, key));
}

// A decision's meaning depends on the inventory, on the release and on the cluster shape that step layouts use.
std::string RecoveryStore::get_checkpoint_prefix(const Plan& plan) const {
  const wire::Plan& content = plan.get_content();
  const uint64_t shape =
      compute_checksum(content.initial_capacity().SerializeAsString(), content.initial_worker_count());
  return fmt::format("{}steps/{}-{}-{:016x}-", prefix_, content.job().inventory_digest(), get_release(), shape);
}

DecisionLog RecoveryStore::load_checkpoints(const Plan& plan) const {
  DecisionLog decisions;
  while (auto decision = store_.get_without_barrier(append_number(get_checkpoint_prefix(plan), decisions.size()))) {
    decisions.push_back(std::make_shared<const Bytes>(std::move(*decision)));
  }
  return decisions;
}

void RecoveryStore::store_checkpoints(const Plan& plan, const DecisionLog& decisions) const {
  const std::string prefix = get_checkpoint_prefix(plan);
  std::set<std::string> stored_keys;
  for (StoreEntry& entry : store_.list(prefix)) stored_keys.insert(std::move(entry.key));
  for (size_t step_index = 0; step_index < decisions.size(); ++step_index) {
    const std::string key = append_number(prefix, step_index);
    if (!stored_keys.contains(key)) store_.put_if_absent(key, *decisions[step_index]);
  }
}

CrashHistory RecoveryStore::load_crashes() const {
  CrashHistory history;
  RangeSet crashed_rows;
  for (const StoreEntry& entry : store_.list(prefix_ + "crashes/")) {
    wire::RangeSet encoded;
    if (!encoded.ParseFromString(read_object(store_, entry.key))) throw_internal("cannot decode {}", entry.key);
    history.has_crashed_reader = true;
    history.repeated_rows.insert(decode_range_set(encoded).compute_intersection(crashed_rows));
    crashed_rows.insert(decode_range_set(encoded));
  }
  return history;
}

void RecoveryStore::store_crash(Incarnation incarnation, RowRange rows) const {
  store_.put_if_absent(append_number(prefix_ + "crashes/", incarnation),
                       encode_range_set(RangeSet(rows)).SerializeAsString());
}

}  // namespace exactsplit
