#include "worker/engine/recovery_store.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "protocol/core/history_checksum.h"
#include "store/object_format.h"
#include "store/unreadable_object.h"
#include "worker/job_store/job_store.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxKeysPerEpoch = 128;

// Padding makes the order of keys the order of numbers.
std::string append_number(const std::string& prefix, uint64_t number) {
  return fmt::format("{}{:010}", prefix, number);
}

// Identifies the step that follows the first `count` decisions, which determine its guess, features, nodes and tiles.
std::string identify_step(size_t count, uint64_t history_checksum) {
  return fmt::format("{:010}-{:016x}-", count, history_checksum);
}

std::string identify_next_step(const DecisionLog& decisions) {
  return identify_step(decisions.size(), decisions.get_checksum());
}

// A decision's name has the checksums before and after it, so the decisions of all histories form a tree.
std::string format_decision_name(size_t step_index, uint64_t previous_checksum, uint64_t checksum) {
  return fmt::format("{}{:016x}", identify_step(step_index, previous_checksum), checksum);
}

// A later checkpoint of a step has a greater name. Saved sums may be discarded, so their epoch precedes their size.
std::string format_tile_checkpoint_name(const wire::TileCheckpoint& checkpoint, uint64_t epoch) {
  const std::string name = append_number("", decode_range_set(checkpoint.finished_tiles()).size());
  if (checkpoint.saved_sums().empty()) return checkpoint.is_stalled() ? name + "-" + append_number("", 0) : name;
  uint64_t row_count = 0;
  for (const wire::SavedSum& sum : checkpoint.saved_sums()) row_count += decode_range_set(sum.rows()).size();
  return fmt::format("{}-{:010}-{:020}", name, epoch, row_count);
}

// Returns the keys of the longest path from the root of that tree. `entries` are in key order, and so in step order.
std::vector<std::string> find_longest_history(const std::vector<StoreEntry>& entries, size_t prefix_size) {
  constexpr size_t kChecksumDigitCount = 16;
  const std::string first_step = identify_step(0, 0);
  const auto get_step = [&](const std::string& key) { return key.substr(prefix_size, first_step.size()); };
  // By reachable step: the number of earlier decisions, and the key of the last one.
  std::map<std::string, std::pair<size_t, std::string>> steps{{first_step, {}}};
  std::string last_key;
  for (const StoreEntry& entry : entries) {
    if (entry.key.size() != prefix_size + first_step.size() + kChecksumDigitCount) continue;
    const auto step = steps.find(get_step(entry.key));
    if (step == steps.end()) continue;
    last_key = entry.key;
    const size_t count = step->second.first + 1;
    steps[fmt::format("{:010}-{}-", count, last_key.substr(last_key.size() - kChecksumDigitCount))] = {count, last_key};
  }
  std::vector<std::string> keys;
  for (std::string key = last_key; !key.empty(); key = steps.at(get_step(key)).second) keys.push_back(key);
  std::ranges::reverse(keys);
  return keys;
}

}  // namespace

std::optional<Bytes> read_intact_object(Store& store, const std::string& key) {
  try {
    return read_unless_defective(store, [&] { return store.get_without_barrier(key); });
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kInternal) throw;
    log_debug({}, "object skipped: {}", error.what());
    return std::nullopt;
  }
}

RecoveryStore::RecoveryStore(Store& store, const std::string& job_id, uint64_t record_checksum)
    : store_(store), job_id_(job_id), prefix_(get_job_prefix(job_id)), record_checksum_(record_checksum) {}

PlanPointer RecoveryStore::read_plan(const std::string& key) const {
  std::optional<Bytes> bytes = read_intact_object(store_, key);
  if (!bytes) return nullptr;
  PlanPointer plan;
  try {
    plan = std::make_shared<const Plan>(std::move(*bytes));
  } catch (const Error& error) {
    log_debug(job_id_, "plan with key={} skipped: {}", key, error.what());
    return nullptr;
  }
  // A plan of release 0.2.0 has record_checksum=0, and may be that of a lost job. Its job is planned again from its
  // pin.
  return plan->get_content().job().record_checksum() == record_checksum_ ? plan : nullptr;
}

PlanPointer RecoveryStore::load_latest_plan() const {
  for (const StoreEntry& entry : store_.probe_prefix(prefix_ + "plans/") | std::views::reverse) {
    if (PlanPointer plan = read_plan(entry.key)) return plan;
  }
  return nullptr;
}

PlanPointer RecoveryStore::try_load_plan(uint64_t epoch) const {
  try {
    return read_plan(append_number(prefix_ + "plans/", epoch));
  } catch (const Error& error) {
    log_debug(job_id_, "cannot read the plan of epoch={}: {}", epoch, error.what());
    return nullptr;
  }
}

PlanPointer RecoveryStore::store_plan(const PlanPointer& plan, bool needs_barrier) const {
  const auto put_object = needs_barrier ? &Store::put_if_absent : &Store::put_without_barrier;
  // If a skipped plan has the epoch's key, all proposers continue with the same next key.
  std::string key = append_number(prefix_ + "plans/", plan->get_epoch());
  for (size_t key_count = 0; key_count < kMaxKeysPerEpoch; ++key_count, key += '_') {
    if ((store_.*put_object)(key, plan->get_bytes())) return plan;
    if (PlanPointer stored_plan = read_plan(key)) return stored_plan;
  }
  throw_internal("cannot store the plan of epoch={}: {} keys hold unusable plans", plan->get_epoch(), kMaxKeysPerEpoch);
}

