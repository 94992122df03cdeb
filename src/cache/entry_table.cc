#include "cache/entry_table.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <unordered_set>
#include <utility>

namespace exactsplit {
namespace {

// A lower entry limit would free little memory, and make jobs read their input repeatedly.
constexpr uint64_t kMinEntryLimitBytes = uint64_t{16} << 20;
constexpr uint64_t kDisplacementCapacityDivisor = 64;
// Results within this fraction of the capacity displace buffers, and are not displaced by them.
constexpr uint64_t kResultCapacityDivisor = 3;

uint64_t compute_result_excess(uint64_t result_bytes, uint64_t capacity_bytes) {
  return result_bytes - std::min(result_bytes, capacity_bytes / kResultCapacityDivisor);
}

// Holds a value, and adds its size to a counter while it exists.
class Charge {
 public:
  Charge(std::atomic<uint64_t>& counter, uint64_t size_bytes, std::shared_ptr<void> value)
      : counter_(counter), size_bytes_(size_bytes), value_(std::move(value)) {
    counter_ += size_bytes_;
  }
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge() {
    value_.reset();
    counter_ -= size_bytes_;
  }

 private:
  std::atomic<uint64_t>& counter_;
  uint64_t size_bytes_;
  std::shared_ptr<void> value_;
};

}  // namespace

// Collects unreferenced entries until their sizes sum to `required_bytes`.
class EntryTable::VictimSelection {
 public:
  explicit VictimSelection(uint64_t required_bytes) : required_bytes_(required_bytes) {}

  // Selects from `entries`, in order, until `max_bytes` is reached. Returns the bytes that it selected.
  uint64_t select_entries(const std::list<Entry>& entries, uint64_t max_bytes) {
    const uint64_t initial_bytes = selected_bytes_;
    for (const Entry& entry : entries) {
      if (is_complete() || selected_bytes_ - initial_bytes >= max_bytes) break;
      if (entry.value.use_count() == 1 && victims_.insert(&entry).second) selected_bytes_ += entry.size_bytes;
    }
    return selected_bytes_ - initial_bytes;
  }

  uint64_t select_entries(const Owner& owner, uint64_t max_bytes) {
    const uint64_t size_bytes = select_entries(owner.low_priority_entries, max_bytes);
    return size_bytes + select_entries(owner.high_priority_entries, max_bytes - std::min(max_bytes, size_bytes));
  }

  [[nodiscard]] bool is_complete() const { return selected_bytes_ >= required_bytes_; }
  [[nodiscard]] std::vector<const Entry*> get_victims() const { return {victims_.begin(), victims_.end()}; }

 private:
  uint64_t required_bytes_;
  uint64_t selected_bytes_ = 0;
  std::unordered_set<const Entry*> victims_;
};

void EntryTable::start_job(uint64_t job_number) {
  const std::lock_guard lock(mutex_);
  owners_by_job_number_.emplace(job_number, running_owners_.emplace(running_owners_.end()));
}

void EntryTable::finish_job(uint64_t job_number) {
  const std::lock_guard lock(mutex_);
  const OwnerIterator owner = owners_by_job_number_.at(job_number);
  owner->is_finished = true;
  owner->last_concurrent_job_number = owners_by_job_number_.rbegin()->first;
  owners_by_job_number_.erase(job_number);
  finished_owners_.splice(finished_owners_.end(), running_owners_, owner);
  reduce_owner_size(owner, 0);
}

std::shared_ptr<void> EntryTable::find_entry(uint64_t job_number, const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto found = hashed_entries_.find(key);
  if (found == hashed_entries_.end()) return nullptr;
  Entry& entry = *found->second;
  if (entry.priority == EntryPriority::kResult) {
    std::list<Entry>& entries = entry.owner->get_entries(entry.priority);
    entries.splice(entries.end(), entries, found->second);
  } else if (entry.owner->is_finished) {
    const OwnerIterator owner = owners_by_job_number_.at(job_number);
    std::list<Entry>& entries = owner->get_entries(entry.priority);
    entries.splice(entries.begin(), entry.owner->get_entries(entry.priority), found->second);
    owner->size_bytes += entry.size_bytes;
    reduce_owner_size(std::exchange(entry.owner, owner), entry.size_bytes);
  }
  return entry.value;
}

std::shared_ptr<void> EntryTable::insert_entry(const SpaceRequest& request, const std::string& key,
                                               std::shared_ptr<void> value) {
  const std::lock_guard lock(mutex_);
  if (const auto found = hashed_entries_.find(key); found != hashed_entries_.end()) return found->second->value;
  if (!make_room(request, /*is_entry=*/true)) return nullptr;
  const auto charge = std::make_shared<Charge>(entry_bytes_, request.size_bytes, value);
  const bool is_result = request.priority == EntryPriority::kResult;
  const auto owner = is_result ? result_owners_.begin() : owners_by_job_number_.at(request.job_number);
  std::list<Entry>& entries = owner->get_entries(request.priority);
  const auto entry =
      entries.insert(is_result ? entries.end() : entries.begin(),
                     {key, std::shared_ptr<void>(charge, value.get()), request.size_bytes, request.priority, owner});
  if (request.is_spillable) entry->spillable_value = std::move(value);
  owner->size_bytes += request.size_bytes;
  entries_by_key_.emplace(entry->key, entry);
  hashed_entries_.emplace(entry->key, entry);
  return entry->value;
}

std::shared_ptr<void> EntryTable::reserve_space(const SpaceRequest& request) {
  const std::lock_guard lock(mutex_);
  return make_room(request) ? std::make_shared<Charge>(reserved_bytes_, request.size_bytes, nullptr) : nullptr;
}

void EntryTable::resize_reservation(uint64_t job_number, uint64_t previous_bytes, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (size_bytes > previous_bytes) {
    make_room({.job_number = job_number,
               .size_bytes = size_bytes - previous_bytes,
               .priority = EntryPriority::kHigh,
               .is_mandatory = true});
  }
  reserved_bytes_ += size_bytes;
  reserved_bytes_ -= previous_bytes;
}

std::vector<EvictedEntry> EntryTable::take_evicted_entries(uint64_t job_number) {
  const std::lock_guard lock(mutex_);
  return std::exchange(owners_by_job_number_.at(job_number)->evicted_entries, {});
}

bool EntryTable::can_make_room(const SpaceRequest& request) const {
  const std::lock_guard lock(mutex_);
  return select_victims(request, /*is_entry=*/true).has_value();
}

void EntryTable::erase_entry(const std::string& key) {
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) remove_entry(found);
}