PlanPointer RecoveryStore::store_uncontended_plan(const PlanPointer& plan) const {
  const std::string key = append_number(prefix_ + "plans/", plan->get_epoch());
  return store_.put_unconfirmed(key, encode_object(plan->get_bytes())) ? plan : store_plan(plan);
}

void RecoveryStore::probe_plan_write() const {
  const std::string key = append_number(prefix_ + "plans/", 0);
  store_.put_without_barrier(key, "");
  try {
    store_.remove(key);
  } catch (const Error& error) {
    log_debug({}, "cannot remove the probe {}, which readers skip: {}", key, error.what());
  }
}

std::string RecoveryStore::get_checkpoint_prefix(const Plan& plan) const {
  return fmt::format("{}steps/{}-", prefix_, format_lineage(plan));
}

DecisionLog RecoveryStore::load_checkpoints(const Plan& plan, const std::function<void(uint64_t)>& check_size) const {
  DecisionLog decisions;
  uint64_t size_bytes = 0;
  const std::string prefix = get_checkpoint_prefix(plan);
  for (const std::string& key : find_longest_history(store_.probe_prefix(prefix), prefix.size())) {
    std::optional<Bytes> decision = read_intact_object(store_, key);
    if (!decision) break;
    const uint64_t checksum = extend_history_checksum(decisions.get_checksum(), *decision);
    if (key != prefix + format_decision_name(decisions.size(), decisions.get_checksum(), checksum)) break;
    size_bytes += decision->size();
    check_size(size_bytes);
    decisions.append_decision(std::move(*decision));
  }
  return decisions;
}

std::string RecoveryStore::get_tile_prefix(const Plan& plan) const {
  return fmt::format("{}steps/tiles-{}-", prefix_, format_lineage(plan));
}

wire::TileCheckpoint RecoveryStore::load_tile_checkpoint(const Plan& plan, const DecisionLog& decisions) const {
  const std::string prefix = get_tile_prefix(plan) + identify_next_step(decisions);
  for (const StoreEntry& entry : store_.probe_prefix(prefix) | std::views::reverse) {
    wire::TileCheckpoint checkpoint;
    const std::optional<Bytes> bytes = read_intact_object(store_, entry.key);
    if (bytes && checkpoint.ParseFromString(*bytes) && checkpoint.key() == entry.key) return checkpoint;
  }
  return {};
}

void RecoveryStore::store_checkpoints(const Plan& plan, const StoreCheckpoints& checkpoints) const {
  const DecisionLog& decisions = checkpoints.decisions;
  std::set<std::string> stored_keys;
  for (StoreEntry& entry : store_.probe_prefix(prefix_ + "steps/")) stored_keys.insert(std::move(entry.key));
  const std::string prefix = get_checkpoint_prefix(plan);
  for (size_t step_index = 0; step_index < decisions.size(); ++step_index) {
    const std::string key = prefix + format_decision_name(step_index, decisions.get_checksum(step_index),
                                                          decisions.get_checksum(step_index + 1));
    if (!stored_keys.contains(key)) store_.put_if_absent(key, decisions.get_decision(step_index));
  }
  if (!checkpoints.tiles) return;
  const std::string step_prefix = get_tile_prefix(plan) + identify_next_step(decisions);
  const std::string key = step_prefix + format_tile_checkpoint_name(*checkpoints.tiles, plan.get_epoch());
  checkpoints.tiles->set_key(key);
  store_.put_without_barrier(key, checkpoints.tiles->SerializeAsString());
  // A former root may still write, so later keys stay.
  const auto end = stored_keys.lower_bound(key);
  for (auto earlier = stored_keys.lower_bound(get_tile_prefix(plan)); earlier != end; ++earlier) {
    if (std::next(earlier) != end || !earlier->starts_with(step_prefix)) store_.remove(*earlier);
  }
}

std::string RecoveryStore::get_crash_suffix() const { return fmt::format("-{:016x}", record_checksum_); }

std::vector<wire::CrashRecord> RecoveryStore::load_crashes() const {
  std::vector<wire::CrashRecord> crashes;
  for (const StoreEntry& entry : store_.probe_prefix(prefix_ + "crashes/")) {
    if (!entry.key.ends_with(get_crash_suffix()) || entry.key == get_version_marker_key(job_id_, record_checksum_))
      continue;
    wire::CrashRecord crash;
    const std::optional<Bytes> bytes = read_intact_object(store_, entry.key);
    // The version marker of another release is empty.
    if (bytes && !bytes->empty() && crash.ParseFromString(*bytes)) crashes.push_back(std::move(crash));
  }
  return crashes;
}

void RecoveryStore::store_crash(const WorkerIdentity& worker, int64_t start_time_ms, RowRange rows,
                                std::string_view uri, std::string_view file_version) const {
  wire::CrashRecord crash;
  if (rows.size() != 0) *crash.add_rows() = encode_range(rows);
  crash.set_uri(std::string(uri));
  crash.set_file_version(std::string(file_version));
  crash.set_api_address(worker.api_address);
  crash.set_start_time_ms(start_time_ms);
  crash.set_crash_time_ms(get_unix_time_ms());
  store_.put_if_absent(append_number(prefix_ + "crashes/", worker.incarnation) + get_crash_suffix(),
                       crash.SerializeAsString());
}

}  // namespace exactsplit