void EntryTable::erase_entries_with_prefix(const std::string& prefix) {
  const std::lock_guard lock(mutex_);
  auto position = entries_by_key_.lower_bound(prefix);
  while (position != entries_by_key_.end() && position->first.starts_with(prefix)) position = remove_entry(position);
}

void EntryTable::lower_entry_limit(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t entry_bytes = entry_bytes_;
  max_entry_bytes_ =
      std::max({entry_bytes - std::min(entry_bytes, size_bytes), capacity_bytes_ / 8, kMinEntryLimitBytes});
  VictimSelection selection(entry_bytes - std::min(entry_bytes, max_entry_bytes_));
  const Owner& results = result_owners_.front();
  selection.select_entries(results, compute_result_excess(results.size_bytes, max_entry_bytes_));
  for (const Owner& owner : finished_owners_) selection.select_entries(owner, owner.size_bytes);
  for (const Owner* owner : sort_running_owners())
    selection.select_entries(owner->low_priority_entries, owner->size_bytes);
  selection.select_entries(results, results.size_bytes);
  for (const Entry* victim : selection.get_victims()) {
    remove_entry(entries_by_key_.find(victim->key));
    ++eviction_count_;
  }
}

void EntryTable::raise_entry_limit(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  max_entry_bytes_ += std::min(size_bytes, UINT64_MAX - max_entry_bytes_);
}

std::vector<const EntryTable::Owner*> EntryTable::sort_running_owners() const {
  std::vector<const Owner*> owners;
  for (const Owner& owner : running_owners_) owners.push_back(&owner);
  std::ranges::sort(owners, std::greater{}, &Owner::size_bytes);
  return owners;
}

std::optional<std::vector<const EntryTable::Entry*>> EntryTable::select_victims(const SpaceRequest& request,
                                                                                bool is_entry) const {
  uint64_t capacity_bytes = capacity_bytes_;
  const uint64_t reserved_bytes = std::min(reserved_bytes_.load(), capacity_bytes);
  const bool is_limited = is_entry && max_entry_bytes_ < capacity_bytes - reserved_bytes;
  if (is_limited) capacity_bytes = max_entry_bytes_ + reserved_bytes;
  if (request.size_bytes > capacity_bytes) return std::nullopt;
  VictimSelection selection(std::max(get_used_bytes() + request.size_bytes, capacity_bytes) - capacity_bytes);
  if (selection.is_complete()) return selection.get_victims();

  const Owner& results = result_owners_.front();
  const bool is_result = request.priority == EntryPriority::kResult;
  const uint64_t excess_result_bytes =
      compute_result_excess(results.size_bytes + (is_result ? request.size_bytes : 0), capacity_bytes);
  const bool has_excess_results = selection.select_entries(results, excess_result_bytes) < excess_result_bytes;
  if (is_result && has_excess_results && !selection.is_complete()) return std::nullopt;

  select_from_finished_jobs(selection, capacity_bytes / 4);
  if (!request.evicts_running_jobs && !selection.is_complete()) return std::nullopt;

  const std::vector<const Owner*> owners = sort_running_owners();
  const uint64_t requester_bytes = owners_by_job_number_.at(request.job_number)->size_bytes + request.size_bytes;
  std::vector<uint64_t> remaining_bytes;  // By owner.
  remaining_bytes.reserve(owners.size());
  for (const Owner* owner : owners) {
    const uint64_t excess_bytes = owner->size_bytes - std::min(owner->size_bytes, requester_bytes);
    remaining_bytes.push_back(owner->size_bytes - selection.select_entries(owner->low_priority_entries, excess_bytes));
  }

  if (request.priority != EntryPriority::kLow || request.displaces_buffers) {
    select_from_finished_jobs(selection, 0);
    for (size_t index = 0; index < owners.size(); ++index)
      remaining_bytes[index] -= selection.select_entries(owners[index]->low_priority_entries, UINT64_MAX);
  }
  if (request.priority != EntryPriority::kLow) selection.select_entries(results, results.size_bytes);
  // Jobs that evict each other's row state take several times as long as they would in turn (journal/shared-scans.md).
  const uint64_t kept_bytes =
      std::max(requester_bytes, request.priority == EntryPriority::kHigh ? 0 : capacity_bytes / 2);
  for (size_t index = 0; index < owners.size() && !is_limited; ++index) {
    selection.select_entries(owners[index]->high_priority_entries,
                             remaining_bytes[index] - std::min(remaining_bytes[index], kept_bytes));
  }
  if (request.is_mandatory) {
    for (const Owner* owner : owners) selection.select_entries(*owner, owner->size_bytes);
  }
  if (!selection.is_complete() && !request.is_mandatory) return std::nullopt;
  return selection.get_victims();
}

void EntryTable::select_from_finished_jobs(VictimSelection& selection, uint64_t protected_bytes) const {
  uint64_t remaining_bytes = 0;
  for (const Owner& owner : finished_owners_) remaining_bytes += owner.size_bytes;
  const uint64_t oldest_job_number = owners_by_job_number_.begin()->first;
  for (const Owner& owner : finished_owners_) {
    const uint64_t kept_bytes = owner.last_concurrent_job_number < oldest_job_number ? 0 : protected_bytes;
    if (selection.is_complete() || remaining_bytes <= kept_bytes) return;
    remaining_bytes -= selection.select_entries(owner, remaining_bytes - kept_bytes);
  }
}

void EntryTable::evict_finished_entries(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  VictimSelection selection(size_bytes);
  for (const Owner& owner : finished_owners_) selection.select_entries(owner, UINT64_MAX);
  for (const Entry* victim : selection.get_victims()) {
    remove_entry(entries_by_key_.find(victim->key));
    ++eviction_count_;
  }
}

void EntryTable::evict_running_entries(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  VictimSelection selection(size_bytes);
  for (const Owner* owner : sort_running_owners()) selection.select_entries(*owner, UINT64_MAX);
  for (const Entry* victim : selection.get_victims()) {
    remove_entry(entries_by_key_.find(victim->key));
    ++eviction_count_;
  }
}

uint64_t EntryTable::sum_finished_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t size_bytes = 0;
  for (const Owner& owner : finished_owners_) size_bytes += owner.size_bytes;
  return size_bytes;
}

bool EntryTable::make_room(const SpaceRequest& request, bool is_entry) {
  std::optional<std::vector<const Entry*>> victims;
  // Each search passes all blocks that a shared scan retains, so it also makes room for the next ones.
  if (request.displaces_buffers && get_used_bytes() + request.size_bytes > capacity_bytes_) {
    SpaceRequest larger_request = request;
    larger_request.size_bytes += capacity_bytes_ / kDisplacementCapacityDivisor;
    victims = select_victims(larger_request, is_entry);
  }
  if (!victims) victims = select_victims(request, is_entry);
  // High-priority entries may exceed the entry limit, because recreating one can decompress a whole file.
  if (!victims && is_entry && request.priority == EntryPriority::kHigh)
    victims = select_victims(request, /*is_entry=*/false);
  if (!victims) return false;
  for (const Entry* victim : *victims) {
    if (victim->spillable_value && victim->owner == owners_by_job_number_.at(request.job_number)) {
      victim->owner->evicted_entries.push_back({victim->key, victim->spillable_value});
    }
    remove_entry(entries_by_key_.find(victim->key));
  }
  eviction_count_ += victims->size();
  return true;
}

EntryTable::EntryIndex::iterator EntryTable::remove_entry(EntryIndex::iterator position) {
  const auto entry = position->second;
  const OwnerIterator owner = entry->owner;
  const uint64_t size_bytes = entry->size_bytes;
  hashed_entries_.erase(entry->key);
  const auto next = entries_by_key_.erase(position);
  owner->get_entries(entry->priority).erase(entry);
  reduce_owner_size(owner, size_bytes);
  return next;
}

void EntryTable::reduce_owner_size(OwnerIterator owner, uint64_t size_bytes) {
  owner->size_bytes -= size_bytes;
  if (owner->is_finished && owner->low_priority_entries.empty() && owner->high_priority_entries.empty()) {
    finished_owners_.erase(owner);
  }
}

}  // namespace exactsplit
